package links

import (
	"context"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// onFleets runs a story on a small cluster, and on one with too many relays to try them all.
func onFleets(t *testing.T, script func(s *sim.Story)) {
	for name, shape := range map[string]sim.Shape{"small": sim.Shapes[0], "wide": {Managers: 3, Racks: 6, Servers: 36, Gateways: 6}} {
		t.Run(name, func(t *testing.T) { sim.TellOn(t, shape, admin.NewVolume{}, script) })
	}
}

func TestALeaderThatOnlyAFollowerReachesStillDecides(t *testing.T) {
	t.Parallel()
	onFleets(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		leader, g := s.Leader(), s.WholeGraph()
		near, far := s.Besides("m", leader)[0], s.Besides("m", leader)[1]
		g.Sever(leader, near)
		g.Sever(near, leader, far)
		g.Sever(s.B)
		become(s, g)
		s.Write(c, '2')

		c.Disconnect(s.Context())
		c = s.Connect("w2", "g2")
		s.Write(c, '3')
		s.Expect(c, '3')
		if s.Leader() != leader {
			s.Errorf("%s leads in place of %s", s.Leader(), leader)
		}
	})
}

func TestAGatewayThatReachesOnlyTheSecondaryCostsNoCopy(t *testing.T) {
	t.Parallel()
	onFleets(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		between, g := s.Besides("s", s.A, s.B)[0], s.WholeGraph()
		g.Sever("g1", between)
		g.Sever(between, "g1", s.B)
		become(s, g)
		for range 40 {
			s.Write(c, '2')
			s.Expect(c, '2')
			time.Sleep(time.Second)
		}
		if u := s.Unit(); s.Decided("degrade") > 0 || !slices.Equal(u.Copies, []string{s.A, s.B}) || u.MovingTo != "" {
			s.Errorf("%d degraded-write approvals, and the unit is %+v", s.Decided("degrade"), u)
		}
	})
}

func TestTheLongestPathServes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		g, path := s.WholeGraph(), slices.Concat([]string{"g1"}, s.Besides("", "g1", s.A), []string{s.A})
		for i, node := range path {
			g.Sever(node, path[max(i-1, 0):min(i+2, len(path))]...)
		}
		become(s, g)
		s.Within(sim.Recovery, "a write", func() {
			for began := time.Now(); c.Write(sim.BlockOf('2'), 0) != nil && time.Since(began) < sim.Recovery; {
			}
		})
		s.Expect(c, '2')
	})
}

// The primary's requests still arrive, but it hears nothing except one gateway.
// If it were left with the only current copy, nobody would ever be served.
func TestACopyThatCannotHearTheManagersIsNotMadeTheOnlyOne(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		near, far := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(near, '1')
		s.Write(far, '1')
		g := s.WholeGraph()
		g.Sever("g2", s.A)
		for _, other := range s.Besides("", s.A, "g2") {
			g.Cut[[2]string{other, s.A}] = true
		}
		become(s, g)
		sim.StartWrite(s, far, '2')
		time.Sleep(5 * time.Second)
		s.Write(near, '3')
		s.Expect(near, '3')
	})
}

func TestAttachIsServedThroughAFencedGatewayIfItReachesNoOther(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		pairs := [][2]string{{"w1", "g2"}, {"w1", "g3"}}
		for _, server := range s.Named("s") {
			pairs = append(pairs, [2]string{"g1", server})
		}
		s.Must(s.Cut(pairs, true))
		s.Await("the fence", func() bool { return s.Decided("fence") > 0 })
		time.Sleep(time.Second)
		s.Within(sim.Prompt, "the first write", func() { s.Write(c, '2') })
		s.Within(10*time.Millisecond, "the next", func() { s.Write(c, '3') })
		s.Expect(c, '3')
	})
}

// All gateways but the last are cut off with the primary. They answer, and can do nothing.
func TestAttachFindsTheOneGatewayOnTheManagersSide(t *testing.T) {
	t.Parallel()
	for name, owner := range map[string]bool{"owner": true, "new writer": false} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 8}, admin.NewVolume{}, func(s *sim.Story) {
				ctx, detach := context.WithCancel(s.Context())
				defer detach()
				dial, err := s.Attach(ctx, "w1", "v")
				s.Must(err)
				c := &sim.SteadyClient{Volume: "v", Dial: dial}
				if owner {
					s.Must(c.Round(ctx, '1'))
				}
				s.Isolate(true, append(s.Besides("g", "g8"), s.A)...)
				s.Within(10*time.Second, "a write", func() { s.Must(c.Round(ctx, '2')) })
				c.Conn.Close()
			})
		})
	}
}

// A leader that has just lost its quorum must not log an approval. The entry would
// lie there uncommitted, and take effect under a later cut that it does not suit.
func TestALeaderWithoutAQuorumLeavesNoApprovalBehind(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		near, far := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(near, '1')
		s.Write(far, '1')
		leader := s.Leader()
		others, g := s.Besides("m", leader), s.WholeGraph()
		g.Sever(s.B)
		g.Sever(others[0])
		g.Sever(others[1])
		become(s, g)
		sim.StartWrite(s, far, '2')
		time.Sleep(5 * time.Second)

		g = s.WholeGraph()
		g.Sever(s.A)
		g.Sever(others[1])
		become(s, g)
		s.Write(near, '3') // g2's write is still open, and may land before or after it
	})
}
