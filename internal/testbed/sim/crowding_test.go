package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func TestVerySlowDisksFailNoRequestUnderAShortDeadline(t *testing.T) {
	const size, piece = 32 << 20, 128 << 10
	tell(t, admin.NewVolume{Size: size, UnitSize: 1 << 20, Shared: true}, func(s *story) {
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "2s"})
		s.must(err)
		c, data := s.connect("w1", "g1"), make([]byte, piece)
		s.write(c, '1')
		s.slowDisks(1200 * time.Millisecond)
		_, errs := flood(size/piece, func(i int) error { return c.Write(data, int64(i)*piece) })
		s.must(errors.Join(errs...))
	})
}

// The client runs on the gateway's own host, so that only the gateway's calls fill its port.
func TestRequestsBehindANarrowGatewayPortOnlyWait(t *testing.T) {
	const size, piece = 24 * mib, mib
	tell(t, admin.NewVolume{Size: size, UnitSize: 4 * mib}, func(s *story) {
		c := s.connect("g1", "g1")
		s.write(c, '1')
		s.Net.Choke("g1", mib)
		defer s.Net.Choke("g1", 0)
		took, errs := flood(size/piece, func(i int) error { return c.Write(make([]byte, piece), int64(i)*piece) })
		s.must(errors.Join(errs...))
		if slices.Max(took) < deadline {
			s.Errorf("the longest wait was %v, which is no overload", slices.Max(took))
		}
	})
}

// Two workstations ask for more than the gateway reads at once, so their calls queue in their connections.
func TestAnOwnerWhoseRequestsQueueAtAFullGatewayIsNotFenced(t *testing.T) {
	const depth = 64
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: depth * mib, UnitSize: 4 * mib}, func(s *story) {
		owner, detach := s.attach("w1")
		defer detach()
		s.write(owner, '1')
		reader, detach := s.attach("w2")
		defer detach()
		rival, detach := s.socket("w1+b")
		defer detach()
		for _, server := range s.named("s") {
			s.Net.Throttle(server, 2*mib)
		}
		results := make(chan error, 2*depth)
		for _, c := range []*nbdclient.Client{reader, owner} {
			for i := range int64(depth) {
				s.must(c.Start(&nbdclient.Request{Command: load.Read, Offset: i * mib, Data: make([]byte, mib), Done: func(err error) { results <- err }}))
			}
			time.Sleep(100 * ms)
		}
		time.Sleep(time.Second)
		if !s.open(rival).Info().ReadOnly {
			s.Error("a live owner was fenced")
		}
		for _, server := range s.named("s") {
			s.Net.Throttle(server, 0)
		}
		for range cap(results) {
			s.must(<-results)
		}
	})
}

// The queues at these ports have no end, so what is sent again only makes them longer.
func TestRequestsThroughAttachWaitForNarrowServerPorts(t *testing.T) {
	const size = 32 * mib
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, admin.NewVolume{Size: size, UnitSize: 4 * mib}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		for _, server := range s.named("s") {
			s.Net.Choke(server, mib)
			defer s.Net.Choke(server, 0)
		}
		s.overload(c, size)
	})
}

func TestRequestsThroughAttachWaitWhenEveryGatewaysPortIsNarrow(t *testing.T) {
	const size = 32 * mib
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 3}, admin.NewVolume{Size: size, UnitSize: 4 * mib}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		for _, gateway := range s.named("g") {
			s.Net.Choke(gateway, mib)
			defer s.Net.Choke(gateway, 0)
		}
		s.overload(c, size)
	})
}

// overload reads and writes a volume's MiBs in turn, all at once. None may fail, though some must wait past the deadline.
func (s *story) overload(c *nbdclient.Client, size int) {
	s.Helper()
	took, errs := flood(size/mib, func(i int) error {
		if i%2 == 0 {
			return c.Read(make([]byte, mib), int64(i)*mib)
		}
		return c.Write(make([]byte, mib), int64(i)*mib)
	})
	s.must(errors.Join(errs...))
	if slices.Max(took) < deadline {
		s.Errorf("the longest wait was %v, which is no overload", slices.Max(took))
	}
}
