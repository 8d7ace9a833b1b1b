package sim

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// The trash has 64 s of data, and the volume in use 8 s. Chunks of the trash that begin first can add 16 s.
func TestAVolumeInUseIsRefilledBeforeTheTrash(t *testing.T) {
	for name, trash := range map[string]admin.NewVolume{"few units": {Size: 64 * mib, UnitSize: 4 * mib}, "many units": {Size: 1024 * mib, UnitSize: mib}} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, twoServers, trash, func(s *story) {
				c := s.connect("w1", "g1")
				for at := int64(0); at < trash.Size; at += trash.Size / 1024 {
					s.must(c.Write(bytes.Repeat([]byte{1}, 64<<10), at))
				}
				c.Close()
				s.trashVolume()
				_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 8 * mib, UnitSize: 8 * mib})
				s.must(err)
				s.fill(s.connect("w2", "g1"), 8, '2')
				s.copyRate("1MiB")
				s.must(s.kill(s.b))
				s.must(s.Wipe(s.b))
				s.must(s.Start(s.b))
				s.await("one copy", func() bool { return s.volume().Units.Degraded > 0 })
				began := time.Now()
				s.await("two copies", func() bool { return s.volume().Units.Degraded == 0 })
				s.Log(time.Since(began), s.status().Units.Degraded)
				if took := time.Since(began); took > 45*time.Second {
					s.Errorf("the volume in use was on one copy for %v", took)
				}
				s.await("the trash", func() bool { return s.status().Units.Degraded == 0 })
			})
		})
	}
}

// The port passes 2 MiB a second, so the trash has 64 s of data, and the volume in use 8 s.
func TestAVolumeInUseIsRefilledBeforeTheTrashBehindANarrowPort(t *testing.T) {
	const trash, live = 128, 16
	tellOn(t, twoServers, admin.NewVolume{Size: trash * mib, UnitSize: mib}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, trash, '1')
		c.Close()
		s.trashVolume()
		s.create(admin.NewVolume{Name: "v", Size: live * mib, UnitSize: 8 * mib})
		s.fill(s.connect("w2", "g1"), live, '2')
		s.must(s.kill(s.b))
		s.must(s.Wipe(s.b))
		s.must(s.Throttle(s.b, 2*mib))
		s.must(s.Start(s.b))
		s.await("one copy", func() bool { return s.volume().Units.Degraded > 0 })
		s.await("two copies", func() bool { return s.volume().Units.Degraded == 0 })
		if left := s.status().Units.Degraded; left < trash/2 {
			s.Errorf("%d units of the trash were refilled first", trash-left)
		}
		s.await("the trash", func() bool { return s.status().Units.Degraded == 0 })
	})
}
