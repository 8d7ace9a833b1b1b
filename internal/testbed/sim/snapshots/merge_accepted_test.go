package snapshots

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The stale copy never had the snapshot's layer, so it must lose no block before it has the one that hides it.
func TestADeletionBesideACrowdedOutCopyLeavesItNoHoles(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Fill(c, 1, '1')
		s.Must(c.Write(bytes.Repeat([]byte{'1'}, sim.MiB), 15*sim.MiB))
		awaitCheckpoint()
		s.Must(s.Kill(s.B))
		s.Fill(c, 1, '1')
		snapshot := o.snapshot()
		s.Fill(c, 15, '2')
		s.Must(c.Write(sim.BlockOf('2'), 15*sim.MiB))
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + 4*sim.MiB)
		s.Must(o.beginDelete(snapshot))
		time.Sleep(time.Second)
		s.Disk(s.A).SetCapacity(s.Disk(s.A).Used() + sim.MiB)
		time.Sleep(time.Minute / 3)
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute / 3)
		if !s.Unit().Degraded {
			s.Fatal("the stale copy fits, so this test shows nothing")
		}
		s.Must(s.Kill(s.A))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		if got := s.ByteAt(s.Connect("w2", "g1"), 15*sim.MiB); got != '1' && got != '2' {
			s.Errorf("the block reads as %q", got)
		}
	})
}
