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

// Eight reads fill the pool that all share. The other requests for the dead unit would fill their volume's part of the last.
func TestLargeRequestsWithNoRouteLeaveTheLastPoolFree(t *testing.T) {
	const clients, size = 14, nbd.MaxPayload
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 1}, admin.NewVolume{Size: 16 * size, UnitSize: size, Shared: true}, func(s *sim.Story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		healthy := int64(size * slices.IndexFunc(units, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.A) && !slices.Contains(u.Copies, s.B) }))
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		var stuck []func() error
		var last *nbdclient.Client
		room := make([]byte, size)
		for i := range clients {
			command := load.Read
			if i == clients-1 {
				command = load.Write
			}
			last = s.Connect(fmt.Sprint("w", i), "g1")
			done := make(chan error, 1)
			go func(c *nbdclient.Client) {
				if err := c.Start(&nbdclient.Request{Command: command, Data: room, Done: func(err error) { done <- err }}); err != nil {
					done <- err
				}
			}(last)
			stuck = append(stuck, func() error { return <-done })
			time.Sleep(10 * time.Millisecond)
		}
		c, data, got := s.Connect("w99", "g1"), bytes.Repeat([]byte{'1'}, 8*sim.MiB), make([]byte, 8*sim.MiB)
		s.Within(2*time.Second, "large requests for a healthy unit", func() {
			s.Must(c.Write(data, healthy))
			s.Must(c.Read(got, healthy))
		})
		s.Within(sim.Deadline+time.Second, "the errors", func() {
			for _, result := range stuck {
				s.ExpectError("a request with no route", result(), nbd.EIO)
			}
		})
		if s.Must(last.Read(got[:sim.MiB], healthy)); !bytes.Equal(got, data) {
			s.Error("the healthy unit does not hold what was written")
		}
	})
}
