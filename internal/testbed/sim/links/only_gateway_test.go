package links

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// These are stories of an attach that only one gateway can serve.

func TestAnAttachFindsItsOnlyGatewayWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		gateways int
		distance time.Duration
	}{{60, 0}, {120, 0}, {120, 30 * time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: c.gateways}, admin.NewVolume{}, func(s *sim.Story) {
				client, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(client, '1')
				s.Net.Delay("w1", c.distance)
				s.CutBetween(true, []string{"w1"}, s.Besides("g", fmt.Sprint("g", c.gateways)))
				s.Write(client, '2')
				s.Expect(client, '2')
			})
		})
	}
}

func TestAnAttachKeepsTheGatewaysOfBothSidesOfAPartition(t *testing.T) {
	const unit, units = 1 << 20, 48
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 30}, admin.NewVolume{Size: units * unit, UnitSize: unit}, func(s *sim.Story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		island := []string{s.A, s.B, "g17"}
		var far, near []int64
		for i, u := range placed {
			switch a, b := slices.Contains(u.Copies, s.A), slices.Contains(u.Copies, s.B); {
			case a && b:
				far = append(far, int64(i)*unit)
			case !a && !b:
				near = append(near, int64(i)*unit)
			}
		}
		if len(far) < 2 || len(near) < 2 {
			s.Fatalf("%d units lie on the far side, and %d on the near one", len(far), len(near))
		}
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		write := func(at int64) { s.Must(c.Write(sim.BlockOf('1'), at)) }
		for _, at := range slices.Concat(far, near) {
			write(at)
		}
		mainland := slices.DeleteFunc(slices.Concat(s.Named("m"), s.Named("g"), s.Named("s")), func(name string) bool { return slices.Contains(island, name) })
		s.CutBetween(true, island, mainland)
		write(far[0])
		write(near[0])
		for i := range 40 { // no other unit needs a lap of its own
			s.Within(time.Second, "a write to the far side", func() { write(far[i%len(far)]) })
			s.Within(time.Second, "a write to the near side", func() { write(near[i%len(near)]) })
			time.Sleep(time.Duration(i%4) * time.Second)
		}
	})
}

func TestADrainingGatewayServesAnAttachThatReachesNoOther(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.CutBetween(true, []string{"w1"}, s.Besides("g", "g1"))
		s.Write(c, '1')
		_, err := s.Admin().Drain(s.Context(), "g1", true)
		s.Must(err)
		for range 200 {
			s.Within(time.Second, "a write", func() { s.Write(c, '2') })
			time.Sleep(100 * time.Millisecond)
		}

		s.CutBetween(false, []string{"w1"}, s.Besides("g", "g1"))
		for range 100 {
			s.Write(c, '3')
			time.Sleep(100 * time.Millisecond)
		}
		// The attach may keep g1 as its spare, and then pings it at each beat. One write is 4.5 KB, and two are 9,053 bytes.
		const paddedPing, framing = 9 << 10, 128
		var sent int64
		for range 100 {
			before := s.Net.Sent("w1", "g1")
			s.Write(c, '4')
			if n := s.Net.Sent("w1", "g1") - before; n < paddedPing || n > paddedPing+framing {
				sent += n
			}
		}
		if sent >= int64(len(sim.BlockOf('4'))) {
			s.Errorf("%d bytes still went to the draining gateway", sent)
		}
	})
}
