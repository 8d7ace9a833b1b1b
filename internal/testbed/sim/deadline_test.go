package sim

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// An answer lies in the network during a cut, and arrives after the unit's only server has died.
func TestOneLateAnswerRestartsNoOtherDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		for _, name := range []string{s.b, "g2", "g3"} { // so that the requests have nowhere else to go
			s.must(s.Stop(name, true))
		}
		s.write(c, '1')
		time.Sleep(5 * time.Second)
		s.isolate(true, s.a)
		s.Net.Heal("g1", s.a)
		answered := make(chan error, 1)
		s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, 4096), Done: func(err error) { answered <- err }}))
		time.Sleep(20 * time.Millisecond)
		s.isolate(true, s.a)
		time.AfterFunc(7*time.Second, func() {
			_ = s.kill(s.a)
			s.isolate(false, s.a)
		})
		began := time.Now()
		s.expectUnavailable(c)
		s.must(<-answered)
		if took := time.Since(began); took > cluster.DefaultSettings().Deadline+time.Second {
			s.Errorf("the EIO took %v", took)
		}
	})
}
