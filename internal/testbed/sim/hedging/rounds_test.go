package hedging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

const (
	gatewaysRounds = "causeway_gateway_rounds_total"
	serversRounds  = "causeway_server_rounds_total"
)

// edit writes a block and reads it back, at a steady pace and each time elsewhere. It returns the longest that any request took.
func edit(s *sim.Story, c *nbdclient.Client, times int, every time.Duration) time.Duration {
	longest := make([]time.Duration, times)
	_, errs := sim.Flood(times, func(i int) error {
		time.Sleep(time.Duration(i) * every)
		offset, want, got := int64(1+i)<<12, sim.BlockOf(byte(i)), make([]byte, 4096)
		began := time.Now()
		if err := c.Write(want, offset); err != nil {
			return err
		}
		written := time.Now()
		err := c.Read(got, offset)
		if err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("block %d has %d", i, got[0])
		}
		longest[i] = max(written.Sub(began), time.Since(written))
		return err
	})
	for _, err := range errs {
		s.Must(err)
	}
	return slices.Max(longest)
}

func TestNoServerMakesARoundForItsGatewaysRequests(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		before := s.Total(serversRounds)
		edit(s, c, 500, 100*time.Microsecond)
		if made := s.Total(serversRounds) - before; made > 0 {
			s.Errorf("the servers made %d rounds", made)
		}
		if made := s.Total(gatewaysRounds); made == 0 || made >= 1000 {
			s.Errorf("the gateways made %d rounds for 1,000 requests", made)
		}
	})
}

// Requests begin every 100 µs, so the pause meets some at each of their stages.
func TestPausedManagersCostUnderAFrame(t *testing.T) {
	t.Parallel()
	for name, paused := range map[string]func(*sim.Story) []string{
		"the leader": func(s *sim.Story) []string { return []string{s.Leader()} },
		"all":        func(s *sim.Story) []string { return s.Named("m") },
	} {
		for _, alone := range []bool{false, true} {
			for _, every := range []time.Duration{100 * time.Microsecond, 3 * time.Millisecond, frame} {
				t.Run(fmt.Sprint(name, "/only copy ", alone, "/", every), func(t *testing.T) {
					sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
						c := s.Open(dial)
						s.Write(c, '1')
						s.CurrentCopies(c, alone)
						time.Sleep(5 * time.Second)
						managers := paused(s)
						for _, manager := range managers {
							time.AfterFunc(20*every, func() { s.Must(s.Pause(manager, true)) })
							time.AfterFunc(700*every, func() { s.Must(s.Pause(manager, false)) })
						}
						if took := edit(s, c, 800, every); took >= frame {
							s.Errorf("a request took %v", took)
						}
					})
				})
			}
		}
	}
}

// loseTheLastWrite cuts the power of all but the managers, and brings both copies back on disks from before a write.
func loseTheLastWrite(s *sim.Story, write func()) {
	revert := s.CopyDisks(s.A, s.B)
	write()
	names := slices.Concat(s.Named("s"), s.Named("g"))
	for _, name := range names {
		s.Must(s.Stop(name, true))
	}
	revert()
	s.CutBetween(false, s.Besides(""), s.Besides(""))
	for _, name := range names {
		s.Must(s.Start(name))
	}
	time.Sleep(15 * time.Second)
	s.ExpectUnavailable(s.Connect("w4", "g2"))
}

func TestThePrimaryTellsForAGatewayThatIsCutFromTheManagers(t *testing.T) {
	t.Parallel()
	for name, cutAfter := range map[string]time.Duration{"before it asks": 0, "between its rounds": 5 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sharedUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.SlowDisks(10 * time.Millisecond)
				time.Sleep(3 * time.Second)
				loseTheLastWrite(s, func() {
					time.AfterFunc(cutAfter, func() { s.CutBetween(true, []string{"g1"}, s.Named("m")) })
					s.Within(frame, "the write", func() { s.Write(c, '2') })
					if s.Counted(s.A, "rounds") == 0 {
						s.Error("the write did not meet the cut")
					}
				})
			})
		})
	}
}

// The writers' gateways are cut off before their replies come. A reader sees the first write, so its own gateway must tell of that.
func TestAReadTellsOfAWriteThatItsWritersGatewayHasNot(t *testing.T) {
	t.Parallel()
	for name, hedged := range map[string]bool{"from the primary": false, "hedged": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sharedUnit, func(s *sim.Story) {
				writers := map[string]*nbdclient.Client{"g1": s.Connect("w1", "g1"), "g3": s.Connect("w3", "g3")}
				viewer := s.Connect("w2", "g2")
				s.Write(writers["g3"], '1')
				s.Write(writers["g1"], '1')
				s.Expect(viewer, '1')
				s.SlowDisks(5 * time.Millisecond)
				time.Sleep(3 * time.Second)
				writeUntold := func(gateway string, offset int64) {
					s.BeginWrite(writers[gateway], offset, 4096, '2')
					time.Sleep(3 * time.Millisecond)
					s.Isolate(true, gateway)
					time.Sleep(20 * time.Millisecond)
				}
				loseTheLastWrite(s, func() {
					writeUntold("g1", 0)
					if hedged {
						writeUntold("g3", 1<<20) // so that the secondary knows the first to be agreed
						s.Isolate(true, s.A)
					}
					s.Within(frame, "the read", func() { s.Expect(viewer, '2') })
				})
			})
		})
	}
}

