package three

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// writers keep writes in flight, each to a block of its own, and read each one back.
type writers struct {
	s     *sim.Story
	c     *nbdclient.Client
	apart int64 // the blocks
	stop  chan struct{}
	all   sync.WaitGroup

	mu      sync.Mutex
	longest time.Duration
	// acked has each block's last value that was acknowledged.
	acked [16]uint64
	errs  []error
}

func startWriters(s *sim.Story) *writers { return startWritersEvery(s, 4096) }

// startWritersEvery gives each disk a speed of its own, so that at any moment the copies' heads differ.
func startWritersEvery(s *sim.Story, apart int64) *writers {
	for i, name := range s.Fleet().Servers {
		s.Disk(name).SetLatency(time.Duration(500+200*i) * time.Microsecond)
	}
	time.Sleep(3 * time.Second)
	w := &writers{s: s, c: s.Connect("w1", "g1"), apart: apart, stop: make(chan struct{})}
	for block := range w.acked {
		w.all.Go(func() { w.run(block) })
	}
	time.Sleep(300 * time.Millisecond)
	w.takeLongest()
	return w
}

func (w *writers) run(block int) {
	data, got := make([]byte, 4096), make([]byte, 4096)
	timed := func(request func([]byte, int64) error, p []byte) bool {
		began := time.Now()
		err := request(p, int64(block)*w.apart)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.longest = max(w.longest, time.Since(began))
		if err != nil {
			w.errs = append(w.errs, err)
		}
		return err == nil
	}
	for value := uint64(1); ; value++ {
		binary.LittleEndian.PutUint64(data, value)
		if !timed(w.c.Write, data) {
			return
		}
		w.acked[block] = value
		if !timed(w.c.Read, got) {
			return
		}
		if read := binary.LittleEndian.Uint64(got); read != value {
			w.s.Errorf("block %d read %d after %d was written", block, read, value)
		}
		select {
		case <-w.stop:
			return
		case <-time.After(time.Duration(2000+137*block) * time.Microsecond):
		}
	}
}

func (w *writers) takeLongest() (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	longest, w.longest = w.longest, 0
	return longest
}

// end requires that no request failed, or took longer than the limit.
func (w *writers) end(limit time.Duration) {
	w.s.Helper()
	close(w.stop)
	w.all.Wait()
	longest := w.takeLongest()
	w.s.Logf("the longest stall was %v", longest)
	if len(w.errs) > 0 || longest > limit {
		w.s.Errorf("the longest stall was %v, of %v allowed, and the errors %v", longest, limit, w.errs)
	}
}

// expectAcked reads every block through another connection. One write may have been in flight.
func (w *writers) expectAcked() {
	w.s.Helper()
	c, got := w.s.Connect("w2", "g2"), make([]byte, 4096)
	for block, acked := range w.acked {
		w.s.Must(c.Read(got, int64(block)*w.apart))
		if read := binary.LittleEndian.Uint64(got); read != acked && read != acked+1 {
			w.s.Errorf("block %d has %d, but %d was acknowledged", block, read, acked)
		}
	}
}

func expectNeverAlone(s *sim.Story) {
	s.Helper()
	s.View(func(state *placement.State) {
		for _, d := range state.Decisions(0) {
			if slices.ContainsFunc(d.Units, func(u placement.Touched) bool { return u.Degraded && u.Deputy == 0 }) {
				s.Errorf("epoch %d left one disk for the writes: %+v", d.Epoch, d)
			}
		}
	})
}

// A fault strikes a server, and returns what ends it.
type fault func(s *sim.Story, server string) (end func())

func stopped(powerLoss bool) fault {
	return func(s *sim.Story, server string) func() {
		s.Must(s.Stop(server, powerLoss))
		return func() { s.Must(s.Start(server)) }
	}
}

var faults = map[string]fault{
	"killed":    stopped(false),
	"unpowered": stopped(true),
	"restarted": func(s *sim.Story, server string) func() {
		stopped(false)(s, server)()
		return func() {}
	},
	"isolated": func(s *sim.Story, server string) func() {
		s.Isolate(true, server)
		return func() { s.Isolate(false, server) }
	},
	"deaf": func(s *sim.Story, server string) func() {
		s.Deafen(server)
		return func() { s.Isolate(false, server) }
	},
	"paused": func(s *sim.Story, server string) func() {
		s.Must(s.Pause(server, true))
		return func() { s.Must(s.Pause(server, false)) }
	},
	"hung disk": func(s *sim.Story, server string) func() {
		s.Must(s.BreakDisk(server, chaos.HangDisk, true))
		return func() { s.Must(s.BreakDisk(server, chaos.HangDisk, false)) }
	},
}

var roles = []string{"the primary", "the second", "the third"}

func TestOneFaultIsBriefAndLeavesTwoCopies(t *testing.T) {
	t.Parallel()
	for name, strike := range faults {
		for place, role := range roles {
			t.Run(role+" "+name, func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					w := startWriters(s)
					end := strike(s, s.Unit().Copies[place])
					time.Sleep(time.Second)
					end()
					time.Sleep(2 * time.Second)
					w.end(100 * time.Millisecond)
					s.Whole()
					w.expectAcked()
					expectNeverAlone(s)
				})
			})
		}
	}
}

func TestTwoFaultsAtOnceGiveNoError(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"killed", "unpowered", "isolated"} {
		for survivor, role := range roles {
			t.Run(fmt.Sprintf("all but %s %s", role, name), func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					w := startWriters(s)
					var ends []func()
					for _, server := range slices.Delete(s.Unit().Copies, survivor, survivor+1) {
						ends = append(ends, faults[name](s, server))
					}
					time.Sleep(time.Second)
					w.end(300 * time.Millisecond)
					w.expectAcked()
					for _, end := range ends {
						end()
					}
					s.Whole()
					w.expectAcked()
				})
			})
		}
	}
}

