package three

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// Every unit has a copy in the rack, and a third of them their primary. Swaps and resyncs follow its return.
func TestALostRackPutsNoUnitOnOneCopy(t *testing.T) {
	t.Parallel()
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
				w := startWritersEvery(s, sim.Spread.UnitSize)
				var ends []func()
				for _, server := range s.Fleet().Racks[0] {
					ends = append(ends, strike(s, server))
				}
				time.Sleep(3 * time.Second)
				for _, end := range ends {
					end()
				}
				time.Sleep(5 * time.Second)
				w.end(200 * time.Millisecond)
				s.Whole()
				w.expectAcked()
				expectNeverAlone(s)
			})
		})
	}
}

// Starved servers are dropped by mistake, primaries among them. That may cost resyncs, but must never leave one disk.
func TestWrongDropsPutNoUnitOnOneDisk(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
		w, servers := startWritersEvery(s, sim.Spread.UnitSize), s.Fleet().Servers
		random := rand.New(rand.NewPCG(1, 1))
		for range 5 {
			var pauses sync.WaitGroup
			for _, server := range servers {
				after, lasts := time.Duration(random.IntN(100))*time.Millisecond, time.Duration(random.IntN(80))*time.Millisecond
				pauses.Go(func() {
					time.Sleep(after)
					s.PauseFor(server, lasts)
				})
			}
			pauses.Wait()
			time.Sleep(300 * time.Millisecond)
			if units := s.Status().Units; units.Degraded > 0 {
				s.Errorf("300 ms after the last pause, the units are %+v", units)
			}
			time.Sleep(700 * time.Millisecond)
		}
		w.end(300 * time.Millisecond)
		if s.Decided("drop-copy") == 0 {
			s.Error("no copy was dropped")
		}
		if alone := s.Total("causeway_server_degraded_writes_total"); alone > 0 {
			s.Errorf("%d writes were acknowledged on one disk", alone)
		}
		s.Whole()
		w.expectAcked()
		expectNeverAlone(s)
	})
}

// Two hiccups that overlap leave one current copy, and a deputy. That must be as good as two copies: the unit outlives any one server.
func TestAUnitThatWrongDropsLeftOneCopyOutlivesAnyServer(t *testing.T) {
	t.Parallel()
	for survivor, role := range roles {
		for _, lost := range []string{"the only copy", "the deputy", "the copy dropped first", "the copy dropped last"} {
			t.Run(role+" stays, and "+lost+" is lost", func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					w := startWriters(s)
					paused := slices.Delete(s.Unit().Copies, survivor, survivor+1)
					wakeOne, wakeOther := faults["paused"](s, paused[0]), faults["paused"](s, paused[1])
					time.Sleep(79 * time.Millisecond)
					copies, deputy := s.Unit().Copies, s.Deputy()
					victim := map[string]string{"the only copy": copies[0], "the deputy": deputy,
						"the copy dropped last": copies[1], "the copy dropped first": copies[2]}[lost]
					back := faults["unpowered"](s, victim)
					wakeOne()
					wakeOther()
					time.Sleep(time.Second)
					w.end(300 * time.Millisecond)
					w.expectAcked()
					s.ExpectNoWriteOnOneDisk()
					expectNeverAlone(s)
					back()
					s.Whole()
				})
			})
		}
	}
}

// A rack's pause first leaves the units with every order of copies, and with sessions of every age.
func TestTwoLostServersHoldUpNoUnit(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"s4", "s5"}, {"s2", "s3"}, {"s1", "s6"}} {
		t.Run(strings.Join(lost, ","), func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
				w := startWritersEvery(s, sim.Spread.UnitSize)
				resume1, resume4 := faults["paused"](s, "s1"), faults["paused"](s, "s4")
				time.Sleep(300 * time.Millisecond)
				resume1()
				resume4()
				s.Await("every copy", func() bool { return s.Status().Units.Degraded == 0 })
				for _, server := range lost {
					s.Must(s.Kill(server))
				}
				time.Sleep(500 * time.Millisecond)
				w.end(150 * time.Millisecond)
				w.expectAcked()
			})
		})
	}
}