func TestARevertedPairIsFoundOutThroughAGatewayThatIsCutFromTheManagers(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		viewer := forgetAWriteOnBoth(s)
		s.CutBetween(true, []string{"g2"}, s.Named("m"))
		s.LinksOf(s.B).Handle(wire.KindHedge, func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) })
		s.ExpectUnavailable(viewer)
	})
}

func TestOldDisksAreFoundOutAtEachStageOfAnUpgrade(t *testing.T) {
	t.Parallel()
	finish := func(s *sim.Story) {
		_, err := s.Admin().FinishUpgrade(s.Context())
		s.Must(err)
	}
	for name, upgrade := range map[string]func(*sim.Story){
		"rolled":   func(*sim.Story) {},
		"finished": finish,
		"the gateway has not heard": func(s *sim.Story) {
			s.Isolate(true, "g1")
			finish(s)
			time.Sleep(100 * time.Millisecond)
			s.CutBetween(false, []string{"g1"}, []string{s.A, s.B})
		},
		"the servers have not heard": func(s *sim.Story) {
			s.CutBetween(true, []string{s.A, s.B}, s.Named("m"))
			finish(s)
			time.Sleep(50 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sharedUnit, func(s *sim.Story) {
				s.Roll()
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(3 * time.Second)
				loseTheLastWrite(s, func() {
					upgrade(s)
					s.Write(c, '2')
				})
			})
		})
	}
}

func TestTwoGatewaysWriteOneUnitWithoutRepeatingTheirWrites(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		clients := []*nbdclient.Client{s.Connect("w1", "g1"), s.Connect("w2", "g2")}
		for _, c := range clients {
			s.Write(c, '1')
		}
		const writes = 1000
		took, errs := sim.Flood(writes, func(i int) error {
			time.Sleep(time.Duration(i) * 100 * time.Microsecond)
			return clients[i%2].Write(sim.BlockOf('2'), int64(i)<<12)
		})
		for i, err := range errs {
			s.Must(err)
			if took := took[i] - time.Duration(i)*100*time.Microsecond; took >= frame {
				s.Errorf("write %d took %v", i, took)
			}
		}
		if repeats := s.Counted(s.A, "duplicate_writes"); repeats > writes/10 {
			s.Errorf("%d of %d writes were repeated", repeats, writes)
		}
	})
}

// Receipts are what finds out a secondary, so one server's setting is not enough.
func TestRoundsAreWaivedOnlyIfNoCopyIsEverReverted(t *testing.T) {
	t.Parallel()
	for name, all := range map[string]bool{"both servers": true, "only the primary": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.NeverPutBack.Store(true)
				s.Restart(s.A)
				s.NeverPutBack.Store(all)
				s.Restart(s.B)
				time.Sleep(30 * time.Second)
				s.Write(c, '1')
				before := s.Total(gatewaysRounds) + s.Total(serversRounds)
				edit(s, c, 50, time.Millisecond)
				if made := s.Total(gatewaysRounds) + s.Total(serversRounds) - before; (made == 0) != all {
					s.Errorf("%d rounds were made", made)
				}
			})
		})
	}
}

// The secondary forgets a write while the gateway is paused with its reply, and then takes over.
func TestAGatewayRepeatsAWriteThatTheUnitHasGoneOnWithout(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		editor, other := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(other, '1')
		s.Write(editor, '1')
		time.Sleep(3 * time.Second)
		s.CutBetween(true, []string{s.A}, s.Besides("", s.A, s.B, "g1"))
		fork, revert := s.SnapshotMemory(s.B, s.Besides("", s.A, s.B)...)
		fork.Handle(wire.KindApply, func(r *link.Request) {
			s.Must(s.Pause("g1", true))
			r.Reply(wire.OK, new(wire.Timed).Append([]byte{0}), buf.Buf{})
		})
		outcome := s.BeginWrite(editor, 0, 4096, '2')
		time.Sleep(20 * time.Millisecond)
		s.Must(s.Stop(s.A, false))
		revert()
		s.Must(other.Write(sim.BlockOf('y'), 1<<20))
		s.Must(s.Pause("g1", false))
		err := outcome()
		if got := s.ByteAt(other, 0); err == nil && got != '2' && got != sim.Failing {
			s.Errorf("the write was acknowledged, and the read gave %q", got)
		}
	})
}

