package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// These are stories of an attach that only one gateway can serve.

func TestAnAttachFindsItsOnlyGatewayWithinTheDeadline(t *testing.T) {
	for _, c := range []struct {
		gateways int
		distance time.Duration
	}{{60, 0}, {120, 0}, {120, 30 * time.Millisecond}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: c.gateways}, admin.NewVolume{}, func(s *story) {
				client, detach := s.attach("w1")
				defer detach()
				s.write(client, '1')
				s.Net.Delay("w1", c.distance)
				s.cutBetween(true, []string{"w1"}, s.besides("g", fmt.Sprint("g", c.gateways)))
				s.write(client, '2')
				s.expect(client, '2')
			})
		})
	}
}

func TestAnAttachKeepsTheGatewaysOfBothSidesOfAPartition(t *testing.T) {
	const unit, units = 1 << 20, 48
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 4, Gateways: 30}, admin.NewVolume{Size: units * unit, UnitSize: unit}, func(s *story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		island := []string{s.a, s.b, "g17"}
		var far, near []int64
		for i, u := range placed {
			switch a, b := slices.Contains(u.Copies, s.a), slices.Contains(u.Copies, s.b); {
			case a && b:
				far = append(far, int64(i)*unit)
			case !a && !b:
				near = append(near, int64(i)*unit)
			}
		}
		if len(far) < 2 || len(near) < 2 {
			s.Fatalf("%d units lie on the far side, and %d on the near one", len(far), len(near))
		}
		c, detach := s.attach("w1")
		defer detach()
		write := func(at int64) { s.must(c.Write(blockOf('1'), at)) }
		for _, at := range slices.Concat(far, near) {
			write(at)
		}
		mainland := slices.DeleteFunc(slices.Concat(s.named("m"), s.named("g"), s.named("s")), func(name string) bool { return slices.Contains(island, name) })
		s.cutBetween(true, island, mainland)
		write(far[0])
		write(near[0])
		for i := range 40 { // no other unit needs a lap of its own
			s.within(time.Second, "a write to the far side", func() { write(far[i%len(far)]) })
			s.within(time.Second, "a write to the near side", func() { write(near[i%len(near)]) })
			time.Sleep(time.Duration(i%4) * time.Second)
		}
	})
}

func TestADrainingGatewayServesAnAttachThatReachesNoOther(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.cutBetween(true, []string{"w1"}, s.besides("g", "g1"))
		s.write(c, '1')
		_, err := s.Admin().Drain(s.Context(), "g1", true)
		s.must(err)
		for range 200 {
			s.within(time.Second, "a write", func() { s.write(c, '2') })
			time.Sleep(100 * time.Millisecond)
		}

		s.cutBetween(false, []string{"w1"}, s.besides("g", "g1"))
		for range 100 {
			s.write(c, '3')
			time.Sleep(100 * time.Millisecond)
		}
		before := s.Net.Sent("w1", "g1")
		for range 100 {
			s.write(c, '4')
		}
		if sent := s.Net.Sent("w1", "g1") - before; sent >= int64(len(blockOf('4'))) {
			s.Errorf("%d bytes still went to the draining gateway", sent)
		}
	})
}
