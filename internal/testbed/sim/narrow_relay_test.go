package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

var sixUnits = admin.NewVolume{Size: 6 * mib, UnitSize: mib}

// leaveOneChain lets the gateways reach the servers only by way of m1, m2 and m3 in turn.
// A queue at m2's port is then one that neither end's kernel sees.
func (s *story) leaveOneChain() {
	chain := [][]string{s.named("g"), {"m1"}, {"m2"}, {"m3"}, s.named("s")}
	var pairs [][2]string
	for i, near := range chain[:len(chain)-2] {
		for _, a := range near {
			for _, b := range slices.Concat(chain[i+2:]...) {
				pairs = append(pairs, [2]string{a, b}, [2]string{b, a})
			}
		}
	}
	s.must(s.Cut(pairs, true))
}

// writeThroughNarrowRelay fills all of sixUnits at once.
func (s *story) writeThroughNarrowRelay(c *nbdclient.Client, rate int64) ([]time.Duration, []error) {
	s.Net.Choke("m2", rate)
	defer s.Net.Choke("m2", 0)
	took, errs := flood(6, func(i int) error { return c.Write(make([]byte, mib), int64(i)*mib) })
	for i, err := range errs {
		if err != nil && took[i] < cluster.DefaultSettings().Deadline {
			s.Errorf("a write gave %v after only %v", err, took[i])
		}
	}
	return took, errs
}

func TestRequestsBehindANarrowRelayOnlyWait(t *testing.T) {
	tell(t, sixUnits, func(s *story) {
		c := s.connect("g1", "g1")
		s.write(c, '1')
		s.leaveOneChain()
		s.write(c, '2')
		took, errs := s.writeThroughNarrowRelay(c, mib*3/4)
		s.Log("the writes took", took)
		failed := s.countEIO(errs)
		known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO in the relay's queue", failed))
	})
}

// Until a detour has answered, nothing tells the gateway that its probes are only in a queue.
func TestRequestsWaitForTheFirstRouteThroughANarrowRelay(t *testing.T) {
	tell(t, sixUnits, func(s *story) {
		c := s.connect("g1", "g1")
		s.write(c, '1')
		s.leaveOneChain()
		_, errs := s.writeThroughNarrowRelay(c, mib/8)
		failed := s.countEIO(errs)
		known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO while the search for their route was in the relay's queue", failed))
	})
}
