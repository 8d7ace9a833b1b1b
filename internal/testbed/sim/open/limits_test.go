package open

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func setLimit(s *sim.Story, l admin.Limit) {
	_, err := s.Admin().SetLimit(s.Context(), "v", l)
	s.Must(err)
}

// waitForLimit has many connections each ask for more than the limit allows in a second.
func waitForLimit(s *sim.Story, l admin.Limit, connections, size int) (waiting []*nbdclient.Client) {
	setLimit(s, l)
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

func TestALimitOnOneClientHoldsUpNoOther(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 32 * sim.MiB}, func(s *sim.Story) {
		waitForLimit(s, admin.Limit{Client: "/backup", Rate: 2 * sim.MiB}, 16, 32*sim.MiB)
		took := timeRead(s, "v/editor", 8*sim.MiB)
		known.Bug(s, known.Always, took > 5*time.Second, fmt.Sprint("a read with no limit took ", took))
	})
}

func TestALimitHoldsForLargeRequestsAtManyGateways(t *testing.T) {
	const rate, size, seconds = 64 << 10, 128 << 10, 40
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		setLimit(s, admin.Limit{Rate: rate})
		var read atomic.Int64
		for i := range 36 {
			c := open(s, "w1", fmt.Sprint("g", i%3+1), "v/backup")
			s.Tasks.Go(func() {
				for data := make([]byte, size); c.Read(data, 0) == nil; {
					read.Add(size)
				}
			})
		}
		time.Sleep(30 * time.Second)
		read.Store(0)
		time.Sleep(seconds * time.Second)
		got := read.Load() / seconds
		known.Bug(s, known.Always, got > rate*3/2, fmt.Sprintf("%d bytes a second were read, under a limit of %d", got, rate))
	})
}

func TestALimitedProgramHoldsUpNoOtherOnItsSocket(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 32 * sim.MiB, Shared: true}, func(s *sim.Story) {
		setLimit(s, admin.Limit{Client: "w1/ingest", Rate: sim.MiB})
		socket, detach := s.Socket("w1")
		defer detach()
		ingest, editor := s.Tagged(socket, "ingest"), s.Tagged(socket, "edit")
		s.Write(ingest, '1')
		for i := range int64(16) {
			s.BeginWrite(ingest, (i+1)*sim.MiB, sim.MiB, '1')
		}
		time.Sleep(time.Second)
		began := time.Now()
		s.Write(editor, '2')
		took := time.Since(began)
		known.Bug(s, known.Always, took > 5*time.Second, fmt.Sprint("a write with no limit took ", took))
	})
}
