package copies

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/gateway"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// tellOfAnOnlyCopy has A alone with a block of '1', and a client at each of g1 and g2.
func tellOfAnOnlyCopy(t *testing.T, script func(s *sim.Story, first, second *nbdclient.Client)) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.FailDeputies()
		first, second := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Must(s.Stop(s.B, true))
		s.Write(second, '1')
		s.Write(first, '1')
		time.Sleep(3 * time.Second)
		script(s, first, second)
	})
}

// cloneIsland cuts g1 and some servers off, and boots clones of them all outside.
func cloneIsland(s *sim.Story, servers ...string) (stop func()) {
	island := append([]string{"g1"}, servers...)
	s.Isolate(true, island...)
	for _, name := range island {
		cutFromTwin(s, true, name, island...)
	}
	stops := []func(){twinGateway(s, "g1")}
	for _, name := range servers {
		stops = append(stops, s.Twin(name, s.Disk(name).Crash()))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func twinGateway(s *sim.Story, name string) (stop func()) {
	self, host, log := s.Address(name), s.Net.Host("twin-"+name), slog.New(slog.DiscardHandler)
	self.Addr = "twin-" + self.Addr
	links := s.Link(self.Identity, host, log)
	links.Serve(host.Listen(self.Addr))
	twin, err := gateway.Start(s.Context(), gateway.Config{Link: links, Self: self, Managers: s.Managers, Log: log})
	s.Must(err)
	return func() {
		links.Close()
		twin.Close()
	}
}

func TestAnOnlyCopyStopsBeforeItsCloneServesThoughAGatewayIsClonedToo(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(s *sim.Story){
		"under one leader": func(*sim.Story) {},
		"as the leader dies": func(s *sim.Story) {
			time.Sleep(time.Second)
			leader := s.Leader()
			s.Must(s.Kill(leader))
			s.Must(s.Start(leader))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfAnOnlyCopy(t, func(s *sim.Story, inside, outside *nbdclient.Client) {
				defer cloneIsland(s, s.A)()
				meanwhile(s)
				s.Write(outside, '2')
				s.ExpectUnavailable(inside)
			})
		})
	}
}

// The clone's disk is copied at the cut.
func TestAnOnlyCopyAcknowledgesAndShowsNoWriteThatItsCloneLacks(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, inside, outside *nbdclient.Client) {
		reader := s.Connect("w3", "g1")
		defer cloneIsland(s, s.A)()
		outcome := s.BeginWrite(inside, 0, 4096, '2')
		time.Sleep(100 * time.Millisecond)
		s.ExpectUnavailable(reader)
		if outcome() == nil {
			s.Error("the original acknowledged a write")
		}
		s.Expect(outside, '1')
	})
}

// Only the managers hear of the write, and their word is all that stops the clone.
func TestACloneFromJustBeforeAWriteServesNothing(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, inside, _ *nbdclient.Client) {
		s.Must(s.Kill("g2"))
		s.Must(s.Kill("g3"))
		disk := s.Disk(s.A).Crash()
		s.Write(inside, '2')
		s.Isolate(true, s.A, "g1")
		cutFromTwin(s, true, s.A, s.A, "g1")
		cutFromTwin(s, true, "g1", s.A, "g1")
		defer twinGateway(s, "g1")()
		defer s.Twin(s.A, disk)()
		s.Must(s.Start("g2"))
		s.Must(s.Start("g3"))
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w3", "g2"))
	})
}

// The island gets the same messages as it would if every other node had lost power, and then it must serve.
func TestBothCopiesAreClonedWithAGateway(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		inside, outside := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(inside, '1')
		defer cloneIsland(s, s.A, s.B)()
		s.Write(outside, '2')
		known.Bug(s, known.Always, readsAs(s, inside, '1', '2'), "both copies and a gateway serve old data beside their clones")
	})
}

func TestAnOnlyCopyServesWithEitherQuorum(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]string{
		"most gateways": {"m1", "m2", "m3", "g3"},
		"most managers": {"g2", "g3", "m3"},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
				for _, name := range lost {
					s.Must(s.Stop(name, true))
				}
				s.Within(timing.Retry+2*timing.QuorumRead, "the first write", func() { s.Write(c, '2') }) // it waits once for silent managers
				for range 100 {
					s.Within(50*time.Millisecond, "a write and a read", func() {
						s.Write(c, '3')
						s.Expect(c, '3')
					})
					time.Sleep(200 * time.Millisecond)
				}
			})
		})
	}
}

