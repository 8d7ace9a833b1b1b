package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func roundsDuring(s *sim.Story, do func()) int64 {
	before := s.Total(gatewaysRounds) + s.Total(serversRounds)
	do()
	return s.Total(gatewaysRounds) + s.Total(serversRounds) - before
}

// expectInformed allows the first read its rounds, and no other read any.
func expectInformed(s *sim.Story, c *nbdclient.Client, b byte) {
	s.Helper()
	s.Expect(c, b)
	made := roundsDuring(s, func() {
		for range 20 {
			s.Expect(c, b)
			s.Must(c.Read(make([]byte, 512<<10), 0))
		}
	})
	if made != 0 {
		s.Errorf("40 reads made %d rounds", made)
	}
}

func expectToAsk(s *sim.Story, c *nbdclient.Client, b byte) {
	s.Helper()
	if roundsDuring(s, func() { s.Expect(c, b) }) == 0 {
		s.Error("a read asked no manager")
	}
}

func openExport(s *sim.Story, dial load.Dialer, export string) *nbdclient.Client {
	s.Helper()
	c, err := s.OpenExport(dial, export)
	s.Must(err)
	return c
}

func takeSnapshot(s *sim.Story, name string) {
	s.Helper()
	_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: name})
	s.Must(err)
}

func TestAnOwnerCallsTheManagersOnlyToTellOfItsWrites(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		expectInformed(s, c, '1')
		if made := roundsDuring(s, func() { edit(s, c, 20, 20*time.Millisecond) }); made != 20 {
			s.Errorf("20 writes and 20 reads made %d rounds", made)
		}
		s.FailOver(s.A)
		s.Write(c, '2')
		time.Sleep(3 * time.Second)
		expectInformed(s, c, '2')
	})
}

// Their receipts are ahead of the managers' all the time.
func TestAnOwnersReadsDoNotWaitForTheRoundsOfItsWrites(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		const trip = 7 * time.Millisecond
		c := s.Open(dial)
		s.Write(c, '1')
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, trip/2)
		}
		s.Expect(c, '1')
		for i := range int64(100) {
			written := s.BeginWrite(c, (1+i)<<12, 4096, '2')
			defer func() { s.Must(written()) }()
			s.Within(trip, "a read", func() { s.Expect(c, '1') })
		}
	})
}

func TestReadersAskWhetherOrNotAVolumeHasAnOwner(t *testing.T) {
	for name, end := range map[string]func(*sim.Story, *nbdclient.Client){
		"it disconnects": func(s *sim.Story, owner *nbdclient.Client) { owner.Disconnect(s.Context()) },
		"it is released": func(s *sim.Story, _ *nbdclient.Client) { s.Release(false) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
				owner := s.Connect("w2", "g2")
				s.Write(owner, '1')
				reader := s.Open(dial)
				s.Expect(reader, '1')
				expectToAsk(s, reader, '1')
				end(s, owner)
				time.Sleep(time.Second)
				s.Expect(reader, '1')
				expectToAsk(s, reader, '1')
				s.Write(s.Connect("w3", "g3"), '2')
				s.Expect(reader, '2')
				expectToAsk(s, reader, '2')
			})
		})
	}
}

func TestReadersOfSharedVolumesAlwaysAsk(t *testing.T) {
	sim.EitherWay(t, sharedUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		s.Expect(c, '1')
		expectToAsk(s, c, '1')
	})
}

func TestReadersOfSnapshotsAndClonesAskOnceForEachSnapshot(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		writer := s.Connect("w2", "g2")
		s.Write(writer, '1')
		takeSnapshot(s, "first")
		s.Write(writer, '2')
		takeSnapshot(s, "second")
		_, err := s.Admin().CloneVolume(s.Context(), admin.NewClone{Volume: "v", Snapshot: "first", Name: "clone"})
		s.Must(err)
		first := openExport(s, s.Dial("w1", "g1"), "v@first/a")
		expectInformed(s, first, '1')
		s.Write(writer, '3')
		if made := roundsDuring(s, func() { s.Expect(first, '1') }); made != 0 {
			s.Errorf("a read made %d rounds because of a later write", made)
		}
		expectToAsk(s, openExport(s, s.Dial("w1", "g1"), "v@second/b"), '2')
		clone := openExport(s, s.Dial("w3", "g3"), "clone/c")
		s.Must(clone.Write(sim.BlockOf('4'), 768<<10)) // so it is the owner
		expectInformed(s, clone, '1')
	})
}

