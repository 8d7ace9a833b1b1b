package overload

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Only its primary hears the secondary's machine, and the primary is the last to say so. So it is when both
// ports have just narrowed, and the pair's own writes fill them.
func TestAServerThatOnlyALatePartnerHearsIsNotGivenUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := warmedUp(s)
		for _, other := range slices.Concat(s.Named("m"), s.Named("g"), s.Named("s")) {
			if other != s.A && other != s.B {
				s.Must(s.Cut([][2]string{{other, s.B}, {s.B, other}}, true))
			}
		}
		s.Net.Delay(s.A, 40*time.Millisecond)
		s.Write(c, '2')
		time.Sleep(500 * time.Millisecond)
		s.BlamesNobody()
	})
}

// fillSpread writes all of sim.Spread at once.
func fillSpread(s *sim.Story, c *nbdclient.Client) {
	s.Helper()
	data := make([]byte, sim.MiB)
	_, errs := sim.Flood(int(sim.Spread.Size/sim.MiB), func(i int) error { return c.Write(data, int64(i)*sim.MiB) })
	s.Must(errors.Join(errs...))
}

// sentToServers counts all the bytes that nodes have sent them.
func sentToServers(s *sim.Story) (bytes int64) {
	for _, to := range s.Named("s") {
		for _, from := range s.Names {
			bytes += s.Net.Sent(from, to)
		}
	}
	return bytes
}

// The gateway's windows have grown on wide ports, so seconds of data enter the narrow ones at once.
// The client runs on the gateway's own host, so that only calls between nodes cross a port.
func TestPortsThatNarrowSuddenlyCauseNoDecisionAndLittleWaste(t *testing.T) {
	t.Parallel()
	for name, narrowed := range map[string]string{"servers": "s", "gateway": "g1"} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				c := s.Connect("g1", "g1")
				s.Write(c, '1')
				time.Sleep(2 * time.Second)
				fillSpread(s, c)
				for _, node := range s.Named(narrowed) {
					s.Net.Choke(node, sim.MiB)
				}
				before, began := sentToServers(s), time.Now()
				fillSpread(s, c)
				needed, sent := 2*sim.Spread.Size, sentToServers(s)-before
				s.Logf("the writes took %v, and %d%% of the bytes needed", time.Since(began).Round(time.Second), 100*sent/needed)
				if harm := s.Decided("degrade") + s.Decided("mark-down") + s.Decided("fence"); harm > 0 {
					s.Errorf("healthy nodes were dropped, marked down or fenced %d times", harm)
				}
				if named := s.NamedSlow(); len(named) > 0 {
					s.Errorf("the servers %v are named slow", named)
				}
				if narrowed == "g1" {
					s.BlamesNobodyBut("g1") // which is rightly named slow
				} else {
					s.BlamesNobody()
				}
				if sent > 2*needed {
					s.Errorf("the servers were sent %d MiB, and needed %d", sent/sim.MiB, needed/sim.MiB)
				}
			})
		})
	}
}

// Readers fill the gateways' ports as writers fill the servers'. So all who hear a server are late to say so.
func TestServersAndGatewaysThatNarrowTogetherLoseNoCopy(t *testing.T) {
	const chunks, workstations = 36, 6
	volume := admin.NewVolume{Size: chunks * sim.MiB, UnitSize: 4 * sim.MiB, Shared: true}
	known.Rarely(t, func(t *testing.T, report known.Report) {
		sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, volume, func(s *sim.Story) {
			var clients []*nbdclient.Client
			for i := range workstations {
				clients = append(clients, s.Connect(fmt.Sprint("w", i), fmt.Sprint("g", i%3+1)))
				s.Write(clients[i], '1')
			}
			time.Sleep(2 * time.Second)
			flood := func(withReads bool) {
				_, errs := sim.Flood(chunks, func(i int) error {
					if withReads && i%2 == 0 {
						return clients[i%workstations].Read(make([]byte, sim.MiB), int64(i)*sim.MiB)
					}
					return clients[i%workstations].Write(sim.ChunkOf(1), int64(i)*sim.MiB)
				})
				s.Must(errors.Join(errs...))
			}
			flood(false)
			for _, node := range slices.Concat(s.Named("s"), s.Named("g")) {
				s.Net.Choke(node, sim.MiB)
			}
			flood(true)
			harm := s.Decided("degrade") + s.Decided("mark-down") + s.Decided("fence")
			report(harm > 0, fmt.Sprintf("healthy nodes were dropped, marked down or fenced %d times", harm))
		})
	})
}

// This is a moment of that story, staged. A queue before a server makes it deaf for a time, and no gateway can speak for it.
func TestAServerIsNotGivenUpWhileQueuesHoldUpItsGatewaysToo(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := s.Connect("g1", "g1")
		s.Write(c, '1')
		time.Sleep(2 * time.Second)
		for _, gateway := range s.Named("g") {
			s.Net.Delay(gateway, time.Second)
		}
		time.Sleep(8 * time.Second)
		s.Deafen(s.B)
		outcome := s.BeginWrite(c, 0, 4096, '2')
		time.Sleep(4500 * time.Millisecond) // the write takes 3 s of that to reach the primary
		s.Isolate(false, s.B)
		for _, gateway := range s.Named("g") {
			s.Net.Delay(gateway, 0)
		}
		s.Must(outcome())
		if harm := s.Decided("degrade") + s.Decided("mark-down"); harm > 0 {
			s.Errorf("a healthy server was dropped or marked down %d times", harm)
		}
	})
}