func TestAnOnlyCopyWithNoQuorumGivesErrorsUntilItHasOne(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
		s.Isolate(true, s.A, "g1")
		s.Within(sim.Deadline+time.Second, "the error", func() {
			if !s.GaveEIO(c.Write(sim.BlockOf('2'), 0)) {
				s.Error("the write was acknowledged")
			}
		})
		s.ExpectUnavailable(c)
		s.Isolate(false, s.A, "g1")
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

func TestAnOnlyCopyMendsUnaidedAfterAPowerCut(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, _, _ *nbdclient.Client) {
		s.Within(sim.Recovery, "the recovery", func() {
			s.Restart(s.Besides("", s.B)...)
			s.Expect(s.Connect("w3", "g2"), '1')
		})
	})
}

// The read comes at once, as it would at any time by a clock that had stood still.
func TestAnOnlyCopyAnswersNoReadOnAQuorumsEarlierWord(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, inside, _ *nbdclient.Client) {
		s.Isolate(true, s.A, "g1")
		s.ExpectUnavailable(inside)
	})
}

func delayGrants(s *sim.Story, by time.Duration) {
	for _, name := range append(s.Named("m"), s.Named("g")...) {
		link.Answer(s.LinksOf(name), wire.KindLatest, func(ctx context.Context, _ cluster.Identity, _ wire.Latest) (wire.Granted, wire.Code) {
			wait.Sleep(ctx, by)
			return wire.Granted{}, wire.OK
		})
	}
}

func TestAnOnlyCopyIsServedThoughEveryQuorumIsLate(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{3500 * time.Millisecond, 6 * time.Second, 9 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
				delayGrants(s, delay)
				time.Sleep(delay)
				s.Expect(c, '1')
				for _, b := range []byte("234") {
					s.Write(c, b)
					s.Expect(c, b)
				}
			})
		})
	}
}

func TestAnOnlyCopyServesOnTheWordOfManagersThatCommitNothing(t *testing.T) {
	t.Parallel()
	for name, stopLog := range map[string]func(s *sim.Story){
		"one is dead and one has restarted": func(s *sim.Story) {
			s.Must(s.Kill("m3"))
			s.Must(s.Stop("m2", false))
			s.Must(s.Start("m2"))
		},
		"their disks hang": func(s *sim.Story) {
			s.HangLog(true)
			ctx, cancel := context.WithTimeout(s.Context(), time.Second)
			defer cancel()
			_, _ = s.Admin().Set(ctx, map[string]string{"cooldown": "11m"}) // its entry is never applied
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
				s.Must(s.Kill("g2"))
				s.Must(s.Kill("g3"))
				stopLog(s)
				defer s.HangLog(false)
				time.Sleep(10 * time.Second)
				s.Write(c, '2')
				s.Expect(c, '2')
			})
		})
	}
}

// replaceOnlyCopy restarts A, and returns the way to ask whether a manager would agree to its earlier process.
func replaceOnlyCopy(s *sim.Story) (agrees func(manager string) bool) {
	var earlier wire.Latest
	s.View(func(p *placement.State) { earlier = wire.Latest{Cluster: p.Cluster(), Joined: p.Named(s.A).Joined} })
	s.Restart(s.A)
	return func(manager string) bool {
		_, err := link.Ask[wire.Latest, wire.Granted](s.Context(), s.LinksOf(s.A).Peer(manager, link.Main), wire.KindLatest, earlier)
		return err == nil
	}
}

func TestAManagerRefusesAReplacedProcessBeforeItHasStoredThat(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, _, _ *nbdclient.Client) {
		hung := s.Besides("m", s.Leader())[0]
		s.Disk(hung).HangSyncs(true)
		defer s.Disk(hung).HangSyncs(false)
		agrees := replaceOnlyCopy(s)
		if agrees(hung) {
			s.Error("it agreed")
		}
	})
}

// Neither votes. One has never heard of the later process, and the other has it on its disk.
func TestARestartedManagerStillRefusesAReplacedProcess(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, _, _ *nbdclient.Client) {
		leader := s.Leader()
		followers := s.Besides("m", leader)
		informed, unaware := followers[0], followers[1]
		s.Must(s.Kill(unaware))
		agrees := replaceOnlyCopy(s)
		s.Must(s.Stop(leader, true))
		s.Must(s.Stop(informed, true))
		s.Must(s.Start(informed))
		s.Must(s.Start(unaware))
		time.Sleep(3 * time.Second)
		if agrees(informed) || !agrees(unaware) {
			s.Errorf("the informed one agrees: %v; the other: %v", agrees(informed), agrees(unaware))
		}
	})
}

// The two get the same messages as they would beside their clones, and then they must not serve.
func TestAnOnlyCopyIsServedThoughItReachesOnlyItsGateway(t *testing.T) {
	tellOfAnOnlyCopy(t, func(s *sim.Story, c, _ *nbdclient.Client) {
		s.Isolate(true, s.A, "g1")
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('2'), 0)), "an only copy gives EIO though its gateway reaches it")
	})
}
