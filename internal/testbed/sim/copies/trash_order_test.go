package copies

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The trash has 64 s of data, and the volume in use 8 s. Chunks of the trash that begin first can add 16 s.
func TestAVolumeInUseIsRefilledBeforeTheTrash(t *testing.T) {
	t.Parallel()
	for name, trash := range map[string]admin.NewVolume{"few units": {Size: 64 * sim.MiB, UnitSize: 4 * sim.MiB}, "many units": {Size: 1024 * sim.MiB, UnitSize: sim.MiB}} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.TwoServers, trash, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				for at := int64(0); at < trash.Size; at += trash.Size / 1024 {
					s.Must(c.Write(bytes.Repeat([]byte{1}, 64<<10), at))
				}
				c.Close()
				s.TrashVolume()
				_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 8 * sim.MiB, UnitSize: 8 * sim.MiB})
				s.Must(err)
				s.Fill(s.Connect("w2", "g1"), 8, '2')
				s.CopyRate("1MiB")
				s.Must(s.Kill(s.B))
				s.Must(s.Wipe(s.B))
				s.Must(s.Start(s.B))
				s.Await("one copy", func() bool { return s.Volume().Units.Degraded > 0 })
				began := time.Now()
				s.Await("two copies", func() bool { return s.Volume().Units.Degraded == 0 })
				s.Log(time.Since(began), s.Status().Units.Degraded)
				if took := time.Since(began); took > 45*time.Second {
					s.Errorf("the volume in use was on one copy for %v", took)
				}
				s.Await("the trash", func() bool { return s.Status().Units.Degraded == 0 })
			})
		})
	}
}

// The port passes 2 MiB a second, so the trash has 64 s of data, and the volume in use 8 s.
func TestAVolumeInUseIsRefilledBeforeTheTrashBehindANarrowPort(t *testing.T) {
	const trash, live = 128, 16
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: trash * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, trash, '1')
		c.Close()
		s.TrashVolume()
		s.Create(admin.NewVolume{Name: "v", Size: live * sim.MiB, UnitSize: 8 * sim.MiB})
		s.Fill(s.Connect("w2", "g1"), live, '2')
		s.Must(s.Kill(s.B))
		s.Must(s.Wipe(s.B))
		s.Must(s.Throttle(s.B, 2*sim.MiB))
		s.Must(s.Start(s.B))
		s.Await("one copy", func() bool { return s.Volume().Units.Degraded > 0 })
		s.Await("two copies", func() bool { return s.Volume().Units.Degraded == 0 })
		if left := s.Status().Units.Degraded; left < trash/2 {
			s.Errorf("%d units of the trash were refilled first", trash-left)
		}
		s.Await("the trash", func() bool { return s.Status().Units.Degraded == 0 })
	})
}
