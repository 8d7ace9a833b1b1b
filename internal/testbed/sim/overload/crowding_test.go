package overload

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestVerySlowDisksFailNoRequestUnderAShortDeadline(t *testing.T) {
	const size, piece = 32 << 20, 128 << 10
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: 1 << 20, Shared: true}, func(s *sim.Story) {
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "2s"})
		s.Must(err)
		c, data := s.Connect("w1", "g1"), make([]byte, piece)
		s.Write(c, '1')
		s.SlowDisks(1200 * time.Millisecond)
		_, errs := sim.Flood(size/piece, func(i int) error { return c.Write(data, int64(i)*piece) })
		s.Must(errors.Join(errs...))
	})
}

// The client runs on the gateway's own host, so that only the gateway's calls fill its port.
func TestRequestsBehindANarrowGatewayPortOnlyWait(t *testing.T) {
	const size, piece = 24 * sim.MiB, sim.MiB
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		c := s.Connect("g1", "g1")
		s.Write(c, '1')
		s.Net.Choke("g1", sim.MiB)
		defer s.Net.Choke("g1", 0)
		took, errs := sim.Flood(size/piece, func(i int) error { return c.Write(make([]byte, piece), int64(i)*piece) })
		s.Must(errors.Join(errs...))
		if slices.Max(took) < sim.Deadline {
			s.Errorf("the longest wait was %v, which is no overload", slices.Max(took))
		}
	})
}

// Two workstations ask for more than the gateway reads at once, so their calls queue in their connections.
func TestAnOwnerWhoseRequestsQueueAtAFullGatewayIsNotFenced(t *testing.T) {
	const depth = 64
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: depth * sim.MiB, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		owner, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(owner, '1')
		reader, detach := s.ConnectByAttach("w2")
		defer detach()
		rival, detach := s.Socket("w1+b")
		defer detach()
		for _, server := range s.Named("s") {
			s.Net.Throttle(server, 2*sim.MiB)
		}
		results := make(chan error, 2*depth)
		for _, c := range []*nbdclient.Client{reader, owner} {
			for i := range int64(depth) {
				s.Must(c.Start(&nbdclient.Request{Command: load.Read, Offset: i * sim.MiB, Data: make([]byte, sim.MiB), Done: func(err error) { results <- err }}))
			}
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if !s.Open(rival).Info().ReadOnly {
			s.Error("a live owner was fenced")
		}
		for _, server := range s.Named("s") {
			s.Net.Throttle(server, 0)
		}
		for range cap(results) {
			s.Must(<-results)
		}
	})
}

// The queues at these ports have no end, so what is sent again only makes them longer.
func TestRequestsThroughAttachWaitForNarrowServerPorts(t *testing.T) {
	const size = 48 * sim.MiB
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, admin.NewVolume{Size: size, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		for _, server := range s.Named("s") {
			s.Net.Choke(server, sim.MiB)
			defer s.Net.Choke(server, 0)
		}
		overload(s, c, size)
	})
}

func TestRequestsThroughAttachWaitWhenEveryGatewaysPortIsNarrow(t *testing.T) {
	const size = 32 * sim.MiB
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, admin.NewVolume{Size: size, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		for _, gateway := range s.Named("g") {
			s.Net.Choke(gateway, sim.MiB)
			defer s.Net.Choke(gateway, 0)
		}
		overload(s, c, size)
	})
}

// overload reads and writes a volume's MiBs in turn, all at once. None may fail, though some must wait past the deadline.
func overload(s *sim.Story, c *nbdclient.Client, size int) {
	s.Helper()
	took, errs := sim.Flood(size/sim.MiB, func(i int) error {
		if i%2 == 0 {
			return c.Read(make([]byte, sim.MiB), int64(i)*sim.MiB)
		}
		return c.Write(make([]byte, sim.MiB), int64(i)*sim.MiB)
	})
	s.Must(errors.Join(errs...))
	if slices.Max(took) < sim.Deadline {
		s.Errorf("the longest wait was %v, which is no overload", slices.Max(took))
	}
}
