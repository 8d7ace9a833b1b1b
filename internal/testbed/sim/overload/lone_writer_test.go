package overload

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// Heavy writers have more waiting than the port carries in three minutes, and units rejoin one after another meanwhile.
func TestALoneWritersPortNarrowsAsItsPartnerReturnsAndFailsNoWrite(t *testing.T) {
	const heavy, depth, size = 4, 48, 4 * 48 * sim.MiB
	volume := admin.NewVolume{Size: size, UnitSize: 8 * sim.MiB, Shared: true}
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, volume, func(s *sim.Story) {
		var clients []*nbdclient.Client
		for i := range heavy + 1 {
			clients = append(clients, s.Connect(fmt.Sprint("w", i), "g1"))
			s.Write(clients[i], '1')
		}
		s.Must(s.Kill(s.B))
		s.Fill(clients[0], 16, 1)
		s.Must(s.Start(s.B))
		s.Net.Throttle(s.A, sim.MiB)
		chunk := sim.ChunkOf(1)
		var longest time.Duration
		took, errs := sim.Flood(heavy*depth+1, func(i int) (err error) {
			if i < heavy*depth {
				return clients[i%heavy].Write(chunk, int64(i)*sim.MiB)
			}
			for at := int64(0); at < size && err == nil; at += volume.UnitSize {
				time.Sleep(time.Second)
				began := time.Now()
				err = clients[heavy].Write(sim.BlockOf('2'), at)
				longest = max(longest, time.Since(began))
			}
			return err
		})
		s.Logf("the longest write took %v, and the longest small one %v", slices.Max(took[:heavy*depth]), longest)
		s.Must(errors.Join(errs...))
	})
}

// A gateway has one window for all writes with one Route.
func TestWritesThatWaitForNoLearnerHaveARouteOfTheirOwn(t *testing.T) {
	sim.TellOfASlowRefill(t, func(s *sim.Story, _ *nbdclient.Client) {
		g := s.Impersonate("g2")
		g.IO.Scheduled, g.IO.Writer.Generation = true, g.Generation
		route := func() fair.Route {
			g.IO.Epoch = s.Record().Epoch
			g.IO.Writer.Seq++
			g.IO.Writer.LowWater = g.IO.Writer.Seq
			answer := make(chan wire.Timed)
			g.Links.Peer(s.A, link.Main).Call(wire.KindIO, g.IO.Append(nil), buf.Buf{B: sim.BlockOf('2')},
				func(code wire.Code, header []byte, _ buf.Buf) {
					if code != wire.OK {
						s.Error(code)
					}
					var timed wire.Timed
					timed.Cut(header)
					answer <- timed
				})
			return (<-answer).Route
		}
		alone := route()
		s.Must(s.Start(s.B))
		s.Await("the resync", func() bool { return s.Copied(s.A) > 0 })
		learning := route()
		s.Set("copy-rate-server", "1GiB") // before the impostor, which sends no reports, gets a verdict
		s.Await("the rejoin", func() bool { return !s.Unit().Degraded })
		if paired := route(); learning != alone || paired == alone {
			s.Errorf("the route is %v alone, %v with a learner, and %v with a secondary", alone, learning, paired)
		}
	})
}
