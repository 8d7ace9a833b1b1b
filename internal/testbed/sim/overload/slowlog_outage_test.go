package overload

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The managers answer but cannot commit. Some time later the gateway is cut off, for less than the deadline.
func TestASlowLogSpendsNoWritesDeadline(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{5 * time.Second, 9 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				healed := after + cluster.DefaultSettings().Deadline - 3*time.Second
				client := s.Connect("w1", "g1")
				s.Write(client, '1')
				time.Sleep(3 * time.Second)
				for _, m := range s.Managers {
					s.Disk(m.Name).HangSyncs(true)
				}
				time.AfterFunc(after, func() { s.Isolate(true, "g1") })
				time.AfterFunc(healed, func() { s.Isolate(false, "g1") })
				for end := time.Now().Add(healed + 3*time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
					if err := client.Write(sim.BlockOf('2'), 0); err != nil {
						s.Errorf("a write failed: %v", err)
					}
				}
				for _, m := range s.Managers {
					s.Disk(m.Name).HangSyncs(false)
				}
			})
		})
	}
}
