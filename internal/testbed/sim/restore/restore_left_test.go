package restore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func statusSays(s *sim.Story, text string) bool {
	return strings.Contains(fmt.Sprint(s.Status()), text)
}

// A server reports from an old disk, and is stopped to be given its right one.
func TestARestoreDoesNotGoByADiskThatHasLeft(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"stopped", "crashed", "cut off"} {
		t.Run(how, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.WriteTo("v", map[int64]byte{0: '1'})
				restore, old := s.BackUp(), s.Disk(s.A).Crash()
				s.WriteAloneOnA()
				s.Must(s.Kill(s.A))
				right := s.Disk(s.A)
				s.SetDisk(s.A, old)
				restore(true)
				if how == "cut off" {
					s.Isolate(true, s.A)
				} else {
					s.Must(s.Stop(s.A, how == "crashed"))
				}
				_, err := s.Admin().FinishRestore(s.Context(), nil)
				if err == nil || !strings.Contains(err.Error(), "the disks of "+s.A) || !statusSays(s, "Restart "+s.A) {
					s.Fatalf("the restore ends with %v, and status says %q", err, fmt.Sprint(s.Status()))
				}
				s.Isolate(false, s.A)
				s.ChangeDisk(s.A, right)
				s.FinishRestore()
				s.ExpectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

// The catalogs lag by 0.2 s or more. All but the target lose power at some moment of a move, and the target is then given up.
func TestARestoreServesNoOldDataHoweverLateAMoveCame(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after <= 400*time.Millisecond; after += 50 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(30 * time.Second)
				backup := s.BackUpManagers()
				_, err := s.Admin().Drain(s.Context(), s.B, true)
				s.Must(err)
				for slices.Contains(s.Unit().Copies, s.B) {
					time.Sleep(time.Millisecond)
				}
				target := slices.DeleteFunc(s.Unit().Copies, func(name string) bool { return name == s.A })[0]
				time.Sleep(after)
				for _, name := range s.Besides("s", target) {
					s.Must(s.Stop(name, true))
				}
				s.Write(c, '2')
				s.CrashAndRestore(backup, target)
				s.ExpectUnavailable(s.Connect("w1", "g1"))
			})
		})
	}
}

// The restore has a's old disk, which is ahead of b's. Its right one comes back before b has been refilled.
func TestTheRightDiskIsOfferedOverAStaleCopy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		s.WriteAloneOnA()
		old := s.Disk(s.A).Crash()
		s.WriteTo("v", map[int64]byte{0: '3'})
		s.Must(s.Kill(s.A))
		right := s.Disk(s.A)
		s.SetDisk(s.A, old)
		restore(true)
		_, err := s.Admin().FinishRestore(s.Context(), nil)
		s.Must(err)
		s.Must(s.Kill(s.B))
		time.Sleep(5 * time.Second)
		s.ChangeDisk(s.A, right)
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		if !statusSays(s, "accept-loss "+s.A) {
			s.Fatalf("the waits are %+v", s.Status().Waits)
		}
		s.AcceptLoss(s.A)
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

// The old disk's copy is moving when the power fails, so the first restore cannot vouch for it.
func TestAUnitThatARestoreLeftWaitingNamesADeclaredDiskThatTurnsUp(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		backup := s.BackUpManagers()
		s.GoOnWithAnOldDisk(s.B, s.A)
		time.Sleep(10 * time.Second)
		s.CrashAndRestore(backup, s.A, slices.DeleteFunc(s.Unit().Copies, func(name string) bool { return name == s.B })[0])
		if !s.Unit().Lost {
			s.Fatal("the unit does not wait, so this test shows nothing")
		}
		s.CrashAndRestore(backup)
		s.ExpectStoppedFor(s.A)
		s.Release(true)
		s.Must(s.UseAside(s.A))
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}
