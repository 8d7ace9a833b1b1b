package overload

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Reads that come fast enough take turns on two connections. Then the servers turn slow, and both fill.
func TestAnOwnerWhoseFastReadsFillAGatewayIsNotFenced(t *testing.T) {
	const depth = 64
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: depth * sim.MiB, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		owner, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(owner, '1')
		rival, detach := s.Socket("w1+b")
		defer detach()
		clients := []*nbdclient.Client{}
		for _, name := range []string{"w2", "w3"} {
			reader, detach := s.ConnectByAttach(name)
			defer detach()
			clients = append(clients, reader)
		}
		room := make([]byte, 16*sim.MiB)
		for range 20 {
			next := time.After(30 * time.Millisecond)
			s.Must(owner.Read(room, 0))
			<-next
		}
		throttle := func(rate int64) {
			for _, server := range s.Named("s") {
				s.Net.Throttle(server, rate)
			}
		}
		throttle(2 * sim.MiB)
		results := make(chan error, 3*depth)
		for _, c := range append(clients, owner) {
			for i := range int64(depth) {
				s.Must(c.Start(&nbdclient.Request{Command: load.Read, Offset: i * sim.MiB, Data: make([]byte, sim.MiB), Done: func(err error) { results <- err }}))
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if !s.Open(rival).Info().ReadOnly {
			s.Error("a live owner was fenced")
		}
		throttle(0)
		for range cap(results) {
			s.Must(<-results)
		}
	})
}
