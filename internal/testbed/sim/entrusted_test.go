package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

func TestAVolumeDeletedWhileAllItsServersWereDownStaysInTheTrash(t *testing.T) {
	for name, wait := range map[string]time.Duration{"before the verdicts": 0, "after them": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				s.writeTo("v", map[int64]byte{0: '1'})
				restore, v := s.backUp(), s.volume()
				s.must(s.kill(s.a))
				s.must(s.kill(s.b))
				time.Sleep(wait)
				_, err := s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true})
				s.must(err)
				time.Sleep(10 * time.Second)
				restore(true)
				s.finishRestore()
				s.View(func(state *placement.State) {
					if len(state.Trash()) != 1 {
						s.Errorf("the volumes are %v", state.Volumes())
					}
				})
			})
		})
	}
}
