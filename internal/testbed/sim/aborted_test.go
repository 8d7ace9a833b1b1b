package sim

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) tryExport(host, gateway, export string) (*nbdclient.Client, error) {
	conn, err := s.Dial(host, gateway)(s.Context())
	s.must(err)
	return nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
}

// abortInAnOutage has an owner that asked to wait say goodbye and hang up, with a write and that many of the largest reads unanswered.
func (s *story) abortInAnOutage(reads int) {
	c, err := s.tryExport("w1", "g1", "v/desk/wait")
	s.must(err)
	s.abort(c, reads)
}

func (s *story) abort(c *nbdclient.Client, reads int) {
	s.write(c, '1')
	s.isolate(true, s.a, s.b)
	s.must(c.Start(&nbdclient.Request{Command: load.Write, Data: blockOf('2'), Done: func(error) {}}))
	for range reads {
		s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
	}
	time.Sleep(time.Minute)
	brief, cancel := context.WithTimeout(s.Context(), time.Second)
	defer cancel()
	c.Disconnect(brief)
	time.Sleep(time.Minute)
}

func TestAGoodbyeBehindAFullConnectionIsHeard(t *testing.T) {
	tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *story) {
		s.abortInAnOutage(2)
		s.takeOverAfterTheOutage()
	})
}

// Two of the largest reads fill a connection, as 16,384 small requests do.
func TestAGoodbyeBehindAFullConnectionIsHeardThoughTheSocketStaysOpen(t *testing.T) {
	tell(t, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *story) {
		c, err := s.tryExport("w1", "g1", "v/desk/wait")
		s.must(err)
		s.write(c, '1')
		s.isolate(true, s.a, s.b)
		for range 3 {
			s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		gone := make(chan struct{})
		go func() {
			defer close(gone)
			c.Disconnect(s.Context())
		}()
		time.Sleep(2 * time.Minute)
		if s.volume().Owner != nil {
			s.Error("a client still owned the volume two minutes after its goodbye")
		}
		s.takeOverAfterTheOutage()
		<-gone
	})
}

func TestAGoodbyeEndsTheWaitOfAClientThatAskedToWait(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.abortInAnOutage(0)
		s.takeOverAfterTheOutage()
	})
}

func TestAGoodbyeEndsTheWaitOfAnAttachWithALongDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, _, detach := s.attachWatched(time.Hour)
		defer detach()
		s.abort(c, 0)
		s.takeOverAfterTheOutage()
	})
}

// takeOverAfterTheOutage expects the volume to be free already, and no earlier write to land late.
func (s *story) takeOverAfterTheOutage() {
	next, err := s.tryExport("w2", "g2", "v/other")
	s.must(err)
	defer next.Close()
	if next.Info().ReadOnly {
		s.Fatal("the volume is not free")
	}
	s.isolate(false, s.a, s.b)
	time.Sleep(time.Minute)
	s.write(next, '3')
	time.Sleep(time.Minute)
	s.expect(next, '3')
}
