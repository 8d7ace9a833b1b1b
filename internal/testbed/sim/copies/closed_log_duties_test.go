package copies

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// expectWaitForKeeper checks that status and accept-loss both name a former deputy that is away, and that neither gives its log up.
func expectWaitForKeeper(s *sim.Story, keeper string) {
	s.Helper()
	risks, err := s.Admin().Stuck(s.Context(), s.B)
	if len(risks) > 0 || err == nil || !strings.Contains(err.Error(), "bring "+keeper+" back") {
		s.Errorf("accept-loss lists %v, and says: %v", risks, err)
	}
	waits := s.Status().Waits
	if len(waits) != 1 || waits[0].Command != "" || !strings.Contains(waits[0].Reason, "bring back "+keeper) {
		s.Errorf("the waits are %+v", waits)
	}
}

func TestAcceptLossWaitsForAClosedLogWhoseKeeperIsAway(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Story){
		"the primary is dead": func(s *sim.Story) { s.Must(s.Stop(s.A, true)) },
		"its disk is empty":   func(s *sim.Story) { s.ChangeDisk(s.A, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				c.Disconnect(s.Context())
				lose(s)
				s.Must(s.Start(s.B))
				time.Sleep(verdictTime)
				expectWaitForKeeper(s, deputy)
				s.Isolate(false, deputy)
				time.Sleep(verdictTime)
				s.AcceptLoss(s.B)
				s.ExpectIn("v", map[int64]byte{0: '2'})
				c, err := s.TryToOpen("v")
				s.Must(err)
				later := make([]byte, 4096) // that write was on its way to the deputy, and may arrive at the heal
				if s.Must(c.Read(later, 4096)); !bytes.Equal(later, sim.BlockOf(0)) && !bytes.Equal(later, sim.BlockOf('x')) {
					s.Errorf("the later write's block begins with %q", later[0])
				}
			})
		})
	}
}

func TestALossIsAcceptedOnceAClosedLogsKeeperIsGivenUp(t *testing.T) {
	tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		c.Disconnect(s.Context())
		s.ChangeDisk(s.A, nil)
		s.Must(s.Start(s.B))
		time.Sleep(verdictTime)
		risks, err := s.Admin().OnlyCopies(s.Context(), deputy) // the dry run of disk-lost, which maintenance waits for too
		if s.Must(err); len(risks) != 1 || !strings.Contains(risks[0].Loss, deputy+" was its deputy") {
			s.Errorf("disk-lost lists %+v", risks)
		}
		s.GiveUpDisk(deputy)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}

func TestAKeeperThatHasLostItsLogHoldsUpNoLoss(t *testing.T) {
	tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		c.Disconnect(s.Context())
		s.Isolate(false, deputy)
		s.ChangeDisk(deputy, nil)
		s.ChangeDisk(s.A, nil)
		s.Must(s.Start(s.B))
		time.Sleep(verdictTime)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}

func TestAStaleCopyTakesAClosedLogThatItsPrimarysOldDiskLacks(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		putBack, err := s.CopyDisk(s.A)
		s.Must(err)
		s.WriteTo("v", map[int64]byte{0: '3'})
		s.Restart(s.Deputy())
		s.Await("the dismissal", func() bool { return s.Unit().Deputy == "" })
		s.Must(s.Stop(s.A, true))
		s.Must(putBack())
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(verdictTime)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

func expectRemovalRefused(s *sim.Story, keeper string) {
	s.Helper()
	if _, err := s.Admin().ForceRemove(s.Context(), keeper); err == nil || !strings.Contains(err.Error(), "was the deputy of 1 unit") {
		s.Fatalf("the removal of %s gave: %v", keeper, err)
	}
}

// The keeper is needed while the unit has one copy, and then while neither copy can read a block that it has logged.
func TestAClosedLogsKeeperIsNotRemovedUntilTwoCopiesHaveItsWrites(t *testing.T) {
	tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		expectRemovalRefused(s, deputy)
		rotOnA(s, '2')
		s.Must(s.Start(s.B))
		s.AwaitMissing(4096)
		s.Await("the rejoin", func() bool { return s.Unit().Current == 2 })
		expectRemovalRefused(s, deputy)
		s.Isolate(false, deputy)
		s.Await("the removal", func() bool {
			_, err := s.Admin().Remove(s.Context(), deputy)
			return err == nil
		})
		s.Expect(c, '2')
	})
}