// forgetOnBoth has forks of both copies take a write, and then reverts both. Only the writer's gateway has heard from the forks.
func forgetOnBoth(s *sim.Story, gateway string, write func()) {
	idle := s.Besides("", gateway)
	primary, revertPrimary := s.SnapshotMemory(s.A, idle...)
	_, revertSecondary := s.SnapshotMemory(s.B, idle...)
	primary.Handle(wire.KindIO, func(r *link.Request) { r.Reply(wire.OK, sim.AcknowledgeWrite(r.Header), buf.Buf{}) })
	write()
	s.Must(s.Stop(gateway, true))
	revertPrimary()
	revertSecondary()
	s.LinksOf(s.B).Handle(wire.KindHedge, func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) })
}

// informedClients each leave a client at g1 that has seen every write, on a volume that has '1' and that another may take.
var informedClients = map[string]func(s *sim.Story, dial load.Dialer) *nbdclient.Client{
	"a reader": func(s *sim.Story, dial load.Dialer) *nbdclient.Client {
		s.TakeTurn('1')
		time.Sleep(time.Second)
		c := s.Open(dial)
		for range 3 {
			s.Expect(c, '1')
		}
		return c
	},
	"a released owner": func(s *sim.Story, dial load.Dialer) *nbdclient.Client {
		c := s.Open(dial)
		s.Write(c, '1')
		expectInformed(s, c, '1')
		s.Release(true)
		return c
	},
}

// takeVolume returns a new owner at g3, which has written '1' again.
func takeVolume(s *sim.Story) *nbdclient.Client {
	next := s.Connect("w3", "g3")
	s.Write(next, '1')
	return next
}

func TestANewOwnerEndsAClientsBeingInformed(t *testing.T) {
	t.Parallel()
	for name, inform := range informedClients {
		t.Run(name, func(t *testing.T) {
			sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
				c := inform(s, dial)
				next := takeVolume(s)
				s.Expect(c, '1')
				forgetOnBoth(s, "g3", func() { s.Write(next, '2') })
				s.ExpectUnavailable(c)
			})
		})
	}
}

// The volume has no owner again, and the reader has seen nothing of the one between.
func TestAnOwnerThatComesAndGoesEndsAReadersBeingInformed(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := informedClients["a reader"](s, dial)
		next := s.OpenToOwn(s.Dial("w3", "g3"))
		forgetOnBoth(s, "g3", func() {
			s.Write(next, '2')
			go next.Disconnect(s.Context())
			time.Sleep(15 * time.Millisecond)
		})
		s.ExpectUnavailable(c)
	})
}

// A client of the same attach, with the same token, is as much a new owner as any.
func TestAnOwnerIsInformedAgainAfterALostConnection(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		for _, b := range []byte("123") {
			s.Write(c, b)
			expectInformed(s, c, b)
			c.Close()
			time.Sleep(time.Second)
			c = s.Reopen(c)
		}
	})
}

func TestAFirstWriteWaitsForADistantGatewayToHear(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c := s.Connect("w3", "g3")
		s.Net.Delay("g1", 8*time.Millisecond)
		time.Sleep(3 * time.Second)
		s.Write(c, '1')
		var owned cluster.Epoch
		s.View(func(state *placement.State) { owned = state.Epoch() })
		if !slices.ContainsFunc(s.RunningManagers(), func(p sim.Process) bool { return p.Manager.GatewaysHave(owned) }) {
			s.Error("the write was acknowledged before g1 had heard of its owner")
		}
	})
}

// readBehindANewOwner pauses a client's gateway, which wakes to a read before it hears from a manager. The copies forget all the new owner's writes.
func readBehindANewOwner(s *sim.Story, c *nbdclient.Client, free func()) (gaveEIO bool) {
	s.Must(s.Pause("g1", true))
	s.CutBetween(true, []string{"g1"}, s.Named("m"))
	free()
	next := s.OpenToOwn(s.Dial("w3", "g3"))
	forgetOnBoth(s, "g3", func() { s.Write(next, '2') })
	s.Must(s.Pause("g1", false))
	return s.GaveEIO(c.Read(make([]byte, 4096), 0))
}

