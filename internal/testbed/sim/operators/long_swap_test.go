package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Five seconds of writes are on their way to the new primary, which is more than it waits for.
func TestASwapThatTakesTooLongLeavesNoOnlyCopyInMaintenance(t *testing.T) {
	const writes = 60
	sim.Tell(t, admin.NewVolume{Size: writes * sim.MiB, UnitSize: writes * sim.MiB}, func(s *sim.Story) {
		s.WithoutDeputies() // or one would take the narrow server's place before the swap
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Net.Throttle(s.B, writes*sim.MiB/5)
		done := make(chan error, writes)
		for i := range int64(writes) {
			data := make([]byte, sim.MiB)
			copy(data, sim.BlockOf('2'))
			s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: i * sim.MiB, Data: data, Done: func(err error) { done <- err }}))
		}
		time.Sleep(200 * time.Millisecond)
		_, err := s.Admin().Maintenance(s.Context(), s.A, true)
		s.Must(err)
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if u := s.Unit(); u.Degraded && u.Copies[0] == s.A {
				s.Fatalf("the server in maintenance has the only current copy: %+v", u)
			}
		}
		s.Must(s.Stop(s.A, true))
		for range writes {
			s.Must(<-done)
		}
		for i := range int64(writes) {
			s.ExpectAt(c, map[int64]byte{i * sim.MiB: '2'})
		}
	})
}
