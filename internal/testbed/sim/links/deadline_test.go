package links

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// An answer lies in the network during a cut, and arrives after the unit's only server has died.
func TestOneLateAnswerRestartsNoOtherDeadline(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		for _, name := range []string{s.B, "g2", "g3"} { // so that the requests have nowhere else to go
			s.Must(s.Stop(name, true))
		}
		s.Write(c, '1')
		time.Sleep(5 * time.Second)
		s.Isolate(true, "g1") // the server needs the managers for its answer
		s.Net.Heal("g1", s.A)
		answered := make(chan error, 1)
		s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, 4096), Done: func(err error) { answered <- err }}))
		time.Sleep(20 * time.Millisecond)
		s.Isolate(true, s.A)
		s.CutBetween(false, []string{"g1"}, s.Besides("", "g1", s.A))
		time.AfterFunc(7*time.Second, func() {
			_ = s.Kill(s.A)
			s.Isolate(false, s.A)
		})
		began := time.Now()
		s.ExpectUnavailable(c)
		s.Must(<-answered)
		if took := time.Since(began); took > cluster.DefaultSettings().Deadline+time.Second {
			s.Errorf("the EIO took %v", took)
		}
	})
}
