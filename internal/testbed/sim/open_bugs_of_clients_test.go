package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// Two of the largest reads fill a connection, as 16,384 small requests do.
func TestAGoodbyeBehindAFullConnectionIsHeardThoughTheSocketStaysOpen(t *testing.T) {
	tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *story) {
		c, err := s.tryExport("w1", "g1", "v/desk/wait")
		s.must(err)
		s.write(c, '1')
		s.isolate(true, s.a, s.b)
		for range 3 {
			s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		gone := make(chan struct{})
		go func() {
			defer close(gone)
			c.Disconnect(s.Context())
		}()
		time.Sleep(2 * time.Minute)
		known.Bug(s, known.Always, s.volume().Owner != nil, "a client still owned the volume two minutes after its goodbye")
		s.isolate(false, s.a, s.b)
		<-gone
		s.await("a free volume", func() bool { return s.volume().Owner == nil })
	})
}
