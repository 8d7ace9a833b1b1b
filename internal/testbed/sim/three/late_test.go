package three

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/fact"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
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
					lost, late := copies[places[0]], copies[places[1]]
					loseBesideALateServer(w, faults[name], lost, late, func() {
						if name == "isolated" && places[0] == 0 && hasForked(s, late) {
							known.Bug(s, known.Sometimes, true, forkLeavesOneDisk)
							return
						}
						s.ExpectNoWriteOnOneDisk()
					})
					if name != "isolated" || places[0] != 0 || !hasForked(s, late) {
						expectNeverAlone(s)
					}
				})
			})
		}
	}
}

const forkLeavesOneDisk = "the late copy has forked, and writes go to one disk during its refill"

// hasForked reports whether a server's copy was found unable to take its deputy's log.
func hasForked(s *sim.Story, server string) (forked bool) {
	s.View(func(state *placement.State) {
		forked = slices.ContainsFunc(state.Decisions(0), func(d *placement.Decision) bool {
			return d.Fact.Kind == fact.AloneSinceBehind && d.Fact.Other == server
		})
	})
	return forked
}

// Only the late copy gets the lost primary's last changes.
func TestALateCopyThatIsAheadOfTheNextPrimaryPutsNoWriteOnOneCopy(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w, copies := startWriters(s), s.Unit().Copies
		s.CutBetween(true, copies[:1], copies[2:])
		time.Sleep(4 * time.Millisecond)
		loseBesideALateServer(w, faults["isolated"], copies[0], copies[1], func() {
			isAlone := s.Total("causeway_server_degraded_writes_total") > 0
			known.Bug(s, known.Always, isAlone && hasForked(s, copies[1]), forkLeavesOneDisk)
			s.CutBetween(false, copies[:1], copies[2:])
		})
	})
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
					loseBesideALateServer(w, faults[name], copies[place], copies[2], s.ExpectNoWriteOnOneDisk)
				})
			})
		}
	}
}

func loseBesideALateServer(w *writers, lose fault, lost, late string, checkDisks func()) {
	s := w.s
	end := lose(s, lost)
	s.PauseFor(late, 200*time.Millisecond)
	time.Sleep(time.Second)
	w.end(350 * time.Millisecond)
	checkDisks()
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
