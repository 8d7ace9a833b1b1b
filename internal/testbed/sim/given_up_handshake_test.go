package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// A shared volume has 4,096 places for writers. If this was the last, its client could not come back.
func TestAHandshakeThatWasGivenUpKeepsNoPlaceOnASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		s.write(s.tagged(s.Dial("w1", "g1"), "a"), '1')
		s.hangLog(true)
		if _, err := s.openExport(s.Dial("w2", "g1"), "v/b"); err == nil {
			s.Fatal("a writer got in while the log hung")
		}
		s.hangLog(false)
		time.Sleep(time.Minute)
		id, places := s.volume().ID, 0
		s.runningManagers()[0].manager.View(func(state *placement.State) { places = len(state.Ownership(id).Writers) })
		if places != 1 {
			s.Errorf("one writer is connected, and %d places are taken", places)
		}
		s.write(s.tagged(s.Dial("w2", "g1"), "b"), '2')
	})
}
