package server

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAMapBooksTheMemoryOfItsAnswer(t *testing.T) {
	for _, blocks := range []int{1, 100, 1024} {
		io, answer := wire.IO{Op: wire.Map, Length: int64(blocks) * cluster.BlockSize}, make([]wire.Extent, blocks)
		for i := range answer {
			answer[i] = wire.Extent{Length: cluster.BlockSize, Dirty: true, Inherited: true}
		}
		booked, encoded := readSize(io.Append(nil)), len(wire.Marshal(answer))
		if booked < 2*encoded {
			t.Errorf("a Map of %d blocks books %d bytes, and its answer has %d", blocks, booked, encoded)
		}
	}
}
