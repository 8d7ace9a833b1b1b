package overload

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// outage has many workstations ask one gateway for far more than it has memory for, all on units whose servers are dead.
type outage struct {
	*sim.Story
	clients []*nbdclient.Client // the first writes, and the rest read
	offsets []int64
	healthy int64 // an offset that has a route
	results chan error
}

func duringAnOutage(t *testing.T, script func(o *outage)) {
	const workstations, depth, unitSize = 16, 32, 4 * sim.MiB
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 1}, admin.NewVolume{Size: 64 * unitSize, UnitSize: unitSize}, func(s *sim.Story) {
		o := &outage{Story: s, results: make(chan error, workstations*depth)}
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		for _, u := range units {
			switch a, b := slices.Contains(u.Copies, s.A), slices.Contains(u.Copies, s.B); {
			case a && b:
				for at := int64(0); at < unitSize && len(o.offsets) < depth; at += sim.MiB {
					o.offsets = append(o.offsets, int64(u.Index)*unitSize+at)
				}
			case !a && !b:
				o.healthy = int64(u.Index) * unitSize
			}
		}
		if len(o.offsets) < depth || o.healthy == 0 {
			s.Fatal("the placement does not suit")
		}
		for i := range workstations {
			c, detach := s.ConnectByAttach(fmt.Sprint("w", i))
			defer detach()
			if o.clients = append(o.clients, c); i == 0 {
				s.Write(c, '0')
			}
		}
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		command, data := load.Write, bytes.Repeat([]byte{'1'}, sim.MiB)
		for _, c := range o.clients {
			for _, at := range o.offsets {
				s.Must(c.Start(&nbdclient.Request{Command: command, Offset: at, Data: data, Done: func(err error) { o.results <- err }}))
			}
			command, data = load.Read, make([]byte, sim.MiB)
		}
		script(o)
	})
}

func TestPiecesWithNoRouteHoldUpNoOthersAtAFullGateway(t *testing.T) {
	duringAnOutage(t, func(o *outage) {
		began := time.Now()
		for time.Since(began) < sim.Deadline/2 {
			took, errs := sim.Flood(len(o.clients), func(i int) error { return o.clients[i].Read(sim.BlockOf(0), o.healthy) })
			if slices.Max(took) > 2*time.Second || slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
				o.Errorf("reads of a healthy unit took %v, and gave %v", slices.Max(took), errs)
			}
			time.Sleep(time.Second)
		}
		for range cap(o.results) {
			o.ExpectError("a request with no route", <-o.results, nbd.EIO)
		}
		if took := time.Since(began); took > sim.Deadline+3*time.Second {
			o.Errorf("the last error came after %v", took)
		}
	})
}

func TestAWriteThatMadeWayLandsWhenItsRouteReturns(t *testing.T) {
	duringAnOutage(t, func(o *outage) {
		time.Sleep(3 * time.Second)
		o.Must(o.Start(o.A))
		o.Must(o.Start(o.B))
		for range cap(o.results) {
			o.Must(<-o.results)
		}
		got := make([]byte, sim.MiB)
		for _, at := range o.offsets {
			o.Must(o.clients[0].Read(got, at))
			if bytes.Count(got, []byte{'1'}) != sim.MiB {
				o.Errorf("the write at %d was acknowledged, and is not there", at)
			}
		}
	})
}
