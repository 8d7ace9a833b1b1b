package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// Five seconds of writes are on their way to the new primary, which is more than it waits for.
func TestASwapThatTakesTooLongLeavesNoOnlyCopyInMaintenance(t *testing.T) {
	const writes = 60
	tell(t, admin.NewVolume{Size: writes * mib, UnitSize: writes * mib}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.Net.Throttle(s.b, writes*mib/5)
		done := make(chan error, writes)
		for i := range int64(writes) {
			data := make([]byte, mib)
			copy(data, blockOf('2'))
			s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: i * mib, Data: data, Done: func(err error) { done <- err }}))
		}
		time.Sleep(200 * time.Millisecond)
		_, err := s.Admin().Maintenance(s.Context(), s.a, true)
		s.must(err)
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if u := s.unit(); u.Degraded && u.Copies[0] == s.a {
				s.Fatalf("the server in maintenance has the only current copy: %+v", u)
			}
		}
		s.must(s.Stop(s.a, true))
		for range writes {
			s.must(<-done)
		}
		for i := range int64(writes) {
			s.expectAt(c, map[int64]byte{i * mib: '2'})
		}
	})
}
