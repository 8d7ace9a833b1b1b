package sim

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// The servers have just saved the volume's new owner, so their catalogs are resting when it is destroyed.
func TestAVolumeDestroyedJustBeforeACrashDoesNotReturnAsZeros(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, oneUnit, func(s *story) {
		backup, err := s.Admin().Backup(s.Context())
		s.must(err)
		time.Sleep(time.Second)
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(120 * time.Millisecond)
		v, err := s.Admin().Volume(s.Context(), "v")
		s.must(err)
		_, err = s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true, Now: true})
		s.must(err)
		time.Sleep(50 * time.Millisecond)
		for _, name := range s.names {
			s.must(s.kill(name))
		}
		s.eachManager(s.Wipe)
		s.must(manager.Restore(s.Disk("m1"), s.managers, backup.Data))
		for _, name := range s.names {
			s.must(s.Start(name))
		}
		time.Sleep(15 * time.Second)
		s.finishRestore()
		back := false
		s.View(func(state *placement.State) { back = state.VolumeNamed("v") != nil })
		got := make([]byte, 4096)
		if back && s.connect("w1", "g1").Read(got, 0) == nil && got[0] != '1' {
			s.Errorf("the volume is back, and reads %q", got[0])
		}
	})
}

// A restore gives up the server that wrote alone. Its partners, of two racks, each have whole stale copies of some units.
func TestTheAdvisedAcceptancesTakeNoEmptyCopy(t *testing.T) {
	const units = 24
	tell(t, admin.NewVolume{Size: units * mib, UnitSize: mib, Shared: true}, func(s *story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		older, newer, partners := map[int64]byte{}, map[int64]byte{}, map[string]bool{}
		for i, u := range placed {
			if u.Copies[0] == s.a || u.Copies[1] == s.a {
				older[int64(i)*mib], newer[int64(i)*mib] = '1', '2'
				partners[u.Copies[0]], partners[u.Copies[1]] = true, true
			}
		}
		delete(partners, s.a)
		s.writeTo("v", older)
		for _, name := range s.names {
			if partners[name] {
				s.must(s.Stop(name, true))
				time.Sleep(time.Second)
			}
		}
		s.writeTo("v", newer)
		s.backUp()(true, s.a)
		s.finishRestore(s.a)
		for _, w := range s.status().Waits {
			s.acceptLoss(strings.TrimPrefix(w.Command, "causeway node accept-loss "))
		}
		s.expectIn("v", older)
	})
}

// The restore sees only an old disk of the server that wrote alone. Its right disk turns up afterwards.
func TestStatusOffersTheNewestCopyOnceItsDiskTurnsUp(t *testing.T) {
	tell(t, admin.NewVolume{Size: mib, Shared: true}, func(s *story) {
		restore := s.backUp()
		s.must(s.Stop(s.a, true))
		putOldBack, err := s.CopyDisk(s.a)
		s.must(err)
		s.must(s.Start(s.a))
		s.whole()
		s.writeTo("v", map[int64]byte{0: '1'})
		s.must(s.Stop(s.b, true))
		s.writeTo("v", map[int64]byte{0: '2'})
		s.must(s.Stop(s.a, true))
		putRightBack, err := s.CopyDisk(s.a)
		s.must(err)
		s.must(putOldBack())
		restore(true)
		s.finishRestore()
		s.must(s.Stop(s.a, true))
		s.must(putRightBack())
		s.must(s.Start(s.a))
		time.Sleep(15 * time.Second)
		for _, w := range s.status().Waits {
			s.acceptLoss(strings.TrimPrefix(w.Command, "causeway node accept-loss "))
		}
		s.expectIn("v", map[int64]byte{0: '2'})
	})
}

func TestAVolumeDestroyedWhileAllItsServersWereDownIsNotServedAgain(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		restore := s.backUp()
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		time.Sleep(10 * time.Second)
		s.deleteVolume("v", true)
		restore(true)
		s.finishRestore()
		s.expectIn("v", map[int64]byte{0: failing})
	})
}
