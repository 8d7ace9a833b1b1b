package copies

import (
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// withDeferredDrop tells a story in which the volume's one unit has '1', has been idle, and lost a copy 5 s ago.
// It is told for the loss of each copy, and the other is the holder.
func withDeferredDrop(t *testing.T, lose func(s *sim.Story, lost string), story func(s *sim.Story, c *nbdclient.Client, holder, lost string)) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			shape := sim.Shape{Managers: 3, Racks: 4, Servers: 4, Gateways: 3, AsIfLarge: true}
			sim.TellOn(t, shape, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
				lost, holder := s.A, s.B
				if role == "secondary" {
					lost, holder = holder, lost
				}
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(3 * verdictTime)
				lose(s, lost)
				time.Sleep(verdictTime)
				if u := s.Record(); u.Deferred == nil || u.Deferred.Deputy == nil || u.Degraded {
					s.Fatalf("the unit has no deferred drop with a deputy: %+v", u)
				}
				story(s, c, holder, lost)
			})
		})
	}
}

func cutPower(s *sim.Story, name string) { s.Must(s.Stop(name, true)) }
func isolate(s *sim.Story, name string)  { s.Isolate(true, name) }

func deferredDeputy(s *sim.Story) (name string) {
	u := s.Record()
	s.View(func(state *placement.State) { name = state.Name(u.Deferred.Deputy.Server) })
	return name
}

func pauseManagers(s *sim.Story, on bool) {
	s.EachManager(func(name string) error { return s.Pause(name, on) })
}

func TestAnIdleUnitGoesOnWithItsDeputyWhileTheManagersArePaused(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, _, lost string) {
		pauseManagers(s, true)
		s.Within(2*time.Second, "a write", func() { s.Write(c, '2') })
		s.Expect(c, '2')
		s.ExpectNoWriteOnOneDisk()
		pauseManagers(s, false)
		s.AwaitWithin(verdictTime, "the log to hear of the drop", func() bool { return s.Unit().Degraded })
		s.Must(s.Start(lost))
		s.Whole()
		s.Expect(c, '2')
	})
}

func TestAnIdleUnitServesAnAttachWithoutTheManagers(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 3, AsIfLarge: true}, sim.OneUnit, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				time.Sleep(3 * verdictTime)
				cutPower(s, map[string]string{"primary": s.A, "secondary": s.B}[role])
				time.Sleep(verdictTime)
				s.EachManager(func(name string) error { return s.Stop(name, true) })
				time.Sleep(2 * verdictTime)
				s.Within(3*time.Second, "a write", func() { s.Write(c, '2') })
				s.Expect(c, '2')
			})
		})
	}
}

func TestADeferredDropThatWasNeverUsedChangesNoRecord(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, holder, lost string) {
		before := s.Record().Epoch
		s.Must(s.Start(lost))
		s.Whole()
		if u := s.Record(); u.Deferred != nil || u.Epoch != before {
			s.Errorf("after the return the record is %+v, and its epoch was %d", u, before)
		}
		cutPower(s, holder)
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

// The holder's disk then shows an epoch that the unit's record has not reached.
func TestAHolderRestartsBeforeTheLogHearsThatItUsedItsDrop(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, holder, _ string) {
		pauseManagers(s, true)
		s.Write(c, '2')
		cutPower(s, holder)
		time.Sleep(verdictTime)
		pauseManagers(s, false)
		s.Must(s.Start(holder))
		s.Expect(c, '2')
		s.Write(c, '3')
	})
}

func TestAnIdleUnitIsServedAfterItsHolderCrashes(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, holder, _ string) {
		s.Restart(holder)
		s.Expect(c, '1')
		s.Write(c, '2')
	})
}

// The log has heard nothing of the write, and still counts the dropped copy.
func TestADroppedCopyServesNoOldDataThoughTheLogNeverHeardThatItsDropWasUsed(t *testing.T) {
	withDeferredDrop(t, isolate, func(s *sim.Story, c *nbdclient.Client, holder, lost string) {
		pauseManagers(s, true)
		s.Write(c, '2')
		s.Isolate(true, holder)
		cutPower(s, holder)
		time.Sleep(verdictTime)
		pauseManagers(s, false)
		s.Isolate(false, lost)
		s.Expect(c, '2')
		s.AwaitRelief(lost)
	})
}

