package sim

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
)

// tellOfParting has a client that asked to wait, and a full volume whose servers' ports carry 3 MiB/s.
func tellOfParting(t *testing.T, script func(s *story, c *nbdclient.Client)) {
	tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *story) {
		c, err := s.tryExport("w1", "g1", "v/desk/wait")
		s.must(err)
		defer c.Close()
		s.must(c.Write(bytes.Repeat([]byte{'1'}, nbd.MaxPayload), 0))
		s.Net.Throttle(s.a, 3*mib)
		s.Net.Throttle(s.b, 3*mib)
		script(s, c)
	})
}

// readAndPart sends reads and a goodbye, and takes the replies.
func (s *story) readAndPart(c *nbdclient.Client, reads, size int) (err error) {
	results := make(chan error, reads)
	for range reads {
		s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, size), Done: func(err error) { results <- err }}))
	}
	c.Disconnect(s.Context())
	for range reads {
		err = errors.Join(err, <-results)
	}
	return err
}

func TestAGoodbyeFailsNoRequestThatIsBeingServed(t *testing.T) {
	for _, reads := range []int{2, 4} { // two fill the connection
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			tellOfParting(t, func(s *story, c *nbdclient.Client) { s.must(s.readAndPart(c, reads, nbd.MaxPayload)) })
		})
	}
}

func TestAGoodbyeFailsNoRequestThatWaitsBehindAnotherClients(t *testing.T) {
	tellOfParting(t, func(s *story, c *nbdclient.Client) {
		other := s.connect("w2", "g1")
		for range 2 {
			s.must(other.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		time.Sleep(time.Second)
		s.must(s.readAndPart(c, 1, mib))
	})
}

func TestAnOutageThatBeginsLongAfterAGoodbyeGetsTheUsualDeadline(t *testing.T) {
	tellOfParting(t, func(s *story, c *nbdclient.Client) {
		const served = deadline + 10*time.Second
		time.AfterFunc(served, func() { s.isolate(true, s.a, s.b) })
		began := time.Now()
		if s.readAndPart(c, 5, nbd.MaxPayload) == nil {
			s.Error("reads were served in an outage")
		}
		if took := time.Since(began) - served; took < deadline-2*time.Second || took > 2*deadline {
			s.Errorf("the connection ended %v into the outage", took)
		}
	})
}
