package restore

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// The servers have just saved the volume's new owner, so their catalogs are resting when it is destroyed.
func TestAVolumeDestroyedJustBeforeACrashDoesNotReturnAsZeros(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, sim.OneUnit, func(s *sim.Story) {
		backup, err := s.Admin().Backup(s.Context())
		s.Must(err)
		time.Sleep(time.Second)
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(120 * time.Millisecond)
		v, err := s.Admin().Volume(s.Context(), "v")
		s.Must(err)
		_, err = s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true, Now: true})
		s.Must(err)
		time.Sleep(50 * time.Millisecond)
		for _, name := range s.Names {
			s.Must(s.Kill(name))
		}
		s.EachManager(s.Wipe)
		s.Must(manager.Restore(s.Disk("m1"), s.Managers, backup.Data))
		for _, name := range s.Names {
			s.Must(s.Start(name))
		}
		time.Sleep(15 * time.Second)
		s.FinishRestore()
		back := false
		s.View(func(state *placement.State) { back = state.VolumeNamed("v") != nil })
		got := make([]byte, 4096)
		if back && s.Connect("w1", "g1").Read(got, 0) == nil && got[0] != '1' {
			s.Errorf("the volume is back, and reads %q", got[0])
		}
	})
}

// A restore gives up the server that wrote alone. Its partners, of two racks, each have whole stale copies of some units.
func TestTheAdvisedAcceptancesTakeNoEmptyCopy(t *testing.T) {
	const units = 24
	sim.Tell(t, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB, Shared: true}, func(s *sim.Story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		older, newer, partners := map[int64]byte{}, map[int64]byte{}, map[string]bool{}
		for i, u := range placed {
			if u.Copies[0] == s.A || u.Copies[1] == s.A {
				older[int64(i)*sim.MiB], newer[int64(i)*sim.MiB] = '1', '2'
				partners[u.Copies[0]], partners[u.Copies[1]] = true, true
			}
		}
		delete(partners, s.A)
		s.WriteTo("v", older)
		for _, name := range s.Names {
			if partners[name] {
				s.Must(s.Stop(name, true))
				time.Sleep(time.Second)
			}
		}
		s.WriteTo("v", newer)
		s.BackUp()(true, s.A)
		s.FinishRestore(s.A)
		for _, w := range s.Status().Waits {
			s.AcceptLoss(strings.TrimPrefix(w.Command, "causeway node accept-loss "))
		}
		s.ExpectIn("v", older)
	})
}

// The restore sees only an old disk of the server that wrote alone. Its right disk turns up afterwards.
func TestStatusOffersTheNewestCopyOnceItsDiskTurnsUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, Shared: true}, func(s *sim.Story) {
		restore := s.BackUp()
		s.Must(s.Stop(s.A, true))
		putOldBack, err := s.CopyDisk(s.A)
		s.Must(err)
		s.Must(s.Start(s.A))
		s.Whole()
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.Must(s.Stop(s.A, true))
		putRightBack, err := s.CopyDisk(s.A)
		s.Must(err)
		s.Must(putOldBack())
		restore(true)
		s.FinishRestore()
		s.Must(s.Stop(s.A, true))
		s.Must(putRightBack())
		s.Must(s.Start(s.A))
		time.Sleep(15 * time.Second)
		for _, w := range s.Status().Waits {
			s.AcceptLoss(strings.TrimPrefix(w.Command, "causeway node accept-loss "))
		}
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestAVolumeDestroyedWhileAllItsServersWereDownIsNotServedAgain(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		restore := s.BackUp()
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.Sleep(10 * time.Second)
		s.DeleteVolume("v", true)
		restore(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
	})
}