// The first read does without the managers, as the guarantees allow. Their late answer must still stop the copies.
func TestSlowManagersStillStopARevertedPair(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		viewer := forgetAWriteOnBoth(s)
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, 20*time.Millisecond)
		}
		s.LinksOf(s.B).Handle(wire.KindHedge, func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) })
		s.BeginRead(viewer, 0, 4096)
		time.Sleep(200 * time.Millisecond)
		s.ExpectUnavailable(viewer)
	})
}

// A gateway that is cut from the managers leaves the rounds to the server, and learns of a failover only from that.
func TestADroppedPrimaryNamesItsSuccessorThoughItLacksTheManagersReceipt(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c, before := s.Connect("w1", "g1"), s.Record()
		s.Write(c, '1')
		s.Isolate(true, s.A)
		s.Write(c, '2')
		s.CutBetween(false, []string{s.A}, append(s.Named("m"), "g2"))
		s.LinksOf(s.A).Handle(wire.KindOpen, func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) })
		time.Sleep(5 * time.Second)
		read := wire.IO{Op: wire.Read, Unit: before.ID, Epoch: before.Epoch, Length: 1, Rounds: wire.ByServer}
		codes := make(chan wire.Code)
		s.LinksOf("g2").Peer(s.A, link.Main).Call(wire.KindIO, read.Append(nil), buf.Buf{},
			func(code wire.Code, _ []byte, _ buf.Buf) { codes <- code })
		if code := <-codes; code != wire.Stale {
			s.Errorf("the answer is %v", code)
		}
	})
}

// At level 7 the write outwaits the pause. Now it does not, so its receipt must be with the managers' machines by then.
func TestAWriteDuringABriefPauseOfTheManagersOutlastsOldDisks(t *testing.T) {
	t.Parallel()
	for alone, pause := range map[bool]time.Duration{false: 90 * time.Millisecond, true: 900 * time.Millisecond} {
		for _, after := range []time.Duration{0, 40 * time.Millisecond, pause * 3 / 4} {
			t.Run(fmt.Sprint("only copy ", alone, "/", after), func(t *testing.T) {
				atEachLevel(t, func(s *sim.Story) {
					c := s.Connect("w1", "g1")
					s.Write(c, '1')
					s.CurrentCopies(c, alone)
					time.Sleep(3 * time.Second)
					s.EachManager(func(name string) error { return s.Pause(name, true) })
					time.AfterFunc(pause, func() { s.EachManager(func(name string) error { return s.Pause(name, false) }) })
					s.BeginRead(c, 1<<20, 4096)
					time.Sleep(after)
					loseTheLastWrite(s, func() { s.Write(c, '2') })
				})
			})
		}
	}
}

// Nothing reaches managers that are dead or cut off, so the write must outwait as long an outage as it does at level 7.
func TestAWriteDuringABriefOutageOfTheManagersOutlastsOldDisks(t *testing.T) {
	t.Parallel()
	cut := func(s *sim.Story) (end func()) {
		s.Isolate(true, s.Named("m")...)
		return func() { s.Isolate(false, s.Named("m")...) }
	}
	kill := func(s *sim.Story) (end func()) {
		s.EachManager(s.Kill)
		return func() { s.EachManager(s.Start) }
	}
	for name, test := range map[string]struct {
		outage func(*sim.Story) (end func())
		alone  bool
		lasts  time.Duration
	}{
		"pair, cut":         {cut, false, 170 * time.Millisecond},
		"pair, killed":      {kill, false, 90 * time.Millisecond},
		"only copy, cut":    {cut, true, 800 * time.Millisecond},
		"only copy, killed": {kill, true, 800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.CurrentCopies(c, test.alone)
				time.Sleep(3 * time.Second)
				time.AfterFunc(test.lasts, test.outage(s))
				loseTheLastWrite(s, func() { s.Write(c, '2') })
			})
		})
	}
}

func TestAPrimaryTellsByADetourIfItAndTheGatewayAreCutFromTheManagers(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		s.CutBetween(true, []string{"g1", s.A}, s.Named("m"))
		loseTheLastWrite(s, func() {
			s.Within(200*time.Millisecond, "the write", func() { s.Write(c, '2') }) // after that it would go on untold
		})
	})
}

// It may be the only one that does not restart.
func TestASlowManagerGetsTheLastReceiptToo(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Net.Delay("m3", 20*time.Millisecond)
		time.Sleep(time.Second)
		s.Write(c, '2')
		s.Write(c, '3')
		time.Sleep(100 * time.Millisecond)
		if kept := keptReceipts(s); kept["m3"] != kept["m1"] {
			s.Errorf("the managers have %+v", kept)
		}
	})
}
