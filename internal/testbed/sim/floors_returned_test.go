package sim

import (
	"slices"
	"testing"
	"time"
)

// One manager alone hears of a write, while the other two keep or choose a leader. It is back in touch before the servers are.
func TestALeaderAsksAManagerThatReturnsForItsFloors(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		putBack := s.snapshot(s.a, s.b)
		others, rest := s.besides("m", "m1"), slices.Concat([]string{"m1"}, s.named("s"), s.named("g"))
		s.cutBetween(true, others, rest)
		time.Sleep(5 * time.Second)
		s.write(c, '2')
		time.Sleep(6 * time.Second)
		for _, name := range slices.Concat([]string{s.a, s.b}, s.named("g")) {
			s.must(s.Stop(name, true))
		}
		s.cutBetween(false, others, rest)
		time.Sleep(10 * time.Second)
		putBack()
		for _, name := range s.named("g") {
			s.must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		s.expectUnavailable(s.connect("w2", "g2"))
	})
}
