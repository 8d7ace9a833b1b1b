package disks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// steadyWrites writes to some of a volume's units in turn, whether or not the last write has been answered.
type steadyWrites struct {
	longest atomic.Int64
	stop    func()
}

func writeSteadily(s *sim.Story, c *nbdclient.Client, units int64, size int, every time.Duration) *steadyWrites {
	s.Write(c, '1')
	ctx, cancel := context.WithCancel(s.Context())
	var writes sync.WaitGroup
	w := &steadyWrites{stop: func() { cancel(); writes.Wait() }}
	data := make([]byte, size)
	writes.Go(func() {
		for n := int64(0); ctx.Err() == nil; n++ {
			writes.Go(func() {
				began := time.Now()
				if err := c.Write(data, n%units<<20+(1+n/units%7)<<17); err != nil {
					s.Error(err)
				}
				w.longest.Store(max(w.longest.Load(), int64(time.Since(began))))
			})
			time.Sleep(every)
		}
	})
	return w
}

// takeLongest returns the longest wait since its last call.
func (w *steadyWrites) takeLongest() time.Duration { return time.Duration(w.longest.Swap(0)) }

// copiesOn counts a server's copies of the volume, and those of them that are current.
func copiesOn(s *sim.Story, server string) (all, current int) {
	units, err := s.Admin().Placement(s.Context(), "v")
	s.Must(err)
	for _, u := range units {
		if at := slices.Index(u.Copies, server); at == 0 || at > 0 && !u.Degraded {
			all, current = all+1, current+1
		} else if at > 0 {
			all++
		}
	}
	return all, current
}

var slowParts = map[string]struct {
	slow func(s *sim.Story, on bool)
	// size is that of the writes, and worst the longest that one may take.
	size  int
	worst time.Duration
}{
	"disk": {func(s *sim.Story, on bool) {
		s.Disk(s.A).SetLatency(map[bool]time.Duration{true: 300 * time.Millisecond, false: sim.SyncTime}[on])
	}, 4096, 700 * time.Millisecond},
	"link":              {func(s *sim.Story, on bool) { s.Net.Delay(s.A, map[bool]time.Duration{true: 40 * time.Millisecond}[on]) }, 4096, 700 * time.Millisecond},
	"throttled port":    {func(s *sim.Story, on bool) { s.Net.Throttle(s.A, map[bool]int64{true: 1 << 20}[on]) }, 64 << 10, time.Second},
	"choked port":       {func(s *sim.Story, on bool) { s.Net.Choke(s.A, map[bool]int64{true: 1 << 20}[on]) }, 64 << 10, 600 * time.Millisecond},
	"choked to a crawl": {func(s *sim.Story, on bool) { s.Net.Choke(s.A, map[bool]int64{true: 512 << 10}[on]) }, 64 << 10, 600 * time.Millisecond},
}

func TestASlowServerIsDroppedAndStaysOutUntilItIsQuick(t *testing.T) {
	t.Parallel()
	for name, part := range slowParts {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				_, err := s.Admin().Set(s.Context(), map[string]string{"evacuate-after": "1h"})
				s.Must(err)
				w := writeSteadily(s, s.Connect("w1", "g1"), 20, part.size, 10*time.Millisecond)
				defer w.stop()
				time.Sleep(2 * time.Second)
				healthy := w.takeLongest()
				part.slow(s, true)
				time.Sleep(10 * time.Second)
				if named, longest := s.NamedSlow(), w.takeLongest(); !slices.Equal(named, []string{s.A}) || longest > part.worst {
					s.Errorf("%v are named slow, want %s, and a write took %v", named, s.A, longest)
				}
				if s.Decided("mark-down") > 0 {
					s.Error("a server was taken for dead")
				}
				time.Sleep(15 * time.Second)
				s.Must(s.Kill(s.A))
				s.Must(s.Start(s.A))
				part.slow(s, true) // a start repairs the disk
				time.Sleep(10 * time.Second)
				if _, current := copiesOn(s, s.A); current > 0 || s.Decided("rejoin") > 0 || s.StateOf(s.A) != "slow" {
					s.Errorf("%s is %s, with %d current copies after %d rejoins", s.A, s.StateOf(s.A), current, s.Decided("rejoin"))
				}
				if longest := w.takeLongest(); longest > 2*healthy {
					s.Errorf("a write took %v without the slow server, and %v before", longest, healthy)
				}
				part.slow(s, false)
				time.Sleep(20 * time.Second)
				if w.stop(); len(s.NamedSlow()) > 0 || s.Status().Units.Degraded > 0 || s.Decided("start-move") > 0 {
					s.Errorf("the server is not back as it was: %+v", s.Status())
				}
				s.Whole()
			})
		})
	}
}

