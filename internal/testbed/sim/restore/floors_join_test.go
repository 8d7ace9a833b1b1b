package restore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// leaveAWriteWithOneManager ends with m1 stopped, and alone in knowing of a write. The others have a leader.
func leaveAWriteWithOneManager(s *sim.Story) (revert func()) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(3 * time.Second)
	oldDisks := s.Snapshot(s.A, s.B)
	others, rest := s.Besides("m", "m1"), slices.Concat([]string{"m1"}, s.Named("s"), s.Named("g"))
	s.CutBetween(true, others, rest)
	time.Sleep(5 * time.Second)
	s.Write(c, '2')
	time.Sleep(6 * time.Second)
	for _, name := range slices.Concat([]string{s.A, s.B, "m1"}, s.Named("g")) {
		s.Must(s.Stop(name, true))
	}
	s.CutBetween(false, others, rest)
	time.Sleep(10 * time.Second)
	return func() {
		oldDisks()
		for _, name := range s.Named("g") {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
	}
}

func TestAServerThatJoinsJustAfterAManagerReturnsIsHeldToItsFloors(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 1500*time.Millisecond; phase += 300 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				revert := leaveAWriteWithOneManager(s)
				time.Sleep(phase)
				s.Must(s.Start("m1"))
				time.Sleep(100 * time.Millisecond)
				revert()
				s.ExpectUnavailable(s.Connect("w2", "g2"))
			})
		})
	}
}

func TestTheOnlyManagerThatHeardOfAWriteIsAwayAsItsCopiesArePutBack(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leaveAWriteWithOneManager(s)()
		c := s.Connect("w2", "g2")
		s.ExpectUnavailable(c)
		expectManagerWait(s, "m1")
		s.Must(s.Start("m1"))
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(c)
		if w := s.Status().Waits; len(w) != 1 || !strings.Contains(w[0].Reason, "lacks writes") {
			s.Errorf("the waits are %+v", w)
		}
	})
}
