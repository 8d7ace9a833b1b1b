package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestRecoverDoubtsADiskThatMissedAStart(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		writeEachUnit(s, '1')
		revert, err := s.CopyDisk(s.B)
		s.Must(err)
		s.Restart(s.B)
		s.Whole()
		writeEachUnit(s, '2')
		cutPower(s, func() { s.Must(revert()) }, s.A)
		expectDoubt(s, awaitAbsentees(s, s.A), s.B+" came back on an old or empty disk")
	})
}

func TestRecoverHasNoDoubtOfADiskThatWasReplacedEarlier(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		writeEachUnit(s, '1')
		s.ChangeDisk(s.B, nil)
		s.Whole()
		cutPower(s, func() {}, s.A)
		goOnWithout(s, s.A)
	})
}

// recoverWithoutACutPair cuts the power of all but A and B, which lose only their network, and heals that after `recover`.
func recoverWithoutACutPair(s *sim.Story) (written map[int64]byte) {
	written = writeEachUnit(s, '1')
	rest := slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == s.A || name == s.B })
	for _, name := range rest {
		s.Must(s.Stop(name, true))
	}
	s.Isolate(true, s.A, s.B)
	for _, name := range rest {
		s.Must(s.Start(name))
	}
	time.Sleep(10 * time.Second)
	goOnWithout(s, slices.Sorted(slices.Values([]string{s.A, s.B}))...)
	s.Isolate(false, s.A, s.B)
	time.Sleep(time.Minute)
	return written
}

func TestServersThatWereOnlyCutOffServeAgainAfterRecover(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		written := recoverWithoutACutPair(s)
		if status := s.Status(); status.Units.Degraded+status.Units.Unavailable > 0 {
			s.Fatalf("the units are %+v, and the waits %+v", status.Units, status.Waits)
		}
		s.ExpectIn("v", written)
	})
}

func TestAnOnlyCopyThatWasOnlyCutOffServesAgainAfterRecover(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		s.FailDeputies()
		s.Must(s.Stop(s.B, true))
		written := writeEachUnit(s, '1')
		s.Isolate(true, s.A)
		rest := slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == s.A })
		for _, name := range rest {
			s.Must(s.Stop(name, true))
		}
		for _, name := range rest {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		goOnWithout(s, s.A)
		s.Isolate(false, s.A)
		time.Sleep(time.Minute)
		if waits := s.Status().Waits; len(waits) > 0 || s.StateOf(s.A) != "up" {
			s.Fatalf("%s is %s, and the waits are %+v", s.A, s.StateOf(s.A), waits)
		}
		s.ExpectIn("v", written)
	})
}

// expectRestartAdvised checks that no loss is offered, and then follows the advice.
func expectRestartAdvised(s *sim.Story, server string) {
	s.Helper()
	time.Sleep(20 * time.Second)
	if waits := s.Status().Waits; len(waits) != 1 || waits[0].Command != "" || !strings.Contains(waits[0].Reason, "restart "+server) {
		s.Fatalf("the waits are %+v", waits)
	}
	s.Restart(server)
	time.Sleep(20 * time.Second)
}

func TestAStaleCopyThatWakesAfterItsDiskWasDeclaredLostIsNotPassedOver(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Pause(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.GiveUpDisk(s.B)
		time.Sleep(time.Second)
		s.ChangeDisk(s.A, nil)
		s.Must(s.Pause(s.B, false))
		expectRestartAdvised(s, s.B)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestAnOnlyCopyThatWakesAfterItsDiskWasDeclaredLostIsNotPassedOver(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.Must(s.Pause(s.A, true))
		time.Sleep(10 * time.Second)
		s.GiveUpDisk(s.A)
		s.Must(s.Start(s.B))
		s.Must(s.Pause(s.A, false))
		expectRestartAdvised(s, s.A)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestStatusAsksForTheirRestartInAnUpgrade(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sixteenUnits, func(s *sim.Story) {
		if recoverWithoutACutPair(s); !s.Noted("restart it") {
			s.Errorf("the notes are %q", s.Status().Notes)
		}
	})
}

// cutPowerAmidAWrite leaves a write that A has passed on, and has neither stored nor answered.
func cutPowerAmidAWrite(s *sim.Story, c *nbdclient.Client, absent string) {
	loseUnsynced, err := s.CopyDisk(s.A) // a power cut may keep what was not synced
	s.Must(err)
	s.EachManager(s.Kill)
	s.Must(s.BreakDisk(s.A, chaos.HangDisk, true))
	s.BeginWrite(c, 2*sim.MiB, 4096, 'x')
	time.Sleep(time.Second)
	cutPower(s, func() {
		s.Must(s.BreakDisk(s.A, chaos.HangDisk, false))
		s.Must(loseUnsynced())
	}, absent)
}

// The power fails with a write on B alone, which no client was told of. B returns after `recover`.
func TestAdviceAfterAPlainPowerCutBlamesNoDisk(t *testing.T) {
	tellAtBothLevels(t, sim.Shapes[0], func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		cutPowerAmidAWrite(s, c, s.B)
		goOnWithout(s, s.B)
		s.Await("the rebuild", func() bool { return s.Unit().Current == 2 })
		s.Must(s.Start(s.B))
		time.Sleep(20 * time.Second)
		s.ExpectStoppedFor(s.B)

		aside, err := s.Admin().Aside(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.B, aside)
		s.ExpectRefusal(err, "run `causeway node accept-loss "+s.A+"` first")
		risks, err := s.Admin().Stuck(s.Context(), s.A)
		s.ExpectRisk(risks, err, "No acknowledged write is lost unless a disk was reverted")

		s.AcceptLoss(s.A)
		s.ExpectIn("v", map[int64]byte{0: '1'})
		aside, err = s.Admin().Aside(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.B, aside)
		s.Must(err)
	})
}

func TestASecondaryThatReturnsAfterRecoverStopsNoUnit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		cutPowerAmidAWrite(s, c, s.B)
		goOnWithout(s, s.B)
		s.Await("the rebuild", func() bool { return s.Unit().Current == 2 })
		s.Must(s.Start(s.B))
		time.Sleep(20 * time.Second)
		known.Bug(t, known.Always, s.Status().Units.Unavailable > 0, "the unit stopped for a write that was never acknowledged")
	})
}

// The same write is only in the log of a deputy, which returns after `recover`.
func TestADeputyThatReturnsAfterAPlainPowerCutBlamesNoDisk(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]bool{"idle since": false, "written since": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 16 * sim.MiB, UnitSize: 16 * sim.MiB, Shared: true}, func(s *sim.Story) {
				deputy, c := logAWrite(s), s.Connect("w1", "g1")
				s.Write(c, '2')
				time.Sleep(3 * time.Second)
				cutPowerAmidAWrite(s, c, deputy)
				goOnWithout(s, deputy)
				s.Await("two copies", func() bool { return s.Unit().Current == 2 })
				if writes {
					s.WriteTo("v", map[int64]byte{3 * sim.MiB: '3'})
				}
				s.Must(s.Start(deputy))
				time.Sleep(20 * time.Second)
				expectOnlyWait(s, "causeway node accept-loss "+s.A, deputy)
				risks, err := s.Admin().Stuck(s.Context(), s.A)
				s.ExpectRisk(risks, err, "No acknowledged write is lost unless a disk was reverted")
				s.AcceptLoss(s.A)
				s.ExpectIn("v", logged)
			})
		})
	}
}