func TestAPairIsPutBackBehindAGatewayThatHasJustMissedANewOwner(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		if !readBehindANewOwner(s, informedClients["a reader"](s, s.Dial("w1", "g1")), func() {}) {
			s.Error("the reader got old data")
		}
	})
}

func informedOwner(s *sim.Story) *nbdclient.Client {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	expectInformed(s, c, '1')
	return c
}

func TestAPairIsPutBackBehindAnOwnerThatHasMissedItsRelease(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		gaveEIO := readBehindANewOwner(s, informedOwner(s), func() { s.Command(placement.Command{Release: &owners.Release{Name: "v"}}) })
		if !gaveEIO {
			s.Error("the former owner got old data")
		}
	})
}

func TestAFirstWriteAfterAReleaseWaitsOnlyForALease(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		informedOwner(s)
		release := func() { s.Command(placement.Command{Release: &owners.Release{Name: "v", NoBar: true}}) }
		release()
		s.Within(sim.Prompt, "a write that every gateway has heard of", func() { s.Write(s.Connect("w2", "g2"), '2') })
		s.Must(s.Pause("g2", true))
		release()
		s.Within(wire.Lease+time.Second/2, "a write behind a paused gateway", func() { s.Write(s.Connect("w3", "g3"), '3') })
		release()
		s.Within(sim.Prompt, "a write once its lease has ended", func() { s.Write(s.Connect("w4", "g3"), '4') })
	})
}

func TestAGatewayThatHasLostTheLeaderInformsNobody(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c := informedOwner(s)
		s.Isolate(true, "g1")
		time.Sleep(2300 * time.Millisecond)
		before := s.Total(serversRounds)
		read := s.BeginRead(c, 0, 4096)
		time.Sleep(50 * time.Millisecond)
		s.Isolate(false, "g1")
		s.Must(read())
		if s.Total(serversRounds) == before {
			s.Error("no server asked the managers")
		}
	})
}

// The next owner's gateway is paused before the reply to its write comes, so only the released owner can tell of that.
func TestAReleasedOwnerTellsOfALaterWriteThoughItsGatewayHasNotHeard(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		s.SlowDisks(5 * time.Millisecond)
		time.Sleep(3 * time.Second)
		expectInformed(s, c, '1')
		s.CutBetween(true, []string{"g1"}, s.Besides("", "g1", s.A, s.B))
		s.CutBetween(true, []string{"w1"}, s.Besides("g", "g1"))
		s.Must(s.Pause("g1", true))
		s.Command(placement.Command{Release: &owners.Release{Name: "v"}})
		next := takeVolume(s)
		loseTheLastWrite(s, func() {
			s.BeginWrite(next, 0, 4096, '2')
			time.Sleep(3 * time.Millisecond)
			s.Must(s.Pause("g3", true))
			time.Sleep(20 * time.Millisecond)
			s.Must(s.Pause("g1", false))
			s.Expect(c, '2')
		})
	})
}

// The gateway has the write's reply, and cannot tell of it.
func TestAnOwnerTellsOfItsUnansweredWriteBeforeItReadsThat(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		expectInformed(s, c, '1')
		loseTheLastWrite(s, func() {
			s.CutBetween(true, s.Named("g"), s.Named("m"))
			s.BeginWrite(c, 0, 4096, '2')
			time.Sleep(3 * time.Millisecond)
			s.Expect(c, '2')
		})
	})
}

func TestAnAttachStaysItsOwnWitnessAcrossAChangeOfGateway(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Story, func()){
		"memory": func(s *sim.Story, write func()) { forgetOnBoth(s, "g1", write) },
		"disks": func(s *sim.Story, write func()) {
			revert := s.CopyDisks(s.A, s.B)
			write()
			s.Must(s.Stop("g1", true))
			revert()
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				for _, only := range []string{"g2", "g3", "g1"} {
					s.CutBetween(true, []string{"w1"}, s.Besides("g", only))
					s.CutBetween(false, []string{"w1"}, []string{only})
					time.Sleep(3 * time.Second)
					expectInformed(s, c, '1')
				}
				s.CutBetween(false, []string{"w1"}, s.Named("g"))
				lose(s, func() { s.Write(c, '2') })
				s.ExpectUnavailable(c)
			})
		})
	}
}

