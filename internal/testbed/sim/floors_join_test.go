package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// leaveAWriteWithOneManager ends with m1 stopped, and alone in knowing of a write. The others have a leader.
func (s *story) leaveAWriteWithOneManager() (putBack func()) {
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(3 * time.Second)
	oldDisks := s.snapshot(s.a, s.b)
	others, rest := s.besides("m", "m1"), slices.Concat([]string{"m1"}, s.named("s"), s.named("g"))
	s.cutBetween(true, others, rest)
	time.Sleep(5 * time.Second)
	s.write(c, '2')
	time.Sleep(6 * time.Second)
	for _, name := range slices.Concat([]string{s.a, s.b, "m1"}, s.named("g")) {
		s.must(s.Stop(name, true))
	}
	s.cutBetween(false, others, rest)
	time.Sleep(10 * time.Second)
	return func() {
		oldDisks()
		for _, name := range s.named("g") {
			s.must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
	}
}

func TestAServerThatJoinsJustAfterAManagerReturnsIsHeldToItsFloors(t *testing.T) {
	for phase := time.Duration(0); phase < 1500*time.Millisecond; phase += 300 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				putBack := s.leaveAWriteWithOneManager()
				time.Sleep(phase)
				s.must(s.Start("m1"))
				time.Sleep(100 * time.Millisecond)
				putBack()
				s.expectUnavailable(s.connect("w2", "g2"))
			})
		})
	}
}

func TestTheOnlyManagerThatHeardOfAWriteIsAwayAsItsCopiesArePutBack(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.leaveAWriteWithOneManager()()
		known.Bug(s, known.Always, s.byteAt(s.connect("w2", "g2"), 0) == '1', "old data is served")
	})
}
