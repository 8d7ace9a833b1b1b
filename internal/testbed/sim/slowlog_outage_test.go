package sim

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// The managers answer but cannot commit. Some time later the gateway is cut off, for less than the deadline.
func TestASlowLogSpendsNoWritesDeadline(t *testing.T) {
	for _, after := range []time.Duration{5 * time.Second, 9 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				healed := after + cluster.DefaultSettings().Deadline - 3*time.Second
				client := s.connect("w1", "g1")
				s.write(client, '1')
				time.Sleep(3 * time.Second)
				for _, m := range s.managers {
					s.Disk(m.Name).HangSyncs(true)
				}
				time.AfterFunc(after, func() { s.isolate(true, "g1") })
				time.AfterFunc(healed, func() { s.isolate(false, "g1") })
				for end := time.Now().Add(healed + 3*time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
					if err := client.Write(blockOf('2'), 0); err != nil {
						s.Errorf("a write failed: %v", err)
					}
				}
				for _, m := range s.managers {
					s.Disk(m.Name).HangSyncs(false)
				}
			})
		})
	}
}
