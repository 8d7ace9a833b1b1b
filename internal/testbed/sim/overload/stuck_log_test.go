package overload

import (
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestALogThatIsStuckIsWaitedForOnce(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.HangLog(true)
		var waited time.Duration
		for range 300 {
			began := time.Now()
			s.Write(c, '2')
			waited += time.Since(began).Truncate(50 * time.Millisecond)
			time.Sleep(100 * time.Millisecond)
		}
		s.HangLog(false)
		time.Sleep(10 * time.Second)
		if dropped := s.Decided("degrade"); waited > 2600*time.Millisecond || dropped > 0 {
			s.Errorf("writes waited %v in all, and %d copies were dropped", waited, dropped)
		}
	})
}