// The holder is cut off, with its client and most gateways, before it uses the drop. The deputy's term has begun and ended by the time it hears that holder.
func TestADeputyRefusesALentRecordWhoseTermIsOver(t *testing.T) {
	withDeferredDrop(t, isolate, func(s *sim.Story, c *nbdclient.Client, holder, lost string) {
		deputy, island := deferredDeputy(s), []string{holder, "g1", "g2"}
		s.Isolate(false, lost)
		s.Isolate(true, island...)
		s.AwaitRelief(lost)
		time.Sleep(verdictTime)
		s.Isolate(true, deputy)
		s.CutBetween(false, []string{deputy}, island)
		if !s.GaveEIO(c.Write(sim.BlockOf('2'), 0)) {
			s.Error("the deposed holder took a write")
		}
	})
}

func TestADeferredDropGetsAnotherDeputyIfItsOwnIsLost(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, _, _ string) {
		cutPower(s, deferredDeputy(s))
		time.Sleep(verdictTime)
		pauseManagers(s, true)
		s.Write(c, '2')
		s.ExpectNoWriteOnOneDisk()
		pauseManagers(s, false)
	})
}

func TestAnIdleUnitIsServedAfterTheManagersRestartWithoutItsLostServer(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, _, _ string) {
		s.Restart(s.Named("m")...)
		s.Write(c, '2')
		s.Expect(c, '2')
		s.ExpectNoWriteOnOneDisk()
	})
}

// The power fails, so nobody is left who knows that the drop was not waived.
func TestAfterAPowerCutADeferredDropWaitsForItsCopyUntilThatIsGivenUp(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, _ *nbdclient.Client, _, lost string) {
		s.PowerCut(lost, func() {})
		s.ExpectOneWayOut(lost)
		s.DiskLost(lost)
		s.Expect(s.Connect("w1", "g1"), '1')
	})
}

// The holder never had the answer, so it will not waive the drop.
func TestADeferredDropThatItsHolderDoesNotKnowOfEndsByItself(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		u, ask := s.Record(), wire.Change{Kind: wire.Degrade, Cause: wire.Unreachable}
		ask.Partner, ask.Claims = u.Secondary, []wire.Claim{{Unit: u.ID, Epoch: u.Epoch, Defer: true}}
		s.View(func(state *placement.State) { ask.Joined = state.Node(u.Primary).Joined })
		s.Command(placement.Command{Changes: []placement.Change{{From: u.Primary, Change: ask}}})

		unready, err := s.Admin().UnreadyPartners(s.Context(), []string{s.A})
		s.Must(err)
		if units := unitCounts(s); len(unready) != 1 || units.OnOneCopy() != 1 {
			s.Errorf("maintenance would wait for %+v, and the units are %+v", unready, units)
		}
		s.AwaitWithin(time.Minute, "the drop's end", func() bool { return s.Record().Deferred == nil })
		s.Whole()
		cutPower(s, s.A)
		s.Write(c, '2')
	})
}

// Sixteen records share a signature. A gateway that took them all would go by epochs that their waivers leave unused.
func TestAGatewayTakesOnlyTheLentRecordsThatWereUsed(t *testing.T) {
	const units = 8
	shape := sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1, AsIfLarge: true}
	sim.TellOn(t, shape, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		s.Write(c, '2')
		s.Must(s.Start(s.A))
		s.Whole()
		for i := range int64(units) {
			s.Within(100*time.Millisecond, "a write", func() { s.Must(c.Write(sim.BlockOf('3'), i*sim.MiB)) })
		}
	})
}

// It cannot show that its disk is not old.
func TestARestartedCopyOfAnIdleUnitIsServedThoughItsPartnerIsLostAtOnce(t *testing.T) {
	withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, holder, lost string) {
		s.Must(s.Start(lost))
		cutPower(s, holder)
		known.Bug(s, known.Always, s.ByteAt(c, 0) == sim.Failing, "a copy that has every write waits for its partner")
		s.Must(s.Start(holder))
		s.Expect(c, '1')
	})
}

