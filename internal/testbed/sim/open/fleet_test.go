package open

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// A large fleet's stalls come from full cores and a full network, which virtual time lacks. So these stories count the work.

// traffic returns the bytes that all nodes send each other during something.
func traffic(s *sim.Story, during func()) int64 {
	total := func() (bytes int64) {
		for _, from := range s.Names {
			for _, to := range s.Names {
				bytes += s.Net.Sent(from, to)
			}
		}
		return bytes
	}
	before := total()
	during()
	return total() - before
}

// For each pair that fails over, the survivor asks the leader and dials the receipt holders of its receipts.
// With ten partners for each server, a lab of 400 stalled no longer than b302a5a5.
func TestALostRackFailsOverFewPairs(t *testing.T) {
	const partners = 10
	v := admin.NewVolume{Size: 600 * sim.MiB, UnitSize: sim.MiB}
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 12, Servers: 36, Gateways: 2}, v, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		rack := s.SameRack(s.A)
		s.Isolate(true, rack...)
		time.Sleep(5 * time.Second)
		s.Expect(c, '1')
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		pairs := map[[2]string]bool{}
		for _, u := range units {
			if u.Degraded {
				pairs[[2]string{slices.Min(u.Copies), slices.Max(u.Copies)}] = true
			}
		}
		known.Bug(s, known.Always, len(pairs) > partners*len(rack), fmt.Sprintf("%d pairs failed over for %d servers", len(pairs), len(rack)))
	})
}

// One KiB for each would be 60 MiB for a server with 60,000.
func TestAServersReturnCostsLittleForUnitsThatWereNeverUsed(t *testing.T) {
	const few, many = 100, 2000
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: few * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		costOfAReturn := func(b byte) int64 {
			s.Must(s.Kill(s.B))
			s.Write(c, b)
			time.Sleep(10 * time.Second)
			cost := traffic(s, func() {
				s.Must(s.Start(s.B))
				time.Sleep(5 * time.Second)
			})
			s.Await("two copies of every unit", func() bool { return s.Status().Units.Degraded == 0 })
			s.Expect(c, b)
			return cost
		}
		small := costOfAReturn('1')
		s.Create(admin.NewVolume{Name: "unused", Size: (many - few) * sim.MiB, UnitSize: sim.MiB})
		time.Sleep(10 * time.Second)
		large := costOfAReturn('2')
		known.Bug(s, known.Always, large-small > (many-few)<<10, fmt.Sprintf("the nodes sent %d KiB for %d units, and %d KiB for %d", small>>10, few, large>>10, many))
	})
}

// If the loss comes from a network that is full, whatever the nodes add keeps it so.
func TestAFleetSendsNoMoreWhenEveryPortDropsPackets(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 4, Servers: 12, Gateways: 3}, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		idleWith := func(loss float64) int64 {
			for _, name := range s.Names {
				s.Net.Lose(name, loss)
			}
			time.Sleep(5 * time.Second)
			return traffic(s, func() { time.Sleep(5 * time.Second) })
		}
		calm, lossy := idleWith(0), idleWith(0.2)
		known.Bug(s, known.Always, lossy > calm+calm/4, fmt.Sprintf("with no request, the nodes sent %d KiB, and %d KiB before the loss", lossy>>10, calm>>10))
		idleWith(0)
		s.Whole()
		s.Expect(c, '1')
	})
}
