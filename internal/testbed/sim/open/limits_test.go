package open

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// waitForLimit has many connections each ask for more than the limit allows in a second.
func waitForLimit(s *sim.Story, l admin.Limit, connections, size int) (waiting []*nbdclient.Client) {
	_, err := s.Admin().SetLimit(s.Context(), "v", l)
	s.Must(err)
	for range connections {
		c := open(s, "w1", "g1", "v/backup")
		s.BeginRead(c, 0, size)
		waiting = append(waiting, c)
	}
	time.Sleep(time.Second)
	return waiting
}

func timeRead(s *sim.Story, export string, size int) time.Duration {
	c, began := open(s, "w2", "g1", export), time.Now()
	s.Must(c.Read(make([]byte, size), 0))
	return time.Since(began)
}

func TestALimitChargesForNoRequestThatWasGivenUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 32 * sim.MiB}, func(s *sim.Story) {
		for _, c := range waitForLimit(s, admin.Limit{Rate: 2 * sim.MiB}, 16, 8*sim.MiB) {
			c.Close()
		}
		time.Sleep(6 * time.Second)
		took := timeRead(s, "v/editor", 4096)
		known.Bug(s, known.Always, took > 5*time.Second, fmt.Sprint("a read of an idle volume took ", took))
	})
}
