package snapshots

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestWritesThatWaitForAParentHoldUpNoOthersOnASharedClone(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 * sim.MiB, UnitSize: 64 * sim.MiB}, func(s *sim.Story) {
		clone := cloneElsewhere(s, "v")
		_, err := s.Admin().SetShared(s.Context(), clone, true)
		s.Must(err)
		c, err := s.TryExport("w1", "g1", clone+"/t")
		s.Must(err)
		defer c.Close()
		orphan(s, c)
		s.BeginWrite(c, sim.MiB, 512, '1')
		s.BeginWrite(c, sim.MiB, 512, '2')
		time.Sleep(3 * time.Second)
		began := time.Now()
		s.GaveEIO(c.Write(sim.BlockOf('d'), 0)) // a long wait may end so
		known.Bug(s, known.Always, time.Since(began) > sim.Prompt, "a write of a whole block waited")
	})
}
