package overload

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

var forLargestRequests = admin.NewVolume{Size: 32 * sim.MiB, Shared: true}

func openAt(s *sim.Story, gateway, export string) *nbdclient.Client {
	s.Helper()
	c, err := s.TryExport("w1", gateway, export)
	s.Must(err)
	s.Cleanup(c.Close)
	return c
}

// waitForLimit has many connections each ask for more than the limit allows in a second.
func waitForLimit(s *sim.Story, l admin.Limit, connections, size int) (waiting []*nbdclient.Client) {
	setLimit(s, l)
	for range connections {
		c := openAt(s, "g1", "v/backup")
		s.BeginRead(c, 0, size)
		waiting = append(waiting, c)
	}
	time.Sleep(time.Second)
	return waiting
}

// leaveNoMemoryToWaitIn makes g1's other limited requests wait before they are charged.
func leaveNoMemoryToWaitIn(s *sim.Story) {
	waitForLimit(s, admin.Limit{Client: "/backup", Rate: 64 << 10}, 1, 32*sim.MiB)
	waitForLimit(s, admin.Limit{Client: "/backup", Rate: 64 << 10}, 4, 32*sim.MiB)
}

func expectPromptRead(s *sim.Story, size int) {
	s.Helper()
	c := openAt(s, "g1", "v/editor")
	s.Within(time.Second, "the editor's read", func() { s.Must(c.Read(make([]byte, size), 0)) })
}

func TestALimitChargesForNoRequestThatWasGivenUp(t *testing.T) {
	sim.Tell(t, forLargestRequests, func(s *sim.Story) {
		for _, c := range waitForLimit(s, admin.Limit{Rate: 2 * sim.MiB}, 24, 8*sim.MiB) { // some with memory, and some without
			c.Close()
		}
		time.Sleep(6 * time.Second)
		expectPromptRead(s, 4096)
	})
}

func TestALimitOnOneClientHoldsUpNoOther(t *testing.T) {
	sim.Tell(t, forLargestRequests, func(s *sim.Story) {
		waitForLimit(s, admin.Limit{Client: "/backup", Rate: 2 * sim.MiB}, 16, 32*sim.MiB)
		expectPromptRead(s, 8*sim.MiB)
	})
}

func TestLimitedWritesHoldUpNoOtherClient(t *testing.T) {
	sim.Tell(t, forLargestRequests, func(s *sim.Story) {
		setLimit(s, admin.Limit{Client: "w1/ingest", Rate: 64 << 10})
		socket, detach := s.Socket("w1")
		defer detach()
		data := make([]byte, 32*sim.MiB)
		s.Must(s.Tagged(socket, "ingest").Write(data[:4*sim.MiB], 0))
		for range 16 {
			c := s.Tagged(socket, "ingest")
			defer c.Close()
			s.Tasks.Go(func() { _ = c.Write(data, 0) }) // it is given up
		}
		time.Sleep(5 * time.Second)
		editor := s.Tagged(socket, "edit")
		s.Within(time.Second, "the editor's read", func() { s.Must(editor.Read(make([]byte, 8*sim.MiB), 0)) })
	})
}

func TestALimitHoldsWithNoMemoryToWaitIn(t *testing.T) {
	sim.Tell(t, forLargestRequests, func(s *sim.Story) {
		leaveNoMemoryToWaitIn(s)
		setLimit(s, admin.Limit{Client: "/editor", IOPS: 100})
		c := openAt(s, "g1", "v/editor")
		expectRates(s, readRates(s, c), 100)
		for _, outcome := range beginWrites(s, c, 40) {
			s.Must(outcome())
		}
		s.Expect(c, 40)
		expectNoHarm(s)
	})
}

// Behind unread data, a gateway does not see that a client has gone until the write has had its turn.
func TestALimitChargesForNoWriteThatWasCutShort(t *testing.T) {
	sim.Tell(t, forLargestRequests, func(s *sim.Story) {
		leaveNoMemoryToWaitIn(s)
		setLimit(s, admin.Limit{Client: "/editor", Rate: sim.MiB})
		socket, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		c, err := nbdclient.Connect(s.Context(), socket, "v/editor", nbdclient.Options{})
		s.Must(err)
		_, err = socket.Write(proto.Header{Command: proto.CmdWrite, Length: 32 * sim.MiB}.Append(nil))
		s.Must(err)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second/2, c.Close)
		expectPromptRead(s, 4096)
	})
}

func TestALimitHoldsForLargeRequestsAtManyGateways(t *testing.T) {
	const rate, size, seconds = 64 << 10, 128 << 10, 40
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		setLimit(s, admin.Limit{Rate: rate})
		var read atomic.Int64
		for i := range 36 {
			c := openAt(s, fmt.Sprint("g", i%3+1), "v/backup")
			s.Tasks.Go(func() {
				for data := make([]byte, size); c.Read(data, 0) == nil; {
					read.Add(size)
				}
			})
		}
		time.Sleep(30 * time.Second)
		read.Store(0)
		time.Sleep(seconds * time.Second)
		if got := read.Load() / seconds; got > rate*5/4 || got < rate*3/4 {
			s.Errorf("%d bytes a second were read, under a limit of %d", got, rate)
		}
	})
}

func TestAChangedLimitLetsNoQueueThrough(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		setLimit(s, admin.Limit{Rate: 128 << 10})
		var served atomic.Int64
		for range 10 {
			s.Must(openAt(s, "g1", "v/backup").Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, sim.MiB), Done: func(error) { served.Add(1) }}))
		}
		setLimit(s, admin.Limit{Rate: 64 << 10})
		if n := served.Load(); n > 2 {
			s.Errorf("%d reads were served, and each limit allows only a first one", n)
		}
	})
}

func TestALimitedProgramHoldsUpNoOtherOnItsSocket(t *testing.T) {
	sim.Tell(t, forLargestRequests, func(s *sim.Story) {
		setLimit(s, admin.Limit{Client: "w1/ingest", Rate: sim.MiB})
		socket, detach := s.Socket("w1")
		defer detach()
		ingest, editor := s.Tagged(socket, "ingest"), s.Tagged(socket, "edit")
		s.Write(ingest, '1')
		for i := range int64(16) {
			s.BeginWrite(ingest, (i+1)*sim.MiB, sim.MiB, '1')
		}
		s.BeginWrite(ingest, 0, 4096, '1')
		time.Sleep(time.Second)
		s.Within(time.Second, "a write with no limit", func() { s.Write(editor, '2') })
		ingest.Close()
		s.Write(editor, '3')
		time.Sleep(20 * time.Second)
		s.Expect(editor, '3')
	})
}

func expectNoHarm(s *sim.Story) {
	s.Helper()
	all, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{})
	s.Must(err)
	if slices.ContainsFunc(all, func(i admin.Incident) bool { return i.Harmful }) {
		s.Error("a harmful incident was opened")
	}
}

func TestWaitingForALimitIsNoHarm(t *testing.T) {
	sim.EitherWay(t, sim.OneUnit, func(s *sim.Story, dial load.Dialer) {
		setLimit(s, admin.Limit{Rate: sim.MiB})
		c := s.Open(dial)
		for range 5 {
			s.Must(c.Read(make([]byte, 4*sim.MiB), 0))
		}
		expectNoHarm(s)
	})
}
