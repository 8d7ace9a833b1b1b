package wire

import "causeway/internal/cluster"

// HalfChunk is what one number covers in a Zero of whole chunks.
const HalfChunk = cluster.ChunkSize / 2

// Numbers returns how many of its writer's numbers a write takes. Its stamp has the last.
// A Zero of whole chunks takes one for each half, since a unit may have to order it by halves.
func (m *IO) Numbers() uint64 {
	if m.Op == Zero && m.Length >= cluster.ChunkSize {
		return uint64(m.Length / HalfChunk)
	}
	return 1
}
