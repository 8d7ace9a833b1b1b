package links

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// busyVolume has units enough for every server to lead some.
var busyVolume = admin.NewVolume{Size: 48 << 20, UnitSize: 2 << 20, Shared: true}

// underLoad runs a script while every unit is written and read through every gateway. It returns the longest request.
func underLoad(s *sim.Story, script func()) time.Duration {
	return underLoadAfter(s, func() {}, script)
}

// underLoadAfter runs two scripts under that load, and leaves out the requests that ended during the first.
func underLoadAfter(s *sim.Story, first, script func()) (longest time.Duration) {
	ctx, stop := context.WithCancel(s.Context())
	var clients sync.WaitGroup
	var mu sync.Mutex
	for g, gateway := range s.Named("g") {
		c := s.Connect("w"+gateway, gateway)
		s.Write(c, 1) // a first write waits for the managers
		for unit := range busyVolume.Size / busyVolume.UnitSize {
			offset := unit*busyVolume.UnitSize + int64(g+1)*4096
			clients.Go(func() {
				got := make([]byte, 4096)
				for n := byte(1); wait.Sleep(ctx, rand.N(200*time.Millisecond)); n++ {
					began := time.Now()
					err := c.Write(sim.BlockOf(n), offset)
					wrote := time.Now()
					if err == nil {
						err = c.Read(got, offset)
					}
					if err != nil || got[0] != n {
						s.Errorf("wrote %d and read %d, with error %v", n, got[0], err)
					}
					mu.Lock()
					longest = max(longest, wrote.Sub(began), time.Since(wrote))
					mu.Unlock()
				}
			})
		}
	}
	time.Sleep(time.Second)
	first()
	mu.Lock()
	longest = 0
	mu.Unlock()
	script()
	stop()
	clients.Wait()
	return longest
}

func TestStallOfADeath(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		limit time.Duration
		fault func(s *sim.Story)
	}{
		{"killed", 48 * time.Millisecond, func(s *sim.Story) { s.Must(s.Kill("s1")) }},
		{"without power", 120 * time.Millisecond, func(s *sim.Story) { s.Must(s.Stop("s1", true)) }},
		{"isolated", 120 * time.Millisecond, func(s *sim.Story) { s.Isolate(true, "s1") }},
		{"deaf", 200 * time.Millisecond, func(s *sim.Story) { s.Deafen("s1") }},
		{"paused", 400 * time.Millisecond, func(s *sim.Story) { s.Must(s.Pause("s1", true)) }},
		{"a rack", 120 * time.Millisecond, func(s *sim.Story) { s.Isolate(true, "s1", "s4") }},
		{"paused with the leader", 450 * time.Millisecond, func(s *sim.Story) {
			s.Must(errors.Join(s.Pause(s.Status().Leader, true), s.Pause("s1", true)))
		}},
		{"with the leader", 500 * time.Millisecond, func(s *sim.Story) { s.Isolate(true, "s1", s.Status().Leader) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			sim.Tell(t, busyVolume, func(s *sim.Story) {
				stall := underLoad(s, func() {
					c.fault(s)
					time.Sleep(3 * time.Second)
				})
				if s.Log("the longest request took", stall); stall > c.limit {
					s.Errorf("that is over %v", c.limit)
				}
			})
		})
	}
}

func TestStallOfADeathJustAfterAnothersPause(t *testing.T) {
	sim.Tell(t, busyVolume, func(s *sim.Story) {
		stall := underLoadAfter(s, func() {
			s.PauseFor("s2", 650*time.Millisecond)
			time.Sleep(600 * time.Millisecond)
		}, func() {
			s.Isolate(true, "s1", "s4")
			time.Sleep(3 * time.Second)
		})
		if s.Log("the longest request took", stall); stall > 250*time.Millisecond {
			s.Error("that is over 250 ms")
		}
	})
}

// A firewall refuses connections as a dead process's kernel does. It is no death while any node gets through.
func TestAFirewallThatRefusesIsNoDeath(t *testing.T) {
	t.Parallel()
	for _, spared := range []string{"g1", "g3"} {
		t.Run("all but "+spared, func(t *testing.T) {
			sim.Tell(t, busyVolume, func(s *sim.Story) {
				underLoad(s, func() {
					for _, other := range s.Names {
						if other != spared && other != "s1" {
							s.Net.Reject(other, "s1")
							s.Net.Reject("s1", other)
							s.Net.Reset(other, "s1")
						}
					}
					time.Sleep(time.Second)
					s.Net.HealAll()
				})
				if down, degraded := s.Decided("mark-down"), s.Decided("degrade"); down+degraded > 0 {
					s.Errorf("%d servers were marked down, with %d approvals", down, degraded)
				}
			})
		})
	}
}

