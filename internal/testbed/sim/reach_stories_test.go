package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func (s *story) besides(prefix string, not ...string) []string {
	return slices.DeleteFunc(s.named(prefix), func(name string) bool { return slices.Contains(not, name) })
}

// onFleets runs a story on a small cluster, and on one with too many relays to try them all.
func onFleets(t *testing.T, script func(s *story)) {
	for name, shape := range map[string]Shape{"small": shapes[0], "wide": {Managers: 3, Racks: 6, Servers: 36, Gateways: 6}} {
		t.Run(name, func(t *testing.T) { tellOn(t, shape, admin.NewVolume{}, script) })
	}
}

func TestALeaderThatOnlyAFollowerReachesStillDecides(t *testing.T) {
	onFleets(t, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		leader, g := s.Leader(), s.wholeGraph()
		near, far := s.besides("m", leader)[0], s.besides("m", leader)[1]
		g.sever(leader, near)
		g.sever(near, leader, far)
		g.sever(s.b)
		s.become(g)
		s.write(c, '2')

		c.Disconnect(s.Context())
		c = s.connect("w2", "g2")
		s.write(c, '3')
		s.expect(c, '3')
		if s.Leader() != leader {
			s.Errorf("%s leads in place of %s", s.Leader(), leader)
		}
	})
}

func TestAGatewayThatReachesOnlyTheSecondaryCostsNoCopy(t *testing.T) {
	onFleets(t, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		between, g := s.besides("s", s.a, s.b)[0], s.wholeGraph()
		g.sever("g1", between)
		g.sever(between, "g1", s.b)
		s.become(g)
		for range 40 {
			s.write(c, '2')
			s.expect(c, '2')
			time.Sleep(time.Second)
		}
		if u := s.unit(); s.decided("degrade") > 0 || !slices.Equal(u.Copies, []string{s.a, s.b}) || u.MovingTo != "" {
			s.Errorf("%d degraded-write approvals, and the unit is %+v", s.decided("degrade"), u)
		}
	})
}

func TestTheLongestPathServes(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		g, path := s.wholeGraph(), slices.Concat([]string{"g1"}, s.besides("", "g1", s.a), []string{s.a})
		for i, node := range path {
			g.sever(node, path[max(i-1, 0):min(i+2, len(path))]...)
		}
		s.become(g)
		s.within(recovery, "a write", func() {
			for began := time.Now(); c.Write(blockOf('2'), 0) != nil && time.Since(began) < recovery; {
			}
		})
		s.expect(c, '2')
	})
}

// The primary's requests still arrive, but it hears nothing except one gateway.
// If it were left with the only current copy, nobody would ever be served.
func TestACopyThatCannotHearTheManagersIsNotMadeTheOnlyOne(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		near, far := s.connect("w1", "g1"), s.connect("w2", "g2")
		s.write(near, '1')
		s.write(far, '1')
		g := s.wholeGraph()
		g.sever("g2", s.a)
		for _, other := range s.besides("", s.a, "g2") {
			g.cut[[2]string{other, s.a}] = true
		}
		s.become(g)
		startWrite(s, far, '2')
		time.Sleep(5 * time.Second)
		s.write(near, '3')
		s.expect(near, '3')
	})
}

func TestAttachIsServedThroughAFencedGatewayIfItReachesNoOther(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		pairs := [][2]string{{"w1", "g2"}, {"w1", "g3"}}
		for _, server := range s.named("s") {
			pairs = append(pairs, [2]string{"g1", server})
		}
		s.must(s.Cut(pairs, true))
		s.await("the fence", func() bool { return s.decided("fence") > 0 })
		time.Sleep(time.Second)
		s.within(prompt, "the first write", func() { s.write(c, '2') })
		s.within(10*time.Millisecond, "the next", func() { s.write(c, '3') })
		s.expect(c, '3')
	})
}

// All gateways but the last are cut off with the primary. They answer, and can do nothing.
func TestAttachFindsTheOneGatewayOnTheManagersSide(t *testing.T) {
	for name, owner := range map[string]bool{"owner": true, "new writer": false} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 8}, admin.NewVolume{}, func(s *story) {
				ctx, detach := context.WithCancel(s.Context())
				defer detach()
				dial, err := s.Attach(ctx, "w1", "v")
				s.must(err)
				c := &steadyClient{volume: "v", dial: dial}
				if owner {
					s.must(c.round(ctx, '1'))
				}
				s.isolate(true, append(s.besides("g", "g8"), s.a)...)
				s.within(10*time.Second, "a write", func() { s.must(c.round(ctx, '2')) })
				c.conn.Close()
			})
		})
	}
}

// A leader that has just lost its quorum must not log an approval. The entry would
// lie there uncommitted, and take effect under a later cut that it does not suit.
func TestALeaderWithoutAQuorumLeavesNoApprovalBehind(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		near, far := s.connect("w1", "g1"), s.connect("w2", "g2")
		s.write(near, '1')
		s.write(far, '1')
		leader := s.Leader()
		others, g := s.besides("m", leader), s.wholeGraph()
		g.sever(s.b)
		g.sever(others[0])
		g.sever(others[1])
		s.become(g)
		startWrite(s, far, '2')
		time.Sleep(5 * time.Second)

		g = s.wholeGraph()
		g.sever(s.a)
		g.sever(others[1])
		s.become(g)
		s.write(near, '3') // g2's write is still open, and may land before or after it
	})
}