func TestASlowServersUnitsAreRebuilt(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		w := writeSteadily(s, s.Connect("w1", "g1"), 20, 4096, 10*time.Millisecond)
		slowParts["disk"].slow(s, true)
		time.Sleep(5 * time.Second)
		w.stop()
		time.Sleep(45 * time.Second)
		if all, _ := copiesOn(s, s.A); all > 0 || s.Status().Units.Degraded > 0 {
			s.Errorf("%s still has %d copies, and %d units have one", s.A, all, s.Status().Units.Degraded)
		}
		slowParts["disk"].slow(s, false)
		s.Whole()
	})
}

// No client has met the hung disk, and none then waits for it.
func TestAHungDiskIsDroppedFromAllItsUnits(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Disk(s.A).HangSyncs(true)
		s.Await("the disk to be found", func() bool { return s.StateOf(s.A) == "disk-hung" })
		time.Sleep(time.Second)
		w := writeSteadily(s, c, 24, 4096, 10*time.Millisecond)
		time.Sleep(time.Second)
		if w.stop(); w.takeLongest() > 50*time.Millisecond {
			s.Error("a write waited for the hung disk")
		}
		s.Disk(s.A).HangSyncs(false)
		s.Whole()
	})
}

func TestABriefHangGetsNoVerdict(t *testing.T) {
	t.Parallel()
	for hang, dropped := range map[time.Duration]bool{300 * time.Millisecond: false, 900 * time.Millisecond: true} {
		t.Run(hang.String(), func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				s.WithoutDeputies()
				w := writeSteadily(s, s.Connect("w1", "g1"), 24, 4096, 10*time.Millisecond)
				s.Disk(s.A).HangSyncs(true)
				time.Sleep(hang)
				s.Disk(s.A).HangSyncs(false)
				time.Sleep(time.Second)
				if degraded := s.Status().Units.Degraded; degraded > 0 || dropped != (s.Decided("degrade") > 0) {
					s.Errorf("%d units have one copy, after %d approvals", degraded, s.Decided("degrade"))
				}
				time.Sleep(3 * time.Second)
				if w.stop(); s.Decided("sideline") > 0 {
					s.Error("it got a verdict")
				}
			})
		})
		t.Run(hang.String()+", with deputies", func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				w := writeSteadily(s, s.Connect("w1", "g1"), 24, 4096, 10*time.Millisecond)
				s.Disk(s.A).HangSyncs(true)
				time.Sleep(hang)
				s.Disk(s.A).HangSyncs(false)
				time.Sleep(time.Second)
				if degraded, drops := s.Status().Units.Degraded, s.Decided("drop-copy"); degraded > 0 || drops == 0 {
					s.Errorf("%d units have one copy, after %d quick drops", degraded, drops)
				}
				time.Sleep(3 * time.Second)
				if w.stop(); s.Decided("sideline") > 0 {
					s.Error("it got a verdict")
				}
				s.ExpectNoWriteOnOneDisk()
			})
		})
	}
}

// With one unit, two servers are far behind while the rest are idle.
func TestEvenlySlowServersBlameNobody(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(s *sim.Story, server string){
		"syncs of 20 ms":  func(s *sim.Story, server string) { s.Disk(server).SetLatency(20 * time.Millisecond) },
		"narrow links":    func(s *sim.Story, server string) { s.Net.Throttle(server, 1<<20) },
		"choked links":    func(s *sim.Story, server string) { s.Net.Choke(server, 2<<20) },
		"syncs of 200 ms": func(s *sim.Story, server string) { s.Disk(server).SetLatency(200 * time.Millisecond) },
		"long links":      func(s *sim.Story, server string) { s.Net.Delay(server, 30*time.Millisecond) },
	} {
		for load, units := range map[string]int64{"one unit": 1, "all units": 24} {
			t.Run(name+", "+load, func(t *testing.T) {
				sim.Tell(t, sim.Spread, func(s *sim.Story) {
					w := writeSteadily(s, s.Connect("w1", "g1"), units, 64<<10, 20*time.Millisecond)
					for _, server := range s.Named("s") {
						slow(s, server)
					}
					time.Sleep(6 * time.Second)
					w.stop()
					s.BlamesNobody()
				})
			})
		}
	}
}

// Two of six are more than the brake allows, so they would never be rebuilt. Slow copies are better than none.
func TestTooManySlowServersKeepTheirCopies(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		w := writeSteadily(s, s.Connect("w1", "g1"), int64(len(units)), 4096, 10*time.Millisecond)
		defer w.stop()
		for _, server := range s.SameRack(s.A) {
			s.Disk(server).SetLatency(150 * time.Millisecond)
		}
		awaitNote(s, "too many servers are slow")
		time.Sleep(30 * time.Second)
		if st := s.Status(); st.Units.Degraded > 0 || len(st.Verdicts) > 0 || s.Decided("start-move") > 0 {
			s.Errorf("status is %+v", st)
		}
	})
}
