package three

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

const frame = 42 * time.Millisecond

// Virtual machines pause for 20 to 70 ms. Units of two copies sit that out. One of three is dropped, and counts again as it wakes.
func TestBriefDelaysCostNoCopyForLong(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{2, 3} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Copies: copies}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				for round := range byte(5) {
					for range 100 {
						s.Write(c, round)
					}
					secondary := s.Unit().Copies[1]
					s.Must(s.Pause(secondary, true))
					written := s.BeginWrite(c, 0, 4096, '1')
					time.Sleep(70 * time.Millisecond)
					s.Must(s.Pause(secondary, false))
					s.Must(written())
					time.Sleep(frame)
					if u := s.Record(); !u.AllCurrent() {
						s.Errorf("a frame after the delay, the unit is %+v", u)
					}
					s.Whole()
					s.Expect(c, '1')
				}
				s.BlamesNobodyForLong()
			})
		})
	}
}

func TestAPausedServerCostsUnderAFrame(t *testing.T) {
	t.Parallel()
	for place, role := range roles {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				w, copies := startWriters(s), s.Unit().Copies
				for range 3 { // which must earn nobody any patience
					s.PauseFor(copies[2], 70*time.Millisecond)
					time.Sleep(200 * time.Millisecond)
				}
				s.PauseFor(copies[place], time.Second)
				w.end(frame)
				s.Whole()
				w.expectAcked()
				expectNeverAlone(s)
			})
		})
	}
}

// The verdict down outlasts a pause by seconds. The copy does not wait for that to be lifted.
func TestACopyCountsAgainAsItWakesThoughItIsMarkedDown(t *testing.T) {
	t.Parallel()
	for place, role := range roles[:2] {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
				w, server := startWritersEvery(s, sim.Spread.UnitSize/2), s.Unit().Copies[place]
				down := func() (down bool) {
					s.View(func(state *placement.State) { down = state.Named(server).Down })
					return down
				}
				s.PauseFor(server, 700*time.Millisecond)
				time.Sleep(100 * time.Millisecond)
				if !down() {
					s.Error("the server is not marked down")
				}
				counted := s.Record()
				if !counted.AllCurrent() {
					s.Errorf("100 ms after the pause, the unit is %+v", counted)
				}
				time.Sleep(500 * time.Millisecond)
				if u := s.Record(); u.Epoch != counted.Epoch {
					s.Errorf("the unit has changed again, to %+v", u)
				}
				w.end(frame)
				s.Whole()
				w.expectAcked()
			})
		})
	}
}

// The gateway has asked the paused copy to confirm some reads. Its earlier pauses keep it from seeming overdue there for 45 ms.
func TestAReadWaitsForNoCopyThatHasBeenDropped(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w, third := startWriters(s), s.Unit().Copies[2]
		for range 8 {
			resume := faults["paused"](s, third)
			var reads sync.WaitGroup
			for block := range int64(8) {
				reads.Go(func() {
					s.Must(w.c.Read(make([]byte, 4096), (100+block)*4096))
					if u := s.Record(); u.AllCurrent() {
						return
					}
					if late := time.Since(lastDecisionTime(s)); late > 5*time.Millisecond {
						s.Errorf("a read ended %v after the drop", late)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			resume()
			reads.Wait()
			time.Sleep(100 * time.Millisecond)
		}
		w.end(50 * time.Millisecond)
	})
}

func lastDecisionTime(s *sim.Story) (at time.Time) {
	epoch := s.Record().Epoch
	s.View(func(state *placement.State) { at = state.Decision(epoch).Time() })
	return at
}

// The copy that hiccuped cannot count again without the paused one, so that one is dropped too.
func TestAPauseDuringAHiccupIsBriefAndPutsNoWriteOnOneDisk(t *testing.T) {
	t.Parallel()
	for place, role := range roles[:2] {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				w, copies := startWriters(s), s.Unit().Copies
				wake := faults["paused"](s, copies[2])
				time.Sleep(50 * time.Millisecond)
				resume := faults["paused"](s, copies[place])
				time.Sleep(20 * time.Millisecond)
				wake()
				time.Sleep(time.Second)
				resume()
				w.end(80 * time.Millisecond)
				if alone := s.Total("causeway_server_degraded_writes_total"); alone > 0 {
					s.Errorf("%d writes were acknowledged on one disk", alone)
				}
				s.Whole()
				w.expectAcked()
			})
		})
	}
}

// The third copy is far behind, so it cannot take the writes. The unit then sits a hiccup out, as one of two copies does.
func TestAHiccupDuringALongResyncPutsNoWriteOnOneDisk(t *testing.T) {
	t.Parallel()
	for place, role := range roles[:2] {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				w, copies := startWriters(s), s.Unit().Copies
				back := faults["unpowered"](s, copies[2])
				for chunk := range int64(8) {
					s.Must(w.c.Write(sim.ChunkOf(chunk), (1+chunk)*sim.MiB))
				}
				s.CopyRate("2MiB")
				time.Sleep(time.Second)
				back()
				s.Await("the resync", func() bool { return s.Copied(copies[0]) > 0 })
				w.takeLongest()
				s.PauseFor(copies[place], 70*time.Millisecond)
				time.Sleep(time.Second)
				w.end(150 * time.Millisecond)
				if alone := s.Total("causeway_server_degraded_writes_total"); alone > 0 {
					s.Errorf("%d writes were acknowledged on one disk", alone)
				}
				s.Whole()
				w.expectAcked()
			})
		})
	}
}

func TestHiccupsTroubleNoOperator(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
		w := startWritersEvery(s, sim.Spread.UnitSize)
		since := s.Status().Epoch
		for _, server := range slices.Repeat(s.Fleet().Servers, 2) {
			wake := faults["paused"](s, server)
			time.Sleep(70 * time.Millisecond)
			if units := s.Status().Units; units.LastingTwoOfThree() > 0 {
				s.Errorf("in a hiccup, the units are %+v", units)
			}
			wake()
			time.Sleep(170 * time.Millisecond)
		}
		if stall := w.takeLongest(); stall > 2*frame {
			s.Errorf("the longest stall was %v", stall)
		}
		listed := func() []admin.Decision {
			decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{Since: since})
			s.Must(err)
			return slices.DeleteFunc(decisions, func(d admin.Decision) bool { return d.Action != "drop-copy" && d.Action != "rejoin" })
		}
		incidents, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{})
		s.Must(err)
		if drops := s.Decided("drop-copy"); drops == 0 || len(listed()) > 0 || len(incidents) > 0 {
			s.Errorf("%d drops left the decisions %+v, and the incidents %+v", drops, listed(), incidents)
		}

		s.PauseFor(s.A, 3*time.Second)
		w.end(time.Second)
		s.Whole()
		if len(listed()) == 0 {
			s.Error("a drop that lasted is not listed")
		}
	})
}

// The copy that stays drops one and then the other, and a deputy takes the writes with it.
func TestTwoServersThatPauseTogetherCostLittle(t *testing.T) {
	t.Parallel()
	for survivor, role := range roles {
		t.Run("all but "+role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				w := startWriters(s)
				paused := slices.Delete(s.Unit().Copies, survivor, survivor+1)
				resume := faults["paused"](s, paused[0])
				s.PauseFor(paused[1], time.Second)
				resume()
				w.endOnTwoDisks(100 * time.Millisecond)
				expectNeverAlone(s)
			})
		})
	}
}
