package open

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func losesLeader(s *sim.Story, during func()) (lost bool) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		during()
	}()
	for {
		select {
		case <-ended:
			return lost
		case <-time.After(100 * time.Millisecond):
			lost = lost || s.Leader() == ""
		}
	}
}

// The follower's port has room for an idle log, but not for the clients' receipts and floors too.
// That shows in about half of the runs, which is too few for known.Mostly never to miss it.
func TestWritesLeaveANarrowManagerRoomForTheLog(t *testing.T) {
	const units, writes, every = 3000, 16000, 125 * time.Microsecond
	sim.Tell(t, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c, followers := s.Connect("w1", "g1"), s.Besides("m", s.Leader())
		s.Write(c, '1')
		s.Net.Choke(followers[0], 256<<10)
		defer s.Net.Choke(followers[0], 0)
		time.Sleep(10 * time.Second)
		s.Must(s.Kill(followers[1]))
		time.Sleep(10 * time.Second)
		whileIdle := losesLeader(s, func() { time.Sleep(writes * every) })
		var errs []error
		underLoad := losesLeader(s, func() {
			_, errs = sim.Flood(writes, func(i int) error {
				time.Sleep(time.Duration(i) * every)
				return c.Write(sim.BlockOf('2'), int64(i%units)*sim.MiB)
			})
		})
		for _, err := range errs {
			s.Must(err)
		}
		known.Bug(s, known.Sometimes, underLoad && !whileIdle, "the managers lost their leader while a client wrote")
	})
}
