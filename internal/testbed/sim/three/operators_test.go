package three

import (
	"context"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// awaitCopies waits until the unit has so many copies, all current, and none on the servers that should be left.
func awaitCopies(s *sim.Story, copies int, left ...string) {
	s.Helper()
	s.Await("the copies", func() bool {
		u := s.Unit()
		stays := slices.ContainsFunc(left, func(name string) bool { return slices.Contains(u.Copies, name) })
		return len(u.Copies) == copies && u.Current == copies && u.MovingTo == "" && !stays
	})
}

func expectCounts(s *sim.Story, oneCopy, twoOfThree int) {
	s.Helper()
	counts := s.Status().Units
	if counts.OnOneCopy() != oneCopy || counts.TwoOfThree != twoOfThree || s.Unit().Degraded != (oneCopy+twoOfThree > 0) {
		s.Fatalf("status counts %+v, and the unit is %+v", counts, s.Unit())
	}
}

func TestTheNumberOfCopiesChangesEitherWayWhileClientsWrite(t *testing.T) {
	sim.TellOn(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{sim.MiB: 'x'})
		w := startWriters(s)
		for range 2 {
			s.Must(s.SetCopies(s.Context(), "v", 3))
			awaitCopies(s, 3)
			three := s.Unit().Copies
			s.Must(s.SetCopies(s.Context(), "v", 2))
			awaitCopies(s, 2)
			left := slices.DeleteFunc(three, func(name string) bool { return slices.Contains(s.Unit().Copies, name) })[0]
			s.Await("the deletion", func() bool { return !s.HasData(left) })
		}
		s.Must(s.SetCopies(s.Context(), "v", 3))
		awaitCopies(s, 3)
		w.end(100 * time.Millisecond)
		expectNeverAlone(s)
		s.Whole()

		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.Sleep(5 * time.Second)
		w.expectAcked()
		s.ExpectAt(w.c, map[int64]byte{sim.MiB: 'x'})
	})
}

func TestEachOfThreeCopiesDrainsWhileClientsWrite(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		w := startWriters(s)
		for _, name := range s.Unit().Copies {
			_, err := s.Admin().Drain(s.Context(), name, true)
			s.Must(err)
			awaitCopies(s, 3, name)
		}
		w.end(100 * time.Millisecond)
		w.expectAcked()
		expectNeverAlone(s)
		s.Whole()
	})
}

func TestTwoLostDisksAreRebuiltAndCounted(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		w := startWriters(s)
		expectCounts(s, 0, 0)
		s.Must(s.Kill(s.A))
		time.Sleep(5 * time.Second)
		expectCounts(s, 0, 1)
		s.Must(s.Kill(s.B))
		time.Sleep(5 * time.Second)
		expectCounts(s, 1, 0)
		for _, name := range []string{s.A, s.B} {
			_, err := s.Admin().DiskLost(s.Context(), name, nil) // no risk needs confirming
			s.Must(err)
		}
		awaitCopies(s, 3, s.A, s.B)
		w.end(time.Second)
		w.expectAcked()
		expectCounts(s, 0, 0)
	})
}

func TestTwoOldOrEmptyDisksAreRefilledFromTheThird(t *testing.T) {
	for name, wipe := range map[string]bool{"old": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
				s.WriteTo("v", map[int64]byte{0: '1'})
				rewind := s.CopyDisks(s.A, s.B)
				s.WriteTo("v", map[int64]byte{0: '2'})
				if wipe {
					s.ChangeDisk(s.A, nil)
					s.ChangeDisk(s.B, nil)
				} else {
					rewind()
				}
				s.ExpectIn("v", map[int64]byte{0: '2'})
				s.Whole()
			})
		})
	}
}

// leaveThreeAges stops each server after a write of its own, and returns them from the oldest to the only current one.
func leaveThreeAges(s *sim.Story) []string {
	copies := s.Unit().Copies
	for i, name := range copies {
		s.WriteTo("v", map[int64]byte{0: '1' + byte(i)})
		s.Must(s.Kill(name))
	}
	time.Sleep(10 * time.Second)
	return copies
}

func TestTheNewestStaleCopyAtHandIsOfferedAndTheOthersAreKept(t *testing.T) {
	for name, back := range map[string]int{"both are back": 2, "only the older is back": 1} {
		t.Run(name, func(t *testing.T) {
			sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
				s.FailDeputies()
				copies := leaveThreeAges(s)
				for _, name := range copies[:back] {
					s.Must(s.Start(name))
				}
				time.Sleep(15 * time.Second)
				offered := copies[back-1]
				if waits := s.Status().Waits; len(waits) != 1 || waits[0].Command != "causeway node accept-loss "+offered {
					s.Fatalf("the waits are %+v, and should offer %s", waits, offered)
				}
				risks, err := s.Admin().Stuck(s.Context(), offered)
				s.ExpectRisk(risks, err, "Every write since "+offered+" fell behind is lost")
				s.AcceptLoss(offered)
				s.ReadmitW1()
				s.ExpectIn("v", map[int64]byte{0: '0' + byte(back)})
				awaitCopies(s, 3, copies[2])
				s.Must(s.Start(copies[2]))
				time.Sleep(15 * time.Second)
				s.ExpectQuarantinedOn(copies[2], '3')
			})
		})
	}
}

func TestAReleaseWaitsForTheThirdCopysFence(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		third, volume := s.Unit().Copies[2], s.Volume().ID
		s.Must(s.Pause(third, true))
		for _, p := range s.RunningManagers() {
			ctx, cancel := context.WithTimeout(s.Context(), 60*time.Millisecond)
			behind := p.Manager.AwaitFence(ctx, volume, 0)
			cancel()
			if !slices.Equal(behind, []string{third}) {
				s.Errorf("%v are awaited, and not %s alone", behind, third)
			}
		}
		s.Must(s.Pause(third, false))
	})
}

func TestARestoreKeepsThreeCopies(t *testing.T) {
	for name, early := range map[string]bool{"the backup has the volume": false, "only the disks do": true} {
		t.Run(name, func(t *testing.T) {
			sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
				backup := s.BackUpManagers()
				if early {
					s.DeleteVolume("v", true)
					s.Create(admin.NewVolume{Name: "v", Size: 4 * sim.MiB, Copies: 3})
				}
				s.WriteTo("v", map[int64]byte{0: '1'})
				before := s.Unit().Copies
				s.CrashAndRestore(backup)
				s.ExpectIn("v", map[int64]byte{0: '1'})
				awaitCopies(s, 3)
				u := s.Unit()
				slices.Sort(before)
				if !slices.Equal(slices.Sorted(slices.Values(u.Copies)), before) || len(u.Aside) > 0 {
					s.Errorf("the unit is %+v, and was on %v", u, before)
				}
				s.Whole()
			})
		})
	}
}

// The copy that is gone may have dropped both others, and written alone.
func TestARestoreWithoutOneOfThreeWaitsForAnOperator(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.CrashAndRestore(backup, s.A)
		u := s.Unit()
		if !u.Lost {
			s.Fatalf("the unit is %+v", u)
		}
		s.AcceptLoss(u.Copies[1])
		s.ReadmitW1()
		s.ExpectIn("v", map[int64]byte{0: '1'})
		awaitCopies(s, 3, s.A)
	})
}

func TestARestoreWithoutABystanderServes(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.CrashAndRestore(backup, s.Besides("s", s.Unit().Copies...)[0])
		s.ExpectIn("v", map[int64]byte{0: '1'})
		awaitCopies(s, 3)
	})
}
