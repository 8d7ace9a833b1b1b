package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

const (
	idleUnits = 1200
	// verdictTime lets the managers call a server down. lastingAbsence lets all its idle units go on without it.
	verdictTime, lastingAbsence = 5 * time.Second, 62 * time.Second
)

// withIdleUnits tells a story on two servers, which share too many units to fail them all over at once.
func withIdleUnits(t *testing.T, story func(*sim.Story)) {
	shape := sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}
	sim.TellOn(t, shape, admin.NewVolume{Size: idleUnits * sim.MiB, UnitSize: sim.MiB}, story)
}

func unitCounts(s *sim.Story) admin.UnitCounts {
	s.Helper()
	status, err := s.Admin().Status(s.Context())
	s.Must(err)
	return status.Units
}

// loseServer first lets the volume's last change grow old, since that wakes its units.
func loseServer(s *sim.Story, name string) {
	time.Sleep(3 * verdictTime)
	s.Must(s.Stop(name, true))
	time.Sleep(verdictTime)
}

func TestIdleUnitsKeepBothCopiesThroughABriefAbsence(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		s.Within(100*time.Millisecond, "a write to a unit that was idle", func() { s.Write(c, '2') })
		s.AwaitWithin(100*time.Millisecond, "the log to hear of that", func() bool { return s.Unit().Degraded })

		if u := unitCounts(s); u.Degraded != 1 || u.OnOneCopy() != idleUnits || u.Unavailable != 0 {
			s.Errorf("the cluster's units are %+v", u)
		}
		if u := s.Volume().Units; u.OnOneCopy() != idleUnits {
			s.Errorf("the volume's units are %+v", u)
		}
		if status, _ := s.Admin().Status(s.Context()); !strings.Contains(status.Serving.Headline, "only one copy of 1200 units") {
			s.Errorf("status says %q", status.Serving.Headline)
		}

		s.Must(s.Start(s.A))
		s.Whole()
		approvals := s.Decided("degrade")
		time.Sleep(lastingAbsence)
		if u := unitCounts(s); u.OnOneCopy() != 0 || s.Decided("degrade") != approvals {
			s.Errorf("after the return the units are %+v, with %d more approvals", u, s.Decided("degrade")-approvals)
		}
		s.Expect(c, '2')
	})
}

// Its record's change describes the volume to the servers again, as a command's does.
func TestOneUnitsFailoverWakesNoOtherOfItsVolume(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		s.Write(c, '2')
		time.Sleep(verdictTime)
		if u := unitCounts(s); u.Degraded != 1 {
			s.Errorf("%d units have failed over", u.Degraded)
		}
	})
}

func TestUnitsInUseFailOverBeforeTheirNextRequest(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		const inUse = 20
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * verdictTime)
		for i := range int64(inUse) {
			s.Must(c.Write(make([]byte, 4096), i*sim.MiB))
		}
		s.Must(s.Stop(s.A, true))
		time.Sleep(verdictTime)
		if u := unitCounts(s); u.Degraded != inUse {
			s.Errorf("%d units have failed over, and %d were in use", u.Degraded, inUse)
		}
	})
}

// A survivor that restarts serves only the units that have gone on without the absent server.
func TestIdleUnitsAreServedAfterTheirSurvivorRestarts(t *testing.T) {
	for name, stop := range map[string]func(*sim.Story){
		"cleanly": func(s *sim.Story) { s.Must(s.StopCleanly(s.B)) },
		"by a crash, once the absence has lasted": func(s *sim.Story) {
			time.Sleep(lastingAbsence)
			s.Must(s.Stop(s.B, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withIdleUnits(t, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				loseServer(s, s.A)
				stop(s)
				s.Must(s.Start(s.B))
				time.Sleep(2 * verdictTime)
				if u := unitCounts(s); u.Degraded != idleUnits || u.Unavailable != 0 {
					s.Errorf("the units are %+v", u)
				}
				s.Expect(c, '1')
			})
		})
	}
}

func TestNoCommandWaitsForIdleUnitsToGiveUpAnAbsentServer(t *testing.T) {
	for name, command := range map[string]func(*sim.Story) error{
		"release": func(s *sim.Story) error {
			_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{})
			return err
		},
		"snapshot": func(s *sim.Story) error {
			_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "a"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			withIdleUnits(t, func(s *sim.Story) {
				s.Write(s.Connect("w1", "g1"), '1')
				loseServer(s, s.A)
				s.Within(2*time.Second, name, func() { s.Must(command(s)) })
			})
		})
	}
}

func TestARollbackDoesNotFailForIdleUnitsOfAnAbsentServer(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "a"})
		s.Must(err)
		s.WriteTo("v", map[int64]byte{0: '2'})
		loseServer(s, s.A)
		_, err = s.Admin().RollBackVolume(s.Context(), admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "v", Name: "a"}})
		s.Must(err)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}

func TestASnapshotIsListedWholeWhileIdleUnitsKeepADeadPrimary(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "a"})
		s.Must(err)
		s.WriteTo("v", map[int64]byte{0: '2'})
		loseServer(s, s.A)
		list, err := s.Admin().Snapshots(s.Context(), "v")
		s.Must(err)
		if p := list[0]; p.SilentUnits != 0 || p.LostUnits != 0 || p.Held != 4096 || unitCounts(s).Degraded != 0 {
			s.Errorf("the snapshot is %+v, and the units are %+v", p, unitCounts(s))
		}
	})
}

func TestIdleUnitsAreServedWithoutManagersOnceTheAbsenceHasLasted(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		time.Sleep(lastingAbsence)
		for _, manager := range s.Named("m") {
			s.Must(s.Stop(manager, true))
		}
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

func TestIdleUnitsAreServedWithoutManagersSoonAfterAServerIsLost(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		for _, manager := range s.Named("m") {
			s.Must(s.Stop(manager, true))
		}
		s.Write(c, '2')
		s.Expect(c, '2')
		s.Restart(append(s.Named("m"), s.A)...) // managers that have all restarted must hear the server too
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

// The log defers no drop at that level.
func TestAtLevel8IdleUnitsAreServedWithoutManagersSoonAfterAServerIsLost(t *testing.T) {
	shape := sim.TwoServers.AtLevel(8)
	shape.AsIfLarge = true
	sim.TellOn(t, shape, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		loseServer(s, s.A)
		s.EachManager(s.Kill)
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('2'), 0)), "a write to an idle unit got EIO")
	})
}
