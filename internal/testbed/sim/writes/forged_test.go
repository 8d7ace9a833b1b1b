package writes

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// A server that has no copy calls itself the only current one, to make each holder its learner.
func TestSelfDeclaredPrimaryOpensNoSession(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		servers := s.Named("s")
		m := s.StandIn(servers[slices.IndexFunc(servers, func(name string) bool { return name != s.A && name != s.B })])
		for name, holder := range map[string]cluster.NodeID{s.A: m.Rec.Primary, s.B: m.Rec.Secondary} {
			record := m.Record(func(u *cluster.Unit) { u.Primary, u.Secondary, u.Degraded = m.Self.ID, holder, true })
			for _, epoch := range []cluster.Epoch{m.Rec.Epoch, record.Units[0].Epoch} {
				open := wire.Open{Session: wire.Session{Unit: m.Rec.ID, Joined: m.Self.Joined + 1000, Count: 1}, Epoch: epoch, Record: record}
				if _, err := link.Ask[wire.Open, wire.Opened](s.Context(), m.Links.Peer(name, link.Main), wire.KindOpen, open); err == nil {
					s.Errorf("%s opened a session in epoch %d", name, epoch)
				}
			}
		}
		s.Expect(c, '1')
		s.Whole()
	})
}

// The secondary answers that the unit has moved away, which would have the primary delete its copy.
func TestMadeUpStaleReplyDropsNoCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		m := s.StandIn(s.B)
		m.Links.Handle(wire.KindApply, func(call *link.Request) { call.Reply(wire.NoSession, nil, buf.Buf{}) })
		m.RefuseWith(wire.KindOpen, wire.Opened{Record: m.Record(func(u *cluster.Unit) { u.Primary = m.Self.ID })})
		s.Write(c, '2')
		time.Sleep(10 * time.Second)
		s.Expect(c, '2')
	})
}

// The primary hands over with a record that leaves the secondary out.
func TestMadeUpCloseDropsNoCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		m := s.StandIn(s.A)
		peer := m.Links.Peer(s.B, link.Main)
		open := wire.Open{Session: wire.Session{Unit: m.Rec.ID, Joined: m.Self.Joined, Count: 1 << 63}, Epoch: m.Rec.Epoch}
		opened, err := link.Ask[wire.Open, wire.Opened](s.Context(), peer, wire.KindOpen, open)
		s.Must(err)
		s.View(func(state *placement.State) { open.Epoch = state.Unit(m.Rec.ID).Epoch })
		open.Session.Count, open.Head = open.Session.Count+1, opened.Head
		_, _ = link.Ask[wire.Open, wire.Opened](s.Context(), peer, wire.KindOpen, open)
		record := m.Record(func(u *cluster.Unit) { u.Secondary = m.Self.ID })
		_, err = link.Ask[wire.Close, struct{}](s.Context(), peer, wire.KindClose, wire.Close{Session: open.Session, Record: record})
		s.Must(err)
		m.Links.Close()
		time.Sleep(10 * time.Second)
		s.Expect(c, '1')
	})
}

// A record from far ahead would make the gateway deaf to the log's.
func TestGatewayLearnsNoMadeUpRecord(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		m := s.StandIn(s.A)
		m.RefuseWith(wire.KindIO, m.Record(func(u *cluster.Unit) { u.Degraded = true }))
		time.Sleep(50 * time.Millisecond)
		sim.StartWrite(s, c, '1')
		time.Sleep(200 * time.Millisecond)
		m.Links.Close()
		s.Expect(c, '1')
	})
}

// The same record comes as the answer to a hint, while the primary is paused for a moment.
func TestGatewayLearnsNoMadeUpTakeover(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		m, hinted := s.StandIn(s.B), atomic.Bool{}
		link.Answer(m.Links, wire.KindFailoverHint, func(context.Context, cluster.Identity, wire.FailoverHint) (wire.TakenOver, wire.Code) {
			hinted.Store(true)
			record := m.Record(func(u *cluster.Unit) { u.Primary, u.Secondary, u.Degraded = u.Secondary, u.Primary, true })
			return wire.TakenOver{Records: []*wire.Signed{nil, record}}, wire.OK
		})
		s.Must(s.Pause(s.A, true))
		sim.StartWrite(s, c, '1')
		s.Await("a hint", hinted.Load)
		s.Must(s.Pause(s.A, false))
		m.Links.Close()
		s.Expect(c, '1')
	})
}

// The roles swap while the primary and the client's gateway hear no manager,
// and no detour to one either. The secondary's word, signed, is enough for both.
func TestSignedRecordServesThoseThatHearNoManager(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(2 * time.Second) // for the leader to have a report from the secondary
		s.Isolate(true, s.A, "g1")
		go func() { _, _ = s.Admin().Maintenance(s.Context(), s.A, true) }() // it answers only once catalogs have it, which may be too late
		for began := time.Now(); s.Unit().Copies[0] != s.B; {
			if time.Since(began) > time.Minute {
				s.Fatal("maintenance did not hand the unit over")
			}
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(20 * time.Millisecond)
		if s.Unit().Degraded {
			s.Fatal("the secondary went on alone, so this test shows nothing")
		}
		s.Isolate(true, s.Named("m")...)
		for _, name := range slices.Concat(s.Named("s"), s.Named("g")) {
			if name != s.A && name != "g1" {
				s.Must(s.Cut([][2]string{{name, s.A}, {s.A, name}, {name, "g1"}, {"g1", name}}, false))
			}
		}
		time.Sleep(time.Second) // the new primary has closed the old one's session by now
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}
