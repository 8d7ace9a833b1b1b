package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

// The write has had no route for only 1.5 s of the time that its gateway has run.
func TestAGatewaysOwnPauseUsesUpNoDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		pause := func(paused bool, nodes ...string) {
			for _, node := range nodes {
				s.must(s.Pause(node, paused))
			}
		}
		pause(true, s.a, s.b)
		outcome := s.beginWrite(c, 0, 4096, '2')
		time.Sleep(1500 * time.Millisecond)
		pause(true, "g1")
		pause(false, s.a, s.b)
		time.Sleep(17 * time.Second)
		pause(false, "g1")
		failed := s.gaveEIO(outcome())
		s.write(c, '3')
		s.expect(c, '3')
		known.Bug(s, known.Sometimes, failed, "a write got EIO as its gateway ran again")
	})
}
