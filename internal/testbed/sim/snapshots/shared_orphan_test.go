package snapshots

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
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
		first, second := s.BeginWrite(c, sim.MiB, 512, '1'), s.BeginWrite(c, sim.MiB, 512, '2')
		time.Sleep(3 * time.Second)
		s.Within(sim.Prompt, "a write of a whole block", func() { s.Write(c, 'd') })
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		s.Must(first())
		s.Must(second())
		expectBytes(s, c, sim.MiB+511, []byte{'2', 0})
	})
}
