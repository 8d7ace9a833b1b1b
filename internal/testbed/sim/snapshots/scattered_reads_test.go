package snapshots

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// tellOfAScatteredChunk spreads a chunk's blocks over nine layers. Those above the first hold 'a', 'b' and so on.
func tellOfAScatteredChunk(t *testing.T, tell func(s *sim.Story, c *nbdclient.Client, read func())) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		want := bytes.Repeat([]byte{'0'}, sim.MiB)
		s.Must(c.Write(want, 0))
		for layer := range 8 {
			o.snapshot()
			block := sim.BlockOf(byte('a' + layer))
			for at := 3 * layer * len(block); at < sim.MiB; at += 29 * len(block) {
				copy(want[at:], block)
				s.Must(c.Write(block, int64(at)))
			}
		}
		awaitCheckpoint()
		s.Disk(s.A).DropCache()
		tell(s, c, func() { expectChunk(s, c, want) })
	})
}

func expectChunk(s *sim.Story, c *nbdclient.Client, want []byte) {
	s.Helper()
	got := make([]byte, len(want))
	if s.Must(c.Read(got, 0)); !bytes.Equal(got, want) {
		s.Fatal("the chunk reads wrongly")
	}
}

func TestAScatteredReadRepairsEachLayer(t *testing.T) {
	tellOfAScatteredChunk(t, func(s *sim.Story, _ *nbdclient.Client, read func()) {
		s.Rot(s.A, sim.BlockOf('c'))
		s.Rot(s.A, sim.BlockOf('g'))
		read()
		s.FailOver(s.B)
		read()
	})
}

func TestAScatteredReadWaitsForNoSlowSector(t *testing.T) {
	tellOfAScatteredChunk(t, func(s *sim.Story, c *nbdclient.Client, read func()) {
		var stuck atomic.Bool
		freed := make(chan struct{})
		defer close(freed)
		s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "data-") && !stuck.Swap(true) {
				<-freed
			}
			return nil
		})
		s.Within(400*time.Millisecond, "the read", read)
		if !stuck.Load() {
			s.Error("no read is stuck")
		}
		s.Within(400*time.Millisecond, "a write to the chunk", func() { s.Write(c, '1') })
	})
}