func TestALogThatWasClosedBeforeAnUpgradeIsListedAfterIt(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sim.OneUnit, func(s *sim.Story) {
		s.Roll()
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		deputy := s.Deputy()
		s.Restart(deputy)
		s.Await("the dismissal", func() bool { return s.Unit().Deputy == "" })
		_, err := s.Admin().FinishUpgrade(s.Context())
		s.Must(err)
		time.Sleep(verdictTime)
		if former := s.Record().FormerDeputy; former == nil {
			s.Error("the stale copy would not take the log before its refill")
		}
		s.Must(s.Stop(deputy, true))
		expectRemovalRefused(s, deputy)
	})
}

// manyUnits are not striped, so that an offset tells its unit.
var manyUnits = admin.NewVolume{Size: 48 * 4 * sim.MiB, UnitSize: 4 * sim.MiB, Striping: admin.Striping{Stripe: -1}}

func unitsOfV(s *sim.Story) []admin.Unit {
	units, err := s.Admin().Placement(s.Context(), "v")
	s.Must(err)
	return units
}

// fillLog writes to a unit until its deputy has no more room, and returns how much that took. It leaves the unit's first block alone.
func fillLog(s *sim.Story, c *nbdclient.Client, unit int) (written int64) {
	for ; unitsOfV(s)[unit].Deputy != ""; written += sim.MiB / 4 {
		s.Must(c.Write(make([]byte, sim.MiB/4), int64(unit)*manyUnits.UnitSize+sim.MiB))
	}
	return written
}

// Of three servers, s2 is the deputy of every unit that the other two share.
func TestAFullDeputyKeepsItsClosedLogs(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], manyUnits, func(s *sim.Story) {
		s.Set("deputy-log", "4MiB")
		c := s.Connect("w1", "g1")
		s.Must(s.Stop("s3", true))
		var logged []int
		for i, u := range unitsOfV(s) {
			if !slices.Contains(u.Copies, "s2") && len(logged) < 3 {
				logged = append(logged, i)
				s.Must(c.Write(sim.BlockOf(byte('A'+i)), int64(i)*manyUnits.UnitSize))
			}
		}
		for n, i := range logged {
			if written := fillLog(s, c, i); n < 2 && written < 3*sim.MiB {
				s.Errorf("beside %d closed logs, a live one took only %d bytes", n, written)
			}
			time.Sleep(5 * time.Second)
		}
		time.Sleep(time.Minute) // so that the store's journal no longer has the writes
		for _, i := range logged {
			s.Rot("s1", sim.BlockOf(byte('A'+i)))
			s.Disk("s1").DropCache()
			s.ExpectAt(c, map[int64]byte{int64(i) * manyUnits.UnitSize: byte('A' + i)})
		}
	})
}

func TestAServerWhoseClosedLogsFillItsRoomIsNotChosenAsADeputy(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0], manyUnits, func(s *sim.Story) {
		s.Set("deputy-log", "4MiB")
		s.Set("rebuild-after", "1h")
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, true))
		s.Write(c, '1')
		keeper := s.Deputy()
		fillLog(s, c, 0)
		s.Set("deputy-log", "1MiB")
		for _, neighbour := range s.SameRack(keeper) { // or else chance could choose those
			_, err := s.Admin().Maintenance(s.Context(), neighbour, neighbour != keeper)
			s.Must(err)
		}
		time.Sleep(time.Minute)
		before := unitsOfV(s)
		s.Must(s.Stop(s.Besides("s", slices.Concat(s.SameRack(keeper), s.SameRack(s.A), []string{keeper, s.A, s.B})...)[0], true))
		time.Sleep(time.Minute)
		dropped := 0
		for i, u := range unitsOfV(s) {
			if u.Current == 1 && before[i].Current == 2 {
				if dropped++; u.Deputy == "" || u.Deputy == keeper { // a full one is dismissed at once
					s.Errorf("unit %d has the deputy %q", i, u.Deputy)
				}
			}
		}
		if dropped == 0 {
			s.Error("no copy was dropped")
		}
	})
}
