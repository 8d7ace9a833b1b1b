package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// revertUnnoticed has '1' served again, with no restore. It returns the right disks, which have '2'.
func revertUnnoticed(s *sim.Story) (right map[string]*disk.Mem) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	old := map[string]*disk.Mem{s.A: s.Disk(s.A).Crash(), s.B: s.Disk(s.B).Crash()}
	right = map[string]*disk.Mem{}
	witnesses := slices.Concat([]string{s.A, s.B}, s.Named("g"))
	s.WithoutManagers(func() {
		s.Write(c, '2')
		for _, name := range witnesses {
			s.Must(s.Stop(name, true))
		}
		for name, snapshot := range old {
			right[name] = s.Disk(name)
			s.SetDisk(name, snapshot)
		}
		for _, name := range witnesses {
			s.Must(s.Start(name))
		}
	})
	time.Sleep(10 * time.Second)
	s.ExpectIn("v", map[int64]byte{0: '1'}) // nothing that runs knows better
	s.Release(true)
	return right
}

// joinUnfilled starts a server on a disk, and stops it before anybody has tried to refill that.
func joinUnfilled(s *sim.Story, server, partner string, next *disk.Mem) {
	s.Must(s.Kill(server))
	s.Await("the partner to go on alone", func() bool { return s.Unit().Degraded })
	s.Must(s.Stop(partner, false))
	s.ChangeDisk(server, next)
	s.Must(s.Kill(server))
	s.Must(s.Start(partner))
}

func TestARightDiskThatReturnsAfterEveryCopyWasPutBackStopsItsUnit(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(s *sim.Story, server, partner string, right *disk.Mem){
		"at once": func(s *sim.Story, server, _ string, right *disk.Mem) { s.ChangeDisk(server, right) },
		"after more writes": func(s *sim.Story, server, _ string, right *disk.Mem) {
			s.WriteTo("v", map[int64]byte{sim.MiB: '3', 2 * sim.MiB: '3', 3 * sim.MiB: '3'})
			s.ChangeDisk(server, right)
		},
		"after an empty disk": func(s *sim.Story, server, _ string, right *disk.Mem) {
			s.ChangeDisk(server, nil)
			s.ChangeDisk(server, right)
		},
		"after the unit has left": func(s *sim.Story, server, _ string, right *disk.Mem) {
			s.DrainAway(server)
			s.ChangeDisk(server, right)
		},
		"and starts again before its refill": func(s *sim.Story, server, partner string, right *disk.Mem) {
			joinUnfilled(s, server, partner, right)
			s.Must(s.Start(server))
		},
		"and is away while the unit leaves": func(s *sim.Story, server, partner string, right *disk.Mem) {
			joinUnfilled(s, server, partner, right)
			s.RebuildsSoon()
			s.AwaitRebuild(server)
			s.Must(s.Start(server))
		},
	} {
		for _, role := range []string{"primary", "secondary"} {
			t.Run(role+" "+name, func(t *testing.T) {
				sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
					server, partner := s.A, s.B
					if role == "secondary" {
						server, partner = partner, server
					}
					comeBack(s, server, partner, revertUnnoticed(s)[server])
					time.Sleep(15 * time.Second)
					s.ExpectStoppedFor(server)
					time.Sleep(time.Second)
					s.ExpectQuarantinedOn(server, '2')
				})
			})
		}
	}
}

func TestARightDiskIsRefilledOnceAnOperatorHasGivenItUp(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ChangeDisk(s.A, revertUnnoticed(s)[s.A])
		s.ExpectStoppedFor(s.A)
		s.AcceptLoss(s.B)
		copies, err := s.Admin().Aside(s.Context(), s.A)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.A, copies)
		s.Must(err)
		s.Whole()
		time.Sleep(time.Minute)
		s.ExpectIn("v", map[int64]byte{0: '1'})
		if s.Noted("use-aside") {
			s.Errorf("status says %q", s.Status().Notes)
		}
	})
}

// Its partner was running throughout, so the write that only the snapshot has was never acknowledged.
func TestASnapshotWithAnUnansweredWriteStopsNothing(t *testing.T) {
	t.Parallel()
	for _, left := range []bool{false, true} {
		t.Run(map[bool]string{false: "it is refilled", true: "the unit has left"}[left], func(t *testing.T) {
			tellOfAnUnsentWrite(t, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.Isolate(true, s.A, "g1")
				s.BeginWrite(c, 0, 4096, 'x')
				time.Sleep(sim.WithoutRounds + 20*time.Millisecond)
				s.Must(s.Stop(s.A, true))
				s.Must(s.Stop("g1", true))
				snapshot := s.Disk(s.A).Crash()
				s.Isolate(false, s.A, "g1")
				s.Must(s.Start("g1"))
				time.Sleep(5 * time.Second)
				s.ExpectIn("v", map[int64]byte{0: '1'})
				s.Must(s.Start(s.A))
				s.Whole()
				if left {
					s.DrainAway(s.A)
				}
				s.ChangeDisk(s.A, snapshot)
				s.Whole()
				s.ExpectIn("v", map[int64]byte{0: '1'})
			})
		})
	}
}

// Its partners have restarted since the last write, so the unit's terms cannot tell this write from one that was acknowledged
// and then reverted. The primary of two copies has not stored it, since its partner never got it.
func TestASnapshotWithAnUnansweredWriteStopsNothingThoughItsPartnerRestarted(t *testing.T) {
	tellOfAnUnsentWrite(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		restartSecondaries(s)
		s.Isolate(true, s.A, "g1")
		s.BeginWrite(c, 0, 4096, 'x')
		time.Sleep(sim.WithoutRounds + 20*time.Millisecond)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop("g1", true))
		snapshot := s.Disk(s.A).Crash()
		s.Isolate(false, s.A, "g1")
		s.Must(s.Start("g1"))
		time.Sleep(5 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: '1'})
		s.Write(s.Connect("w1", "g1"), '2')
		s.Must(s.Start(s.A))
		s.Whole()

		s.ChangeDisk(s.A, snapshot)
		time.Sleep(30 * time.Second)
		const stopped = "the unit stopped for a write that was never acknowledged"
		if isStopped := s.Status().Units.Unavailable > 0; len(s.Unit().Copies) == 3 {
			known.Bug(s.T, known.Always, isStopped, stopped)
		} else if isStopped {
			s.Error(stopped)
		}
	})
}

// tellOfAnUnsentWrite plays a story with two copies and with three. Only a primary of three stores a write that no other copy has.
func tellOfAnUnsentWrite(t *testing.T, script func(s *sim.Story)) {
	t.Parallel()
	for copies := 2; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			volume := sim.OneUnit
			volume.Copies = copies
			sim.Tell(t, volume, script)
		})
	}
}

func restartSecondaries(s *sim.Story) {
	for _, name := range s.Unit().Copies[1:] {
		s.Must(s.Stop(name, true))
		s.Must(s.Start(name))
		time.Sleep(time.Second)
		s.Whole()
	}
}