// The log and the holder go back to before a waiver, after which the dropped copy wrote alone. No deputy is there to notice.
func TestADropWhoseWaiverIsForgottenServesNoOldData(t *testing.T) {
	shape := sim.TwoServers
	shape.AsIfLarge = true
	sim.TellOn(t, shape, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.B)
		var reverts []func() error
		for _, name := range append(s.Named("m"), s.A) {
			revert, err := s.CopyDisk(name)
			s.Must(err)
			reverts = append(reverts, revert)
		}
		s.Must(s.Start(s.B))
		s.Whole()
		cutPower(s, s.A)
		s.Write(c, '2')
		s.PowerCut(s.B, func() {
			for _, revert := range reverts {
				s.Must(revert())
			}
		})
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.ExpectOneWayOut(s.B)
	})
}

func TestAnIdleUnitIsServedByItsRestartedCopyOnceItsHoldersDiskIsLost(t *testing.T) {
	for name, loseDisk := range map[string]func(s *sim.Story, holder string){
		"emptied": func(s *sim.Story, holder string) { s.ChangeDisk(holder, nil) },
		"declared": func(s *sim.Story, holder string) {
			cutPower(s, holder)
			time.Sleep(verdictTime)
			s.GiveUpDisk(holder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withDeferredDrop(t, cutPower, func(s *sim.Story, c *nbdclient.Client, holder, lost string) {
				loseDisk(s, holder)
				s.Must(s.Start(lost))
				s.AwaitRelief(lost)
				s.Expect(c, '1')
				s.Write(c, '2')
			})
		})
	}
}

func TestAnOldDiskDoesNotTakeOverFromAHolderWhoseDiskIsLost(t *testing.T) {
	shape := sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1, AsIfLarge: true}
	sim.TellOn(t, shape, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		revert, err := s.CopyDisk(s.A)
		s.Must(err)
		s.Write(c, '2')
		loseServer(s, s.A)
		s.Must(revert())
		s.ChangeDisk(s.B, nil)
		s.Must(s.Start(s.A))
		s.ExpectUnavailable(c)
	})
}

func TestAnIdleUnitWithNoDeputyIsServedByItsRestartedCopyOnceItsHoldersDiskIsLost(t *testing.T) {
	shape := sim.TwoServers
	shape.AsIfLarge = true
	sim.TellOn(t, shape, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		s.ChangeDisk(s.B, nil)
		s.Must(s.Start(s.A))
		known.Bug(s, known.Always, s.ByteAt(c, 0) == sim.Failing, "a copy that has every write waits for accept-loss")
	})
}

// The holder of a deferred drop restarts with no meeting. Here it has a step of a snapshot's deletion, which the primary may lack.
func TestNoDropIsDeferredWhileTheCopiesMayDiffer(t *testing.T) {
	shape := sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1, AsIfLarge: true}
	sim.TellOn(t, shape, sim.OneUnit, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "a"})
		s.Must(err)
		time.Sleep(3 * verdictTime)
		down := &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{s.Record().Primary}}
		changed := make(chan struct{})
		note := sync.OnceFunc(func() { close(changed) })
		s.Disk(s.B).DelayWriteSyncs(func(string) { note() })
		s.Tasks.Go(func() { _, _ = s.Admin().DeleteSnapshot(s.Context(), admin.SnapshotRef{Volume: "v", Name: "a"}) })
		<-changed
		s.Must(s.Kill(s.A))
		s.Command(placement.Command{Reactions: []placement.Reaction{{Settle: down, Action: placement.ActionDown}}}) // before the leader asks after the deletion
		time.Sleep(verdictTime)
		if u := s.Record(); !u.HasDeputy() || u.Deputy.WasDeferred {
			s.Errorf("the unit's deputy is %+v, and its deferred drop %+v", u.Deputy, u.Deferred)
		}
	})
}
