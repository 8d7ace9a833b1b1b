package owners

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// tellOfParting has a client that asked to wait, and a full volume whose servers' ports carry 3 MiB/s.
func tellOfParting(t *testing.T, script func(s *sim.Story, c *nbdclient.Client)) {
	sim.Tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *sim.Story) {
		c, err := s.TryExport("w1", "g1", "v/desk/wait")
		s.Must(err)
		defer c.Close()
		s.Must(c.Write(bytes.Repeat([]byte{'1'}, nbd.MaxPayload), 0))
		s.Net.Throttle(s.A, 3*sim.MiB)
		s.Net.Throttle(s.B, 3*sim.MiB)
		script(s, c)
	})
}

// readAndPart sends reads and a clean disconnect, and takes the replies.
func readAndPart(s *sim.Story, c *nbdclient.Client, reads, size int) (err error) {
	results := make(chan error, reads)
	for range reads {
		s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, size), Done: func(err error) { results <- err }}))
	}
	c.Disconnect(s.Context())
	for range reads {
		err = errors.Join(err, <-results)
	}
	return err
}

func TestAGoodbyeFailsNoRequestThatIsBeingServed(t *testing.T) {
	t.Parallel()
	for _, reads := range []int{2, 4} { // two fill the connection
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			tellOfParting(t, func(s *sim.Story, c *nbdclient.Client) { s.Must(readAndPart(s, c, reads, nbd.MaxPayload)) })
		})
	}
}

func TestAGoodbyeFailsNoRequestThatWaitsBehindAnotherClients(t *testing.T) {
	tellOfParting(t, func(s *sim.Story, c *nbdclient.Client) {
		other := s.Connect("w2", "g1")
		for range 2 {
			s.Must(other.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		time.Sleep(time.Second)
		s.Must(readAndPart(s, c, 1, sim.MiB))
	})
}

func TestAnOutageThatBeginsLongAfterAGoodbyeGetsTheUsualDeadline(t *testing.T) {
	tellOfParting(t, func(s *sim.Story, c *nbdclient.Client) {
		const served = sim.Deadline + 10*time.Second
		time.AfterFunc(served, func() { s.Isolate(true, s.A, s.B) })
		began := time.Now()
		if readAndPart(s, c, 5, nbd.MaxPayload) == nil {
			s.Error("reads were served in an outage")
		}
		if took := time.Since(began) - served; took < sim.Deadline-2*time.Second || took > 2*sim.Deadline {
			s.Errorf("the connection ended %v into the outage", took)
		}
	})
}