// A partner that answers again is filled at once, although its verdict stands for a window.
func TestShortAbsenceEndsSoonOnTwoCopies(t *testing.T) {
	sim.Tell(t, busyVolume, func(s *sim.Story) {
		underLoad(s, func() {
			s.PauseFor("s1", 500*time.Millisecond)
			if s.Status().Units.Degraded == 0 {
				s.Error("no unit went on without the paused server")
			}
			time.Sleep(400 * time.Millisecond)
			if left := s.Status().Units.Degraded; left > 0 {
				s.Errorf("%d units are still on one copy", left)
			}
			time.Sleep(3 * time.Second)
		})
		s.Whole()
	})
}

func TestNoiseIsNoDeath(t *testing.T) {
	t.Parallel()
	for name, noise := range map[string]func(s *sim.Story, server string){
		"processes stop for up to 140 ms": func(s *sim.Story, server string) { s.PauseFor(server, rand.N(140*time.Millisecond)) },
		"processes stop for 260 ms":       func(s *sim.Story, server string) { s.PauseFor(server, 260*time.Millisecond) },
		"machines drop out for up to 40 ms": func(s *sim.Story, server string) {
			s.Isolate(true, server)
			time.Sleep(rand.N(40 * time.Millisecond))
			s.Isolate(false, server)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, busyVolume, func(s *sim.Story) {
				s.Net.SetConditions(simnet.Conditions{Latency: time.Millisecond / 2, Jitter: 2 * time.Millisecond, Retransmit: time.Millisecond, Buffer: 2 << 20})
				underLoad(s, func() {
					for range 40 {
						noise(s, fmt.Sprint("s", 1+rand.N(6)))
						time.Sleep(300 * time.Millisecond)
					}
				})
				if down, degraded := s.Decided("mark-down"), s.Decided("degrade"); down+degraded > 0 {
					s.Errorf("%d servers were marked down, with %d approvals", down, degraded)
				}
			})
		})
	}
}

// The first long dropout cannot be told from a death. It teaches the leader to wait for the next ones.
// With deputies, quick drops serve the clients, and even the first may need no verdict.
func TestDropoutsAsAMatterOfCourseEarnPatience(t *testing.T) {
	t.Parallel()
	for name, least := range map[string]int{"without deputies": 1, "with deputies": 0} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, busyVolume, func(s *sim.Story) {
				if least > 0 {
					s.WithoutDeputies()
				}
				s.Net.SetConditions(simnet.Conditions{Latency: time.Millisecond / 2, Jitter: 2 * time.Millisecond, Retransmit: time.Millisecond, Buffer: 2 << 20})
				underLoad(s, func() {
					for _, server := range s.Named("s") {
						s.Isolate(true, server)
						time.Sleep(140 * time.Millisecond)
						s.Isolate(false, server)
						time.Sleep(3 * time.Second)
					}
				})
				if down := s.Decided("mark-down"); down < least || down > 1 {
					s.Errorf("%d of six servers were marked down, want only the first", down)
				}
			})
		})
	}
}

// As a fleet is starved, its processes stop for longer and longer. Each silence that ends excuses the next.
func TestGrowingStarvationIsNoDeath(t *testing.T) {
	t.Parallel()
	t.Run("slowly", func(t *testing.T) {
		starve(t, 100*time.Millisecond, 130*time.Millisecond, 200*time.Millisecond, 330*time.Millisecond, 550*time.Millisecond, 900*time.Millisecond)
	})
	t.Run("doubling", func(t *testing.T) {
		starve(t, 110*time.Millisecond, 220*time.Millisecond, 450*time.Millisecond, 900*time.Millisecond, 900*time.Millisecond)
	})
}

func starve(t *testing.T, pauses ...time.Duration) {
	sim.Tell(t, busyVolume, func(s *sim.Story) {
		underLoad(s, func() {
			for i, pause := range pauses {
				s.PauseFor(fmt.Sprint("s", i+1), pause)
				time.Sleep(200 * time.Millisecond)
			}
		})
		if down, degraded := s.Decided("mark-down"), s.Decided("degrade"); down+degraded > 0 {
			s.Errorf("%d servers were marked down, with %d approvals", down, degraded)
		}
		if stall := underLoad(s, func() {
			s.Isolate(true, "s1")
			time.Sleep(time.Second)
		}); stall > 250*time.Millisecond {
			s.Errorf("a dead machine just afterwards cost %v", stall)
		}
	})
}

// A write that waits for the managers must not be answered in the middle of the server's trial.
func TestStallOfAServerThatGoesDeafAsAWriteAwaitsTheManagers(t *testing.T) {
	sim.Tell(t, busyVolume, func(s *sim.Story) {
		c := s.Connect("w", "g1")
		s.Write(c, 1)
		stall := underLoad(s, func() {
			for _, manager := range s.Named("m") {
				s.Net.Cut(manager, s.A)
			}
			time.AfterFunc(5*time.Millisecond, func() { s.Deafen(s.A) })
			s.Write(c, 2)
			time.Sleep(time.Second)
		})
		if s.Log("the longest request took", stall); stall > 200*time.Millisecond {
			s.Error("that is over 200 ms")
		}
	})
}
