package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// The writes reach a primary that still takes the volume for one with a single owner.
func TestSharersWaitForAPrimaryThatMissedTheChangeToShared(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first := s.Connect("w1", "g1")
		s.Write(first, '1')
		first.Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.Isolate(true, s.A, s.B)
		_, err := s.Admin().SetShared(s.Context(), "v", true)
		s.Must(err)
		sharedWriters := []*nbdclient.Client{s.Connect("w1", "g1"), s.Connect("w2", "g2")}
		answers := make(chan error, len(sharedWriters))
		for _, c := range sharedWriters {
			go func() { answers <- c.Write(sim.BlockOf('2'), 0) }()
		}
		time.Sleep(time.Second)
		s.EachManager(func(name string) error { return s.Pause(name, true) })
		s.Isolate(false, s.A, s.B)
		time.Sleep(3 * time.Second)
		s.EachManager(func(name string) error { return s.Pause(name, false) })
		time.Sleep(5 * time.Second)
		for _, c := range sharedWriters {
			s.Must(<-answers)
			s.Write(c, '3')
		}
	})
}
