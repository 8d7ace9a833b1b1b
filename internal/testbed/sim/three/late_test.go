package three

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A lost rack makes work, and so makes sound servers late. That is still one fault.
func TestALateServerBesideALostOnePutsNoWriteOnOneCopy(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "isolated"} {
		for _, places := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			t.Run(fmt.Sprint(roles[places[0]], " ", name, ", ", roles[places[1]], " late"), func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					w, copies := startWriters(s), s.Unit().Copies
					lose := faults[name]
					if name == "isolated" && places[0] == 0 {
						lose = isolateBetweenChanges
					}
					loseBesideALateServer(w, lose, copies[places[0]], copies[places[1]])
					expectNeverAlone(s)
				})
			})
		}
	}
}

// isolateBetweenChanges lets what a primary has sent reach both secondaries. If only the late one got a change, it would have forked.
// That bug is open, and has its own test: TestTheLastOfThreeCopiesToBeDroppedRelievesItsPrimary, in package replica.
func isolateBetweenChanges(s *sim.Story, primary string) (end func()) {
	wake := faults["paused"](s, primary)
	defer wake()
	time.Sleep(500 * time.Microsecond)
	return faults["isolated"](s, primary)
}

func TestALateReserveIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "isolated"} {
		for place, role := range roles[:2] {
			t.Run(fmt.Sprint(role, " ", name), func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					w, copies := startWriters(s), s.Unit().Copies
					mend := keepOut(s, copies[2])
					time.Sleep(300 * time.Millisecond)
					expectCounts(s, 0, 1)
					mend()
					loseBesideALateServer(w, faults[name], copies[place], copies[2])
				})
			})
		}
	}
}

func loseBesideALateServer(w *writers, lose fault, lost, late string) {
	s := w.s
	end := lose(s, lost)
	s.PauseFor(late, 200*time.Millisecond)
	time.Sleep(time.Second)
	w.end(350 * time.Millisecond)
	if alone := s.Total("causeway_server_degraded_writes_total"); alone > 0 {
		s.Errorf("%d writes were acknowledged on one copy", alone)
	}
	end()
	s.Whole()
	w.expectAcked()
}

// Each secondary frees its tail once the primary has answered. In a fleet, probes for that were more than the writes' own messages.
func TestASmallTailCostsNoProbe(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		c, primary := s.Connect("w1", "g1"), s.Unit().Copies[0]
		s.Write(c, 1)
		time.Sleep(5 * time.Second)
		s.Write(c, 2)
		time.Sleep(950 * time.Millisecond)
		s.PauseFor(primary, 140*time.Millisecond) // over the sweep
		if rounds := s.ProbeRounds(); rounds > 0 {
			s.Errorf("an idle unit's secondaries probed their primary, and caused %d rounds of witnesses", rounds)
		}
	})
}
