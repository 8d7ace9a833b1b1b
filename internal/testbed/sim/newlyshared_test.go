package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// The writes reach a primary that still takes the volume for one with a single owner.
func TestSharersWaitForAPrimaryThatMissedTheChangeToShared(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		first := s.connect("w1", "g1")
		s.write(first, '1')
		first.Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.isolate(true, s.a, s.b)
		_, err := s.Admin().SetShared(s.Context(), "v", true)
		s.must(err)
		sharers := []*nbdclient.Client{s.connect("w1", "g1"), s.connect("w2", "g2")}
		answers := make(chan error, len(sharers))
		for _, c := range sharers {
			go func() { answers <- c.Write(blockOf('2'), 0) }()
		}
		time.Sleep(time.Second)
		s.eachManager(func(name string) error { return s.Pause(name, true) })
		s.isolate(false, s.a, s.b)
		time.Sleep(3 * time.Second)
		s.eachManager(func(name string) error { return s.Pause(name, false) })
		time.Sleep(5 * time.Second)
		for _, c := range sharers {
			s.must(<-answers)
			s.write(c, '3')
		}
	})
}
