package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// Reads that come fast enough take turns on two connections. Then the servers turn slow, and both fill.
func TestAnOwnerWhoseFastReadsFillAGatewayIsNotFenced(t *testing.T) {
	const depth = 64
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: depth * mib, UnitSize: 4 * mib}, func(s *story) {
		owner, detach := s.attach("w1")
		defer detach()
		s.write(owner, '1')
		rival, detach := s.socket("w1+b")
		defer detach()
		clients := []*nbdclient.Client{}
		for _, name := range []string{"w2", "w3"} {
			reader, detach := s.attach(name)
			defer detach()
			clients = append(clients, reader)
		}
		room := make([]byte, 16*mib)
		for range 20 {
			next := time.After(30 * ms)
			s.must(owner.Read(room, 0))
			<-next
		}
		throttle := func(rate int64) {
			for _, server := range s.named("s") {
				s.Net.Throttle(server, rate)
			}
		}
		throttle(2 * mib)
		results := make(chan error, 3*depth)
		for _, c := range append(clients, owner) {
			for i := range int64(depth) {
				s.must(c.Start(&nbdclient.Request{Command: load.Read, Offset: i * mib, Data: make([]byte, mib), Done: func(err error) { results <- err }}))
			}
			time.Sleep(10 * ms)
		}
		time.Sleep(time.Second)
		if !s.open(rival).Info().ReadOnly {
			s.Error("a live owner was fenced")
		}
		throttle(0)
		for range cap(results) {
			s.must(<-results)
		}
	})
}