// Only a snapshot's reader can be informed with no owner, so only its first read shows what the gateway has forgotten.
func TestNoClientStaysInformedAcrossARollbackOrARestore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		event func(*sim.Story)
		want  byte
	}{
		"rollback": {want: '1', event: func(s *sim.Story) {
			_, err := s.Admin().RollBackVolume(s.Context(), admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "v", Name: "first"}})
			s.Must(err)
		}},
		"restore": {want: '2', event: func(s *sim.Story) { s.CrashAndRestore(s.BackUpManagers()) }},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				c := s.Connect("w2", "g2")
				s.Write(c, '1')
				takeSnapshot(s, "first")
				s.Write(c, '2')
				c.Disconnect(s.Context())
				time.Sleep(time.Second)
				reader := openExport(s, s.Dial("w1", "g1"), "v@first/before")
				expectInformed(s, reader, '1')
				reader.Disconnect(s.Context())
				time.Sleep(time.Second)
				test.event(s)
				reader = openExport(s, s.Dial("w1", "g1"), "v@first/before")
				expectToAsk(s, reader, '1')
				expectInformed(s, reader, '1')
				s.Expect(openExport(s, s.Dial("w1", "g1"), "v/after"), test.want)
				s.Release(true)
				writer := openExport(s, s.Dial("w1", "g1"), "v/writer")
				s.Write(writer, '3')
				expectInformed(s, writer, '3')
				loseTheLastWrite(s, func() { s.Write(writer, '4') })
			})
		})
	}
}

func TestAConnectedOwnerIsInformedOnceAnUpgradeIsFinished(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), oneUnit, func(s *sim.Story) {
		s.Roll()
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		_, err := s.Admin().FinishUpgrade(s.Context())
		s.Must(err)
		time.Sleep(3 * time.Second)
		expectToAsk(s, c, '1')
		expectInformed(s, c, '1')
	})
}

// Managers that have all restarted cannot rule out that they have forgotten a whole tenure.
func TestNoClientStaysInformedAcrossAGap(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c := informedOwner(s)
		s.CopyDisks(s.Named("m")...)()
		time.Sleep(15 * time.Second)
		s.Create(admin.NewVolume{Name: "other", Size: 4 << 20}) // the gap ends with the next epoch
		expectToAsk(s, c, '1')
		expectInformed(s, c, '1')
	})
}

func TestAReadOfAnOwnersOpenWriteMakesNoRoundOfItsOwn(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '0')
		s.SlowDisks(2 * time.Millisecond)
		expectInformed(s, c, '0')
		made := roundsDuring(s, func() {
			for _, b := range []byte("123456789") {
				written := s.BeginWrite(c, 0, 4096, b)
				time.Sleep(time.Millisecond)
				s.Expect(c, b)
				s.Must(written())
			}
		})
		if made != 9 {
			s.Errorf("9 writes and 9 reads made %d rounds", made)
		}
	})
}

// One round is late, so its writes go to the primary, whose receipts then come between the gateway's.
func TestABusyOwnersRoundsSoonReturnToItsGateway(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c := s.Open(s.Dial("w1", "g1"))
		s.Write(c, '1')
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, time.Millisecond)
		}
		var writes []func() error
		writeFor := func(span time.Duration) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Millisecond) {
				writes = append(writes, s.BeginWrite(c, int64(len(writes)%200)<<12, 4096, '2'))
			}
		}
		writeFor(50 * time.Millisecond)
		for _, paused := range []bool{true, false} {
			for _, manager := range s.Named("m") {
				s.Must(s.Pause(manager, paused))
			}
			writeFor(30 * time.Millisecond)
		}
		writeFor(time.Second)
		before := s.Total(serversRounds)
		writeFor(200 * time.Millisecond)
		if made := s.Total(serversRounds) - before; made > 0 {
			s.Errorf("a second after the pause, the servers still made %d rounds", made)
		}
		for _, written := range writes {
			s.Must(written())
		}
	})
}

// The read has given up waiting at the gateway, and waits at the primary. Its reply comes just after the write's.
func TestAnOwnerTellsOfItsSlowWriteBeforeItReadsThat(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.SlowDisks(20 * time.Millisecond)
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		expectInformed(s, c, '1')
		loseTheLastWrite(s, func() {
			s.BeginWrite(c, 0, 4096, '2')
			time.AfterFunc(15*time.Millisecond, func() { s.CutBetween(true, s.Named("g"), s.Named("m")) })
			time.Sleep(time.Millisecond)
			s.Expect(c, '2')
		})
	})
}
