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

// Eight reads fill the pool that all share. The other requests for the dead unit would fill their volume's part of the last.
func TestLargeRequestsWithNoRouteLeaveTheLastPoolFree(t *testing.T) {
	const clients, size = 14, nbd.MaxPayload
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 1}, admin.NewVolume{Size: 16 * size, UnitSize: size, Shared: true}, func(s *story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		healthy := int64(size * slices.IndexFunc(units, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.a) && !slices.Contains(u.Copies, s.b) }))
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		var stuck []func() error
		var last *nbdclient.Client
		room := make([]byte, size)
		for i := range clients {
			command := load.Read
			if i == clients-1 {
				command = load.Write
			}
			last = s.connect(fmt.Sprint("w", i), "g1")
			done := make(chan error, 1)
			go func(c *nbdclient.Client) {
				if err := c.Start(&nbdclient.Request{Command: command, Data: room, Done: func(err error) { done <- err }}); err != nil {
					done <- err
				}
			}(last)
			stuck = append(stuck, func() error { return <-done })
			time.Sleep(10 * ms)
		}
		c, data, got := s.connect("w99", "g1"), bytes.Repeat([]byte{'1'}, 8*mib), make([]byte, 8*mib)
		s.within(2*time.Second, "large requests for a healthy unit", func() {
			s.must(c.Write(data, healthy))
			s.must(c.Read(got, healthy))
		})
		s.within(deadline+time.Second, "the errors", func() {
			for _, result := range stuck {
				s.expectError("a request with no route", result(), nbd.EIO)
			}
		})
		if s.must(last.Read(got[:mib], healthy)); !bytes.Equal(got, data) {
			s.Error("the healthy unit does not hold what was written")
		}
	})
}
