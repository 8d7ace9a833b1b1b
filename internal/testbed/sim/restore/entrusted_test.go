package restore

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestAVolumeDeletedWhileAllItsServersWereDownStaysInTheTrash(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]time.Duration{"before the verdicts": 0, "after them": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.WriteTo("v", map[int64]byte{0: '1'})
				restore, v := s.BackUp(), s.Volume()
				s.Must(s.Kill(s.A))
				s.Must(s.Kill(s.B))
				time.Sleep(wait)
				_, err := s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true})
				s.Must(err)
				time.Sleep(10 * time.Second)
				restore(true)
				s.FinishRestore()
				s.View(func(state *placement.State) {
					if len(state.Trash()) != 1 {
						s.Errorf("the volumes are %v", state.Volumes())
					}
				})
			})
		})
	}
}
