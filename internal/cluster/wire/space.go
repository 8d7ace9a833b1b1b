package wire

import "causeway/internal/cluster"

// FlagTrimsFit goes with FlagFull, and says that the follower still has space for trims that take some.
// It is sent from level 7. Until then such trims are refused as soon as its disk is full.
const FlagTrimsFit = 4

// A reply to KindApply has no FlagsWork. With FlagFull, those bits count the steps by which the follower's space
// for merges falls short of ample. They are zero before level 7.
const (
	reserveStep  = 17 * cluster.BlockSize
	reserveSteps = 31
	reserveShift = 3
	// AmpleReserve is enough for any chunk's merge.
	AmpleReserve = reserveSteps * reserveStep
)

// ReserveFlags encodes that space, rounding it down.
func ReserveFlags(bytes int64) byte {
	return byte(reserveSteps-min(bytes/reserveStep, reserveSteps)) << reserveShift
}

// ParseReserve is the inverse.
func ParseReserve(flags byte) int64 { return AmpleReserve - int64(flags>>reserveShift)*reserveStep }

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
