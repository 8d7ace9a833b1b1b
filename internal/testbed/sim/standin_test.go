package sim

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
)

// outage has many workstations ask one gateway for far more than it has memory for, all on units whose servers are dead.
type outage struct {
	*story
	clients []*nbdclient.Client // the first writes, and the rest read
	offsets []int64
	healthy int64 // an offset that has a route
	results chan error
}

func duringAnOutage(t *testing.T, script func(o *outage)) {
	const workstations, depth, unitSize = 16, 32, 4 * mib
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 1}, admin.NewVolume{Size: 64 * unitSize, UnitSize: unitSize}, func(s *story) {
		o := &outage{story: s, results: make(chan error, workstations*depth)}
		units, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		for _, u := range units {
			switch a, b := slices.Contains(u.Copies, s.a), slices.Contains(u.Copies, s.b); {
			case a && b:
				for at := int64(0); at < unitSize && len(o.offsets) < depth; at += mib {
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
			c, detach := s.attach(fmt.Sprint("w", i))
			defer detach()
			if o.clients = append(o.clients, c); i == 0 {
				s.write(c, '0')
			}
		}
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		command, data := load.Write, bytes.Repeat([]byte{'1'}, mib)
		for _, c := range o.clients {
			for _, at := range o.offsets {
				s.must(c.Start(&nbdclient.Request{Command: command, Offset: at, Data: data, Done: func(err error) { o.results <- err }}))
			}
			command, data = load.Read, make([]byte, mib)
		}
		script(o)
	})
}

func TestPiecesWithNoRouteHoldUpNoOthersAtAFullGateway(t *testing.T) {
	duringAnOutage(t, func(o *outage) {
		began := time.Now()
		for time.Since(began) < deadline/2 {
			took, errs := flood(len(o.clients), func(i int) error { return o.clients[i].Read(blockOf(0), o.healthy) })
			if slices.Max(took) > 2*time.Second || slices.ContainsFunc(errs, func(err error) bool { return err != nil }) {
				o.Errorf("reads of a healthy unit took %v, and gave %v", slices.Max(took), errs)
			}
			time.Sleep(time.Second)
		}
		for range cap(o.results) {
			o.expectError("a request with no route", <-o.results, nbd.EIO)
		}
		if took := time.Since(began); took > deadline+3*time.Second {
			o.Errorf("the last error came after %v", took)
		}
	})
}

func TestAWriteThatMadeWayLandsWhenItsRouteReturns(t *testing.T) {
	duringAnOutage(t, func(o *outage) {
		time.Sleep(3 * time.Second)
		o.must(o.Start(o.a))
		o.must(o.Start(o.b))
		for range cap(o.results) {
			o.must(<-o.results)
		}
		got := make([]byte, mib)
		for _, at := range o.offsets {
			o.must(o.clients[0].Read(got, at))
			if bytes.Count(got, []byte{'1'}) != mib {
				o.Errorf("the write at %d was acknowledged, and is not there", at)
			}
		}
	})
}
