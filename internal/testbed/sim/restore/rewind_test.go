package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// The log loses nothing but the generations that it gave out, which no epoch shows.
func TestRewoundLogGivesNoGenerationTwice(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) { // since taking ownership takes an epoch
		s.Write(s.Connect("w3", "g3"), '0')
		time.Sleep(3 * time.Second)
		rewind := s.CopyDisks(s.Named("m")...)
		s.Write(s.Connect("w1", "g1"), '1')
		rewind()
		c := s.Connect("w2", "g2")
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

// The log loses an approval, and passes its epoch while the only server that knows of it is unheard.
func TestRewoundLogIsFoundOutHoweverLate(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"by a running server": false, "by one that joins": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.WithoutDeputies() // or a deputy may know of the lost epoch too, and have the log found out at once
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				rewind := s.CopyDisks(s.Named("m")...)
				s.Isolate(true, s.B)
				s.Write(c, '2')
				s.Isolate(true, s.A)
				others := slices.DeleteFunc(slices.Concat(s.Named("s"), s.Named("g")), func(n string) bool { return n == s.A || n == s.B })
				for _, name := range others {
					s.Must(s.Stop(name, true))
				}
				rewind()
				s.Restart(others...)
				s.Isolate(false, s.B)
				s.Isolate(true, s.A)
				stale := s.Connect("w2", "g2")
				s.ExpectUnavailable(stale)
				s.ExpectOneWayOut(s.A)
				s.AcceptLoss(s.B)
				stale = s.Remount(stale)
				s.Expect(stale, '1') // on the operator's word
				if restarts {
					s.Must(s.Stop(s.A, true))
					s.Must(s.Start(s.A))
				}
				s.Isolate(false, s.A)
				time.Sleep(30 * time.Second)
				if s.Decided("restore") != 1 {
					s.Fatal("the managers go on deciding")
				}
				s.Restart(s.Named("s")...)
				_, err := s.Admin().FinishRestore(s.Context(), nil)
				s.Must(err)
				s.Restart(s.Named("g")...)
				c = s.Connect("w1", "g1")
				s.Expect(c, '1') // the operator's choice stands, and the other copy is still set aside
				quarantined, err := s.Admin().Aside(s.Context(), s.A)
				s.Must(err)
				s.Release(true)
				c.Disconnect(s.Context())
				_, err = s.Admin().UseAside(s.Context(), s.A, quarantined)
				s.Must(err)
				s.Expect(s.Connect("w1", "g1"), '2')
			})
		})
	}
}

func TestEpochsSkipOnlyAfterMostManagersRestart(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		time.Sleep(time.Second) // for the log to record every manager's process
		for i, name := range slices.Repeat(s.Named("m"), 2) {
			s.Restart(name)
			before := s.Status().Epoch
			if s.PauseMoves(i%2 == 0); s.Status().Epoch != before+1 {
				s.Errorf("after %s restarted, epoch %d follows %d", name, s.Status().Epoch, before)
			}
		}
		s.Restart(s.Named("m")...)
		s.Must(s.Stop(s.A, true))
		s.Write(c, '1')
		s.Restart(s.Names...)
		s.Expect(s.Connect("w1", "g1"), '1')
		if s.Status().Epoch < 1<<21 || s.Decided("restore") != 0 {
			s.Errorf("epoch %d and %d restores, want two gaps and none", s.Status().Epoch, s.Decided("restore"))
		}
	})
}

// Every current copy is reverted to a state from the same start, and no gateway remembers.
func TestRolledBackCopiesRefuseWithNoGatewayAsWitness(t *testing.T) {
	t.Parallel()
	for name, alone := range map[string]bool{"the only copy": true, "both copies": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.WithoutDeputies()
				c, current, lag := s.Connect("w1", "g1"), []string{s.A, s.B}, 11*time.Second
				if alone {
					s.Must(s.Stop(s.B, true))
					current, lag = current[:1], 1100*time.Millisecond
				}
				s.Write(c, '1')
				rewind := s.CopyDisks(current...)
				s.Write(c, '2')
				time.Sleep(lag)
				s.Restart("g1")
				rewind()
				c = s.Connect("w1", "g1")
				s.ExpectUnavailable(c)
				s.AcceptLoss(s.A)
				c = s.Remount(c)
				s.Expect(c, '1')
			})
		})
	}
}

func TestRightDisksAreWelcomeAfterBothWerePutBack(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		wrong := s.CopyDisks(s.A, s.B)
		s.Write(c, '2')
		time.Sleep(11 * time.Second)
		right := s.CopyDisks(s.A, s.B)
		for range 2 {
			wrong()
			s.ExpectUnavailable(c)
		}
		right()
		s.Expect(c, '2')
	})
}

func TestMadeUpGenerationShutsNobodyOut(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"one writer": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				client, w := s.ByHand("w2", cluster.Client), cluster.Writer{Token: 1}
				w.Generation = client.Ask(wire.Attach{Register: &wire.Register{Volume: 1, Writer: w, Shared: shared}}).Registered.Generation
				pass := *client.Ask(wire.Attach{Own: &wire.Own{Volume: 1, Writer: w}}).Owning.Pass
				if code := client.Forward(sim.WriteUnder(w.Generation), pass); code != wire.OK {
					s.Fatal("a write under the client's own generation gave", code)
				}
				if client.Forward(sim.WriteUnder(writers.MaxGeneration-1), pass) == wire.OK {
					s.Error("a generation that the log can never reach was taken")
				}
				s.Release(true)
				first := s.Connect("w1", "g1")
				s.Write(first, '1')
				io := wire.IO{Op: wire.Write, Unit: cluster.UnitOf(1, 0)}
				gateway := s.ByHand("g9", cluster.Gateway) // which needs no pass
				send := func(stamp writers.Stamp) wire.Code {
					io.Writer = stamp
					return gateway.Forward(io, wire.Pass{})
				}
				for i := range cluster.Generation(writers.MaxShared + 1) { // enough to fill a shared unit's table
					if code := send(writers.Stamp{Generation: 1<<24 + i, Seq: 1, LowWater: 1}); code != wire.OK && (!shared || i == 0 || code != wire.Displaced) {
						s.Fatal(code)
					}
				}
				time.Sleep(2 * time.Second)
				if shared {
					s.Write(first, '3')
				}
				first.Disconnect(s.Context())
				c := s.Connect("w3", "g2")
				s.Write(c, '2')
				s.Expect(c, '2')
			})
		})
	}
}

func TestAGatewaysWordAloneGivesUpNoCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		g := s.Impersonate("g3")
		for range 50 {
			_, err := link.Ask[wire.FailoverHint, struct{}](s.Context(), g.Links.Peer(s.B, link.Main), wire.KindFailoverHint,
				wire.FailoverHint{Silent: []cluster.UnitID{g.IO.Unit}, Stalled: []cluster.UnitID{g.IO.Unit}})
			s.Must(err)
			time.Sleep(100 * time.Millisecond)
		}
		if n := s.Decided("degrade"); n != 0 {
			s.Errorf("%d approvals for a unit whose copies both work", n)
		}
	})
}
