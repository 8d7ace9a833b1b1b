package drops

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

var twelveServers = sim.Shape{Managers: 3, Racks: 6, Servers: 12, Gateways: 2}

// tellBusy plays a story among busy machines, once the servers have learnt how long their changes take.
func tellBusy(t *testing.T, script func(s *sim.Story, c *crowd)) {
	sim.TellOn(t, twelveServers, sim.OneUnit, func(s *sim.Story) {
		c := startCrowd(s, 30, 2, 60*time.Millisecond)
		defer c.end()
		time.Sleep(200 * time.Millisecond)
		busy.apply(s)
		time.Sleep(2500 * time.Millisecond)
		c.takeWaits()
		script(s, c)
		s.ExpectNoWriteOnOneDisk()
	})
}

// Half of the leader's pings take over 10 ms here.
func TestAPauseAmongBusyMachinesCostsTwoRequestsForEachPartner(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]string{{"s2"}, {"s2", "s8"}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			tellBusy(t, func(s *sim.Story, c *crowd) {
				before := s.DropRequests()
				for _, server := range lost {
					s.Must(s.Pause(server, true))
				}
				time.Sleep(600 * time.Millisecond)
				requests, partners, longest := s.DropRequests()-before, c.partners(lost...), slices.Max(c.takeWaits(lost...))
				s.Logf("%d partners made %d requests, and the longest wait was %v", partners, requests, longest)
				if requests > 2*int64(partners) {
					s.Error("that is over two requests for each")
				}
				if longest > 260*time.Millisecond {
					s.Error("clients have waited for probers")
				}
				for _, server := range lost {
					s.Must(s.Pause(server, false))
				}
			})
		})
	}
}

func TestAHiccupAmongBusyMachinesCostsNoCopy(t *testing.T) {
	tellBusy(t, func(s *sim.Story, _ *crowd) {
		for _, server := range s.Fleet().Servers[:6] {
			s.PauseFor(server, 60*time.Millisecond)
			time.Sleep(150 * time.Millisecond)
		}
		if n := s.Decided("drop-copy"); n > 0 {
			s.Errorf("%d decisions dropped a copy", n)
		}
	})
}

// A machine whose host takes its cores is late again and again.
func TestTheLeaderLearnsABusyServersLongHiccups(t *testing.T) {
	tellBusy(t, func(s *sim.Story, _ *crowd) {
		var first int
		for turn := range 3 {
			s.PauseFor("s2", 180*time.Millisecond)
			time.Sleep(700 * time.Millisecond)
			if turn == 0 {
				first = countDropped(s)
			}
		}
		if later := countDropped(s) - first; later >= first {
			s.Errorf("the first hiccup cost %d copies, and the two others %d", first, later)
		}
	})
}

func countDropped(s *sim.Story) (copies int) {
	s.View(func(state *placement.State) {
		for _, d := range state.Decisions(0) {
			if d.Action == placement.ActionDrop {
				copies += len(d.Units)
			}
		}
	})
	return copies
}
