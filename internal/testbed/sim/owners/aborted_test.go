package owners

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// abortInAnOutage has an owner that asked to wait disconnect cleanly and hang up, with a write and that many of the largest reads unanswered.
func abortInAnOutage(s *sim.Story, reads int) {
	c, err := s.TryExport("w1", "g1", "v/desk/wait")
	s.Must(err)
	abort(s, c, reads)
}

func abort(s *sim.Story, c *nbdclient.Client, reads int) {
	s.Write(c, '1')
	s.Isolate(true, s.A, s.B)
	s.Must(c.Start(&nbdclient.Request{Command: load.Write, Data: sim.BlockOf('2'), Done: func(error) {}}))
	for range reads {
		s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
	}
	time.Sleep(time.Minute)
	brief, cancel := context.WithTimeout(s.Context(), time.Second)
	defer cancel()
	c.Disconnect(brief)
	time.Sleep(time.Minute)
}

func TestAGoodbyeBehindAFullConnectionIsHeard(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *sim.Story) {
		abortInAnOutage(s, 2)
		takeOverAfterTheOutage(s)
	})
}

// Two of the largest reads fill a connection, as 16,384 small requests do.
func TestAGoodbyeBehindAFullConnectionIsHeardThoughTheSocketStaysOpen(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *sim.Story) {
		c, err := s.TryExport("w1", "g1", "v/desk/wait")
		s.Must(err)
		s.Write(c, '1')
		s.Isolate(true, s.A, s.B)
		for range 3 {
			s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		gone := make(chan struct{})
		go func() {
			defer close(gone)
			c.Disconnect(s.Context())
		}()
		time.Sleep(2 * time.Minute)
		if s.Volume().Owner != nil {
			s.Error("a client still owned the volume two minutes after its goodbye")
		}
		takeOverAfterTheOutage(s)
		<-gone
	})
}

func TestAGoodbyeEndsTheWaitOfAClientThatAskedToWait(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		abortInAnOutage(s, 0)
		takeOverAfterTheOutage(s)
	})
}

func TestAGoodbyeEndsTheWaitOfAnAttachWithALongDeadline(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		abort(s, c, 0)
		takeOverAfterTheOutage(s)
	})
}

// takeOverAfterTheOutage expects the volume to be free already, and no earlier write to land late.
func takeOverAfterTheOutage(s *sim.Story) {
	next, err := s.TryExport("w2", "g2", "v/other")
	s.Must(err)
	defer next.Close()
	if next.Info().ReadOnly {
		s.Fatal("the volume is not free")
	}
	s.Isolate(false, s.A, s.B)
	time.Sleep(time.Minute)
	s.Write(next, '3')
	time.Sleep(time.Minute)
	s.Expect(next, '3')
}
