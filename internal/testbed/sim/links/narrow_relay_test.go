package links

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

var sixUnits = admin.NewVolume{Size: 6 * sim.MiB, UnitSize: sim.MiB}

// leaveOneChain lets the gateways reach the servers only by way of m1, m2 and m3 in turn.
// A queue at m2's port is then one that neither end's kernel sees.
func leaveOneChain(s *sim.Story) {
	chain := [][]string{s.Named("g"), {"m1"}, {"m2"}, {"m3"}, s.Named("s")}
	var pairs [][2]string
	for i, near := range chain[:len(chain)-2] {
		for _, a := range near {
			for _, b := range slices.Concat(chain[i+2:]...) {
				pairs = append(pairs, [2]string{a, b}, [2]string{b, a})
			}
		}
	}
	s.Must(s.Cut(pairs, true))
}

// writeThroughNarrowRelay fills all of sixUnits at once.
func writeThroughNarrowRelay(s *sim.Story, c *nbdclient.Client, rate int64) ([]time.Duration, []error) {
	s.Net.Choke("m2", rate)
	defer s.Net.Choke("m2", 0)
	took, errs := sim.Flood(6, func(i int) error { return c.Write(make([]byte, sim.MiB), int64(i)*sim.MiB) })
	for i, err := range errs {
		if err != nil && took[i] < cluster.DefaultSettings().Deadline {
			s.Errorf("a write gave %v after only %v", err, took[i])
		}
	}
	return took, errs
}

func TestRequestsBehindANarrowRelayOnlyWait(t *testing.T) {
	sim.Tell(t, sixUnits, func(s *sim.Story) {
		c := s.Connect("g1", "g1")
		s.Write(c, '1')
		leaveOneChain(s)
		s.Write(c, '2')
		took, errs := writeThroughNarrowRelay(s, c, sim.MiB*3/4)
		s.Log("the writes took", took)
		failed := s.CountEIO(errs)
		if failed > 0 {
			s.Errorf("%d writes got EIO in the relay's queue", failed)
		}
	})
}

// Until a detour has answered, only its neighbours can tell the gateway that its probes may be in a queue.
func TestRequestsWaitForTheFirstRouteThroughANarrowRelay(t *testing.T) {
	known.Rarely(t, func(t *testing.T, report known.Report) {
		sim.Tell(t, sixUnits, func(s *sim.Story) {
			c := s.Connect("g1", "g1")
			s.Write(c, '1')
			leaveOneChain(s)
			took, errs := writeThroughNarrowRelay(s, c, sim.MiB/8)
			s.Log("the writes took", took)
			failed := s.CountEIO(errs)
			report(failed > 0, fmt.Sprintf("%d writes got EIO while the search for their route was in the relay's queue", failed))
		})
	})
}
