package hedging

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// holdUpManagers delays them by 25 ms for a moment in every tenth of a second.
func holdUpManagers(s *sim.Story, lasting time.Duration) {
	const every, oneWay = 100 * time.Millisecond, 12500 * time.Microsecond
	for at := time.Duration(0); at < lasting; at += every {
		for _, manager := range s.Named("m") {
			time.AfterFunc(at, func() { s.Net.Delay(manager, oneWay) })
			time.AfterFunc(at+2*oneWay, func() { s.Net.Delay(manager, 0) })
		}
	}
}

func TestAGatewayKeepsItsRoundsAmongJitterAndIsQuickAgainAfterIt(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		holdUpManagers(s, 9*time.Second)
		edit(s, c, 700, 10*time.Millisecond) // a unit whose rounds have once gone to its server may stay there for 5 s
		before := s.Total(serversRounds)
		edit(s, c, 400, 5*time.Millisecond)
		if made := s.Total(serversRounds) - before; made > 0 {
			s.Errorf("the servers made %d rounds", made)
		}

		time.Sleep(7 * time.Second)
		for _, manager := range s.Named("m") {
			s.Must(s.Pause(manager, true))
		}
		if took := edit(s, c, 100, 3*time.Millisecond); took >= frame {
			s.Errorf("with the managers paused, a request took %v", took)
		}
		for _, manager := range s.Named("m") {
			s.Must(s.Pause(manager, false))
		}
	})
}
