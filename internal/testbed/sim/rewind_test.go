package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/transport/link"
)

// copyDisks returns a function that cuts the nodes' power, and starts them on the disks that they have now.
func (s *story) copyDisks(names ...string) (rewind func()) {
	var restores []func() error
	for _, name := range names {
		restore, err := s.CopyDisk(name)
		s.must(err)
		restores = append(restores, restore)
	}
	return func() {
		for i, name := range names {
			s.must(s.Stop(name, true))
			s.must(restores[i]())
		}
		for _, name := range names {
			s.must(s.Start(name))
		}
		time.Sleep(5 * time.Second)
	}
}

func (s *story) acceptLoss(server string) {
	s.Helper()
	risks, err := s.Admin().Stuck(s.Context(), server)
	s.must(err)
	_, err = s.Admin().AcceptLoss(s.Context(), server, risks)
	s.must(err)
}

// The log loses nothing but the generations that it gave out, which no epoch shows.
func TestRewoundLogGivesNoGenerationTwice(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) { // since taking ownership takes an epoch
		s.write(s.connect("w3", "g3"), '0')
		time.Sleep(3 * time.Second)
		rewind := s.copyDisks(s.named("m")...)
		s.write(s.connect("w1", "g1"), '1')
		rewind()
		c := s.connect("w2", "g2")
		s.write(c, '2')
		s.expect(c, '2')
	})
}

// The log loses an approval, and passes its epoch while the only server that knows of it is unheard.
func TestRewoundLogIsFoundOutHoweverLate(t *testing.T) {
	for name, restarts := range map[string]bool{"by a running server": false, "by one that joins": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				rewind := s.copyDisks(s.named("m")...)
				s.isolate(true, s.b)
				s.write(c, '2')
				s.isolate(true, s.a)
				others := slices.DeleteFunc(slices.Concat(s.named("s"), s.named("g")), func(n string) bool { return n == s.a || n == s.b })
				for _, name := range others {
					s.must(s.Stop(name, true))
				}
				rewind()
				s.restart(others...)
				s.isolate(false, s.b)
				s.isolate(true, s.a)
				stale := s.connect("w2", "g2")
				s.expectUnavailable(stale)
				s.expectOneWayOut(s.a)
				s.acceptLoss(s.b)
				s.expect(stale, '1') // on the operator's word
				if restarts {
					s.must(s.Stop(s.a, true))
					s.must(s.Start(s.a))
				}
				s.isolate(false, s.a)
				time.Sleep(30 * time.Second)
				if s.decided("restore") != 1 {
					s.Fatal("the managers go on deciding")
				}
				s.restart(s.named("s")...)
				_, err := s.Admin().FinishRestore(s.Context(), nil)
				s.must(err)
				s.restart(s.named("g")...)
				c = s.connect("w1", "g1")
				s.expect(c, '1') // the operator's choice stands, and the other copy is still set aside
				aside, err := s.Admin().Aside(s.Context(), s.a)
				s.must(err)
				s.release(true)
				c.Disconnect(s.Context())
				_, err = s.Admin().UseAside(s.Context(), s.a, aside)
				s.must(err)
				s.expect(s.connect("w1", "g1"), '2')
			})
		})
	}
}

func TestEpochsSkipOnlyAfterMostManagersRestart(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		time.Sleep(time.Second) // for the log to record every manager's process
		for i, name := range slices.Repeat(s.named("m"), 2) {
			s.restart(name)
			before := s.status().Epoch
			if s.pauseMoves(i%2 == 0); s.status().Epoch != before+1 {
				s.Errorf("after %s restarted, epoch %d follows %d", name, s.status().Epoch, before)
			}
		}
		s.restart(s.named("m")...)
		s.must(s.Stop(s.a, true))
		s.write(c, '1')
		s.restart(s.names...)
		s.expect(s.connect("w1", "g1"), '1')
		if s.status().Epoch < 1<<21 || s.decided("restore") != 0 {
			s.Errorf("epoch %d and %d restores, want two gaps and none", s.status().Epoch, s.decided("restore"))
		}
	})
}

// Every current copy is put back to a state from the same start, and no gateway remembers.
func TestRolledBackCopiesRefuseWithNoGatewayAsWitness(t *testing.T) {
	for name, alone := range map[string]bool{"the only copy": true, "both copies": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c, current, lag := s.connect("w1", "g1"), []string{s.a, s.b}, 11*time.Second
				if alone {
					s.must(s.Stop(s.b, true))
					current, lag = current[:1], 1100*time.Millisecond
				}
				s.write(c, '1')
				rewind := s.copyDisks(current...)
				s.write(c, '2')
				time.Sleep(lag)
				s.restart("g1")
				rewind()
				c = s.connect("w1", "g1")
				s.expectUnavailable(c)
				s.acceptLoss(s.a)
				s.expect(c, '1')
			})
		})
	}
}

func TestRightDisksAreWelcomeAfterBothWerePutBack(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		wrong := s.copyDisks(s.a, s.b)
		s.write(c, '2')
		time.Sleep(11 * time.Second)
		right := s.copyDisks(s.a, s.b)
		for range 2 {
			wrong()
			s.expectUnavailable(c)
		}
		right()
		s.expect(c, '2')
	})
}

func TestMadeUpGenerationShutsNobodyOut(t *testing.T) {
	for name, shared := range map[string]bool{"one writer": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				client, w := s.byHand("w2", cluster.Client), cluster.Writer{Token: 1}
				w.Generation = client.ask(wire.Attach{Register: &wire.Register{Volume: 1, Writer: w, Shared: shared}}).Registered.Generation
				pass := *client.ask(wire.Attach{Own: &wire.Own{Volume: 1, Writer: w}}).Owning.Pass
				if code := client.forward(writeUnder(w.Generation), pass); code != wire.OK {
					s.Fatal("a write under the client's own generation gave", code)
				}
				if client.forward(writeUnder(writers.MaxGeneration-1), pass) == wire.OK {
					s.Error("a generation that the log can never reach was taken")
				}
				s.release(true)
				first := s.connect("w1", "g1")
				s.write(first, '1')
				io := wire.IO{Op: wire.Write, Unit: cluster.UnitOf(1, 0)}
				gateway := s.byHand("g9", cluster.Gateway) // which needs no pass
				send := func(stamp writers.Stamp) wire.Code {
					io.Writer = stamp
					return gateway.forward(io, wire.Pass{})
				}
				for i := range cluster.Generation(writers.MaxShared + 1) { // enough to fill a shared unit's table
					if code := send(writers.Stamp{Generation: 1<<24 + i, Seq: 1, LowWater: 1}); code != wire.OK && (!shared || i == 0 || code != wire.Displaced) {
						s.Fatal(code)
					}
				}
				time.Sleep(2 * time.Second)
				if shared {
					s.write(first, '3')
				}
				first.Disconnect(s.Context())
				c := s.connect("w3", "g2")
				s.write(c, '2')
				s.expect(c, '2')
			})
		})
	}
}

func TestAGatewaysWordAloneGivesUpNoCopy(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		g := s.impersonate("g3")
		for range 50 {
			_, err := link.Ask[wire.FailoverHint, struct{}](s.Context(), g.links.Peer(s.b, link.Main), wire.KindFailoverHint,
				wire.FailoverHint{Silent: []cluster.UnitID{g.io.Unit}, Stalled: []cluster.UnitID{g.io.Unit}})
			s.must(err)
			time.Sleep(100 * time.Millisecond)
		}
		if n := s.decided("degrade"); n != 0 {
			s.Errorf("%d approvals for a unit whose copies both work", n)
		}
	})
}
