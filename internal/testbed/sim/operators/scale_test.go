package operators

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

var gateways = flag.Int("gateways", 3, "the gateways in the test at scale, with 75 clients for each, and 10 servers for each 3")

// mostSent returns the KiB/s of the server or gateway that sends most in the next seconds.
func mostSent(s *sim.Story) (most float64) {
	const seconds = 4
	before := map[string]uint64{}
	for _, name := range append(s.Named("s"), s.Named("g")...) {
		before[name] = s.Process(name).Links.Stats().BytesSent
	}
	time.Sleep(seconds * time.Second)
	for name, sent := range before {
		most = max(most, float64(s.Process(name).Links.Stats().BytesSent-sent)/seconds/1024)
	}
	return most
}

func TestTopAndIncidentsAtScale(t *testing.T) {
	count := *gateways
	shape := sim.Shape{Managers: 3, Racks: max(5, count/6), Servers: count * 10 / 3, Gateways: count}
	sim.TellOn(t, shape, admin.NewVolume{Size: 200 << 20, UnitSize: 1 << 20, Readers: []string{"::/0"}}, func(s *sim.Story) {
		clients := make([]*nbdclient.Client, 75*count)
		everybody := func(f func(i int)) {
			var all sync.WaitGroup
			for i := range clients {
				all.Go(func() {
					time.Sleep(time.Second * time.Duration(i) / time.Duration(len(clients)))
					f(i)
				})
			}
			all.Wait()
		}
		read := func(i int) {
			if err := clients[i].Read(make([]byte, 4096), int64(i%200)<<20); err != nil {
				s.Error(err)
			}
		}
		time.Sleep(8 * time.Second)
		idle := mostSent(s)
		everybody(func(i int) { clients[i] = s.Connect(fmt.Sprint("w", i), fmt.Sprint("g", 1+i%count)) })
		time.Sleep(4 * time.Second)
		s.Logf("no node sends over %.1f KiB/s, or with %d idle clients, %.1f", idle, len(clients), mostSent(s))
		everybody(read)
		time.Sleep(time.Second)
		got := top(s, admin.TopFilter{})
		s.Logf("top has %d rows, of %+v", got.RowCount, got.Total)
		if idle > 64 || got.RowCount != len(clients) || got.Rows[len(clients)-1].Read == 0 || s.Status().Serving.Clients != len(clients) {
			s.Errorf("the status says %+v", s.Status().Serving)
		}

		for i := 1; i <= shape.Servers; i += shape.Racks {
			s.Must(s.Stop(fmt.Sprint("s", i), true))
		}
		time.Sleep(6 * time.Second)
		s.Log(soleIncident(s, "rack r1").Reactions)
	})
}
