package operators

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAClusterKeepsTheLastLevelUntilItsUpgradeIsFinished(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		for i, step := range []struct {
			do    func()
			level cluster.Level
		}{{func() {}, cluster.OldestLevel}, {s.Roll, cluster.OldestLevel}, {s.Upgrade, cluster.NewestLevel}} {
			s.Write(c, byte('1'+i))
			step.do()
			s.Expect(c, byte('1'+i))
			if got := s.Level(); got != step.level {
				s.Fatalf("after step %d the level is %d, want %d", i, got, step.level)
			}
		}
	})
}
