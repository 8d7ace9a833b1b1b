package wire

import "causeway/internal/cluster"

// FlagTrimsFit goes with FlagFull, and says that the follower still has room for trims that take some.
// An earlier release neither sends nor reads it, so such trims are refused as soon as its disk is full.
const FlagTrimsFit = 4

// MapExtents is the most that a server puts in one answer to a Map. An earlier release's may have more.
const MapExtents = 1024

// MapSize returns the bytes that a Map counts as, and zero for any other request. That is the most memory that its answer takes.
func (m *IO) MapSize() int64 {
	const extentBytes = 128 // in a list, and then encoded twice
	if m.Op != Map {
		return 0
	}
	return min(m.Length/cluster.BlockSize+1, MapExtents) * extentBytes
}