func TestASecondFaultDuringAResyncGivesNoError(t *testing.T) {
	t.Parallel()
	for place, role := range roles[:2] {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				copies := s.Unit().Copies
				w := startWriters(s)
				back := faults["unpowered"](s, copies[2])
				for chunk := range int64(8) {
					s.Must(w.c.Write(sim.ChunkOf(chunk), (1+chunk)*sim.MiB))
				}
				s.CopyRate("2MiB")
				back()
				s.Await("the resync", func() bool { return s.Copied(copies[0]) > 0 })
				if u := s.Record(); u.AllCurrent() {
					s.Fatal("the resync was over too soon")
				}
				back = faults["unpowered"](s, copies[place])
				time.Sleep(time.Second)
				w.end(300 * time.Millisecond)
				back()
				s.Whole()
				w.expectAcked()
			})
		})
	}
}

// No pause costs the clients much more than a frame, and none keeps the copy out for long after it.
func TestAServerThatStuttersCountsAgainEachTime(t *testing.T) {
	t.Parallel()
	for place, role := range roles[:2] {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				w, server := startWriters(s), s.Unit().Copies[place]
				for range 30 {
					s.PauseFor(server, 100*time.Millisecond)
					time.Sleep(200 * time.Millisecond)
					if u := s.Record(); !u.AllCurrent() {
						s.Errorf("200 ms after a pause, the unit is %+v", u)
					}
				}
				w.end(50 * time.Millisecond)
				s.Whole()
				expectNeverAlone(s)
			})
		})
	}
}

// The link carries a hundredth of the writes. Its server is dropped, and is filled again and again meanwhile.
func TestACopyBehindANarrowLinkHoldsUpNobodyAsItReturns(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w, server := startWriters(s), s.Unit().Copies[1]
		s.Must(s.Throttle(server, 256<<10))
		time.Sleep(10 * time.Second)
		s.Must(s.Throttle(server, 0))
		s.Await("its return under load", func() bool { return !s.Unit().Degraded })
		w.end(100 * time.Millisecond)
		s.Whole()
		expectNeverAlone(s)
	})
}

func TestDisksThatAreAllSlowDropNoCopy(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w := startWriters(s)
		for _, sync := range []time.Duration{10, 30, 60, 100} {
			for i, server := range s.Unit().Copies {
				s.Disk(server).SetLatency(sync * time.Millisecond * time.Duration(4+i) / 4)
			}
			time.Sleep(2 * time.Second)
		}
		w.end(time.Second)
		if drops := s.Decided("drop-copy"); drops > 0 {
			s.Errorf("%d drops", drops)
		}
	})
}

func TestABlockIsRepairedFromTheOnlyCopyThatHasIt(t *testing.T) {
	t.Parallel()
	for good, role := range roles {
		for _, by := range []string{"a read", "the scrub"} {
			t.Run(role+", by "+by, func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], admin.NewVolume{}, func(s *sim.Story) {
					c, copies := s.Connect("w1", "g1"), s.Unit().Copies
					s.Write(c, 'x')
					time.Sleep(30 * time.Second) // for a checkpoint
					for _, server := range slices.Delete(slices.Clone(copies), good, good+1) {
						s.Rot(server, sim.BlockOf('x'))
					}
					if s.CompareCopies() == nil {
						s.Fatal("the audit misses the rot")
					}
					if by == "a read" {
						s.Expect(c, 'x')
					}
					s.Set("scrub-every", "10s")
					time.Sleep(time.Minute)
					s.Whole()
					s.Expect(c, 'x')
				})
			})
		}
	}
}

// The old primary and one secondary are still in session, and the gateway reaches both. The third has gone on alone.
func TestTwoCopiesThatWereLeftBehindAnswerNoRead(t *testing.T) {
	t.Parallel()
	for follower, role := range map[int]string{1: roles[1], 2: roles[2]} {
		t.Run("with "+role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
				copies, writer := s.Unit().Copies, s.Connect("w2", "g2")
				s.Write(writer, '1')
				reader := s.Connect("w1", "g1")
				s.Expect(reader, '1')
				side := []string{copies[0], copies[follower], "g1"}
				s.Isolate(true, side...)
				s.Write(writer, '2')
				s.ExpectUnavailable(reader)
				s.Isolate(false, side...)
				s.Whole()
				s.Expect(reader, '2')
			})
		})
	}
}

// The primary's last writes reach only one secondary, which may or may not be the one that takes over.
func TestSurvivorsWithUnequalHeadsBothStay(t *testing.T) {
	t.Parallel()
	for lower, role := range map[int]string{1: roles[1], 2: roles[2]} {
		for slow, asker := range map[int]string{1: roles[2], 2: roles[1]} {
			t.Run(fmt.Sprintf("%s is lower, and %s asks first", role, asker), func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					w, copies := startWriters(s), s.Unit().Copies
					s.Must(s.Cut([][2]string{{copies[0], copies[lower]}}, true))
					time.Sleep(4 * time.Millisecond)
					s.Must(s.Stop(copies[0], true))
					s.PauseFor(copies[slow], 35*time.Millisecond)
					time.Sleep(time.Second)
					w.end(100 * time.Millisecond)
					w.expectAcked()
					s.Must(s.CompareCopies())
					expectNeverAlone(s)
				})
			})
		}
	}
}
