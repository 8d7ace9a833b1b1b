package sim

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
	"causeway/internal/testbed/simnet"
)

const ms = time.Millisecond

// busyVolume has units enough for every server to lead some.
var busyVolume = admin.NewVolume{Size: 48 << 20, UnitSize: 2 << 20, Shared: true}

// underLoad runs a script while every unit is written and read through every gateway. It returns the longest request.
func (s *story) underLoad(script func()) time.Duration { return s.underLoadAfter(func() {}, script) }

// underLoadAfter runs two scripts under that load, and leaves out the requests that ended during the first.
func (s *story) underLoadAfter(first, script func()) (longest time.Duration) {
	ctx, stop := context.WithCancel(s.Context())
	var clients sync.WaitGroup
	var mu sync.Mutex
	for g, gateway := range s.named("g") {
		c := s.connect("w"+gateway, gateway)
		s.write(c, 1) // a first write waits for the managers
		for unit := range busyVolume.Size / busyVolume.UnitSize {
			offset := unit*busyVolume.UnitSize + int64(g+1)*4096
			clients.Go(func() {
				got := make([]byte, 4096)
				for n := byte(1); wait.Sleep(ctx, rand.N(200*ms)); n++ {
					began := time.Now()
					err := c.Write(blockOf(n), offset)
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

// deafen has a node hear nothing, while what it sends still arrives.
func (s *story) deafen(name string) {
	for _, other := range s.names {
		s.Net.Cut(other, name)
	}
}

func (s *story) pauseFor(name string, d time.Duration) {
	s.must(s.Pause(name, true))
	time.Sleep(d)
	s.must(s.Pause(name, false))
}

func TestStallOfADeath(t *testing.T) {
	for _, c := range []struct {
		name  string
		limit time.Duration
		fault func(s *story)
	}{
		{"killed", 48 * ms, func(s *story) { s.must(s.kill("s1")) }},
		{"without power", 120 * ms, func(s *story) { s.must(s.Stop("s1", true)) }},
		{"isolated", 120 * ms, func(s *story) { s.isolate(true, "s1") }},
		{"deaf", 200 * ms, func(s *story) { s.deafen("s1") }},
		{"paused", 400 * ms, func(s *story) { s.must(s.Pause("s1", true)) }},
		{"a rack", 120 * ms, func(s *story) { s.isolate(true, "s1", "s4") }},
		{"paused with the leader", 450 * ms, func(s *story) {
			s.must(errors.Join(s.Pause(s.status().Leader, true), s.Pause("s1", true)))
		}},
		{"with the leader", 500 * ms, func(s *story) { s.isolate(true, "s1", s.status().Leader) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			tell(t, busyVolume, func(s *story) {
				stall := s.underLoad(func() {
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
	tell(t, busyVolume, func(s *story) {
		stall := s.underLoadAfter(func() {
			s.pauseFor("s2", 650*ms)
			time.Sleep(600 * ms)
		}, func() {
			s.isolate(true, "s1", "s4")
			time.Sleep(3 * time.Second)
		})
		if s.Log("the longest request took", stall); stall > 250*ms {
			s.Error("that is over 250 ms")
		}
	})
}

// A firewall refuses connections as a dead process's kernel does. It is no death while any node gets through.
func TestAFirewallThatRefusesIsNoDeath(t *testing.T) {
	for _, spared := range []string{"g1", "g3"} {
		t.Run("all but "+spared, func(t *testing.T) {
			tell(t, busyVolume, func(s *story) {
				s.underLoad(func() {
					for _, other := range s.names {
						if other != spared && other != "s1" {
							s.Net.Reject(other, "s1")
							s.Net.Reject("s1", other)
							s.Net.Reset(other, "s1")
						}
					}
					time.Sleep(time.Second)
					s.Net.HealAll()
				})
				if down, degraded := s.decided("mark-down"), s.decided("degrade"); down+degraded > 0 {
					s.Errorf("%d servers were marked down, with %d approvals", down, degraded)
				}
			})
		})
	}
}

// A partner that answers again is filled at once, although its verdict stands for a window.
func TestShortAbsenceEndsSoonOnTwoCopies(t *testing.T) {
	tell(t, busyVolume, func(s *story) {
		s.underLoad(func() {
			s.pauseFor("s1", 500*ms)
			if s.status().Units.Degraded == 0 {
				s.Error("no unit went on without the paused server")
			}
			time.Sleep(400 * ms)
			if left := s.status().Units.Degraded; left > 0 {
				s.Errorf("%d units are still on one copy", left)
			}
			time.Sleep(3 * time.Second)
		})
		s.whole()
	})
}

func TestNoiseIsNoDeath(t *testing.T) {
	for name, noise := range map[string]func(s *story, server string){
		"processes stop for up to 140 ms": func(s *story, server string) { s.pauseFor(server, rand.N(140*ms)) },
		"processes stop for 260 ms":       func(s *story, server string) { s.pauseFor(server, 260*ms) },
		"machines drop out for up to 40 ms": func(s *story, server string) {
			s.isolate(true, server)
			time.Sleep(rand.N(40 * ms))
			s.isolate(false, server)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, busyVolume, func(s *story) {
				s.Net.SetConditions(simnet.Conditions{Latency: ms / 2, Jitter: 2 * ms, Retransmit: ms, Buffer: 2 << 20})
				s.underLoad(func() {
					for range 40 {
						noise(s, fmt.Sprint("s", 1+rand.N(6)))
						time.Sleep(300 * ms)
					}
				})
				if down, degraded := s.decided("mark-down"), s.decided("degrade"); down+degraded > 0 {
					s.Errorf("%d servers were marked down, with %d approvals", down, degraded)
				}
			})
		})
	}
}

// The first long dropout cannot be told from a death. It teaches the leader to wait for the next ones.
func TestDropoutsAsAMatterOfCourseEarnPatience(t *testing.T) {
	tell(t, busyVolume, func(s *story) {
		s.Net.SetConditions(simnet.Conditions{Latency: ms / 2, Jitter: 2 * ms, Retransmit: ms, Buffer: 2 << 20})
		s.underLoad(func() {
			for _, server := range s.named("s") {
				s.isolate(true, server)
				time.Sleep(140 * ms)
				s.isolate(false, server)
				time.Sleep(3 * time.Second)
			}
		})
		if down := s.decided("mark-down"); down != 1 {
			s.Errorf("%d of six servers were marked down, want only the first", down)
		}
	})
}

// As a fleet is starved, its processes stop for longer and longer. Each silence that ends excuses the next.
func TestGrowingStarvationIsNoDeath(t *testing.T) {
	t.Run("slowly", func(t *testing.T) { starve(t, 100*ms, 130*ms, 200*ms, 330*ms, 550*ms, 900*ms) })
	t.Run("doubling", func(t *testing.T) { starve(t, 110*ms, 220*ms, 450*ms, 900*ms, 900*ms) })
}

func starve(t *testing.T, pauses ...time.Duration) {
	tell(t, busyVolume, func(s *story) {
		s.underLoad(func() {
			for i, pause := range pauses {
				s.pauseFor(fmt.Sprint("s", i+1), pause)
				time.Sleep(200 * ms)
			}
		})
		if down, degraded := s.decided("mark-down"), s.decided("degrade"); down+degraded > 0 {
			s.Errorf("%d servers were marked down, with %d approvals", down, degraded)
		}
		if stall := s.underLoad(func() {
			s.isolate(true, "s1")
			time.Sleep(time.Second)
		}); stall > 250*ms {
			s.Errorf("a dead machine just afterwards cost %v", stall)
		}
	})
}
