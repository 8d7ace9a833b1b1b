package sim

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// madeUp stands in for a stopped server, and passes on records that the log never made.
type madeUp struct {
	links *link.Node
	self  cluster.Node
	// rec is the unit's record as the log has it.
	rec cluster.Unit
}

func (s *story) standIn(name string) *madeUp {
	s.must(s.kill(name))
	host, address := s.Net.Host(name), s.nodes[name].Address
	m := &madeUp{links: s.link(address.Identity, host, slog.New(slog.DiscardHandler))}
	m.links.Serve(host.Listen(address.Addr))
	s.Cleanup(m.links.Close)
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			m.links.Learn(n.Address)
		}
		m.self, m.rec = state.Named(name).Node, state.UnitsOf(1)[0].Unit
	})
	return m
}

// record returns a later record of the unit, signed with a key of the sender's own.
func (m *madeUp) record(change func(*cluster.Unit)) *wire.Signed {
	rec := m.rec
	rec.Epoch += 1000
	change(&rec)
	units := []cluster.Unit{rec}
	return &wire.Signed{Units: units, Signature: wire.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 0, units)[0]}
}

func (m *madeUp) refuseWith(kind wire.Kind, reply any) {
	m.links.Handle(kind, func(call *link.Request) { call.Reply(wire.Stale, wire.Marshal(reply), buf.Buf{}) })
}

// A server that has no copy calls itself the only current one, to make each holder its learner.
func TestSelfDeclaredPrimaryOpensNoSession(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		servers := s.named("s")
		m := s.standIn(servers[slices.IndexFunc(servers, func(name string) bool { return name != s.a && name != s.b })])
		for name, holder := range map[string]cluster.NodeID{s.a: m.rec.Primary, s.b: m.rec.Secondary} {
			record := m.record(func(u *cluster.Unit) { u.Primary, u.Secondary, u.Degraded = m.self.ID, holder, true })
			for _, epoch := range []cluster.Epoch{m.rec.Epoch, record.Units[0].Epoch} {
				open := wire.Open{Session: wire.Session{Unit: m.rec.ID, Joined: m.self.Joined + 1000, Count: 1}, Epoch: epoch, Record: record}
				if _, err := link.Ask[wire.Open, wire.Opened](s.Context(), m.links.Peer(name, link.Main), wire.KindOpen, open); err == nil {
					s.Errorf("%s opened a session in epoch %d", name, epoch)
				}
			}
		}
		s.expect(c, '1')
		s.whole()
	})
}

// The secondary answers that the unit has moved away, which would have the primary delete its copy.
func TestMadeUpStaleReplyDropsNoCopy(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		m := s.standIn(s.b)
		m.links.Handle(wire.KindApply, func(call *link.Request) { call.Reply(wire.NoSession, nil, buf.Buf{}) })
		m.refuseWith(wire.KindOpen, wire.Opened{Record: m.record(func(u *cluster.Unit) { u.Primary = m.self.ID })})
		s.write(c, '2')
		time.Sleep(10 * time.Second)
		s.expect(c, '2')
	})
}

// The primary hands over with a record that leaves the secondary out.
func TestMadeUpCloseDropsNoCopy(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		m := s.standIn(s.a)
		peer := m.links.Peer(s.b, link.Main)
		open := wire.Open{Session: wire.Session{Unit: m.rec.ID, Joined: m.self.Joined, Count: 1 << 63}, Epoch: m.rec.Epoch}
		opened, err := link.Ask[wire.Open, wire.Opened](s.Context(), peer, wire.KindOpen, open)
		s.must(err)
		s.View(func(state *placement.State) { open.Epoch = state.Unit(m.rec.ID).Epoch })
		open.Session.Count, open.Head = open.Session.Count+1, opened.Head
		_, _ = link.Ask[wire.Open, wire.Opened](s.Context(), peer, wire.KindOpen, open)
		record := m.record(func(u *cluster.Unit) { u.Secondary = m.self.ID })
		_, err = link.Ask[wire.Close, struct{}](s.Context(), peer, wire.KindClose, wire.Close{Session: open.Session, Record: record})
		s.must(err)
		m.links.Close()
		time.Sleep(10 * time.Second)
		s.expect(c, '1')
	})
}

// A record from far ahead would make the gateway deaf to the log's.
func TestGatewayLearnsNoMadeUpRecord(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		m := s.standIn(s.a)
		m.refuseWith(wire.KindIO, m.record(func(u *cluster.Unit) { u.Degraded = true }))
		time.Sleep(50 * time.Millisecond)
		startWrite(s, c, '1')
		time.Sleep(200 * time.Millisecond)
		m.links.Close()
		s.expect(c, '1')
	})
}

// The same record comes as the answer to a hint, while the primary is paused for a moment.
func TestGatewayLearnsNoMadeUpTakeover(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		m, hinted := s.standIn(s.b), atomic.Bool{}
		link.Answer(m.links, wire.KindFailoverHint, func(context.Context, cluster.Identity, wire.FailoverHint) (wire.TakenOver, wire.Code) {
			hinted.Store(true)
			record := m.record(func(u *cluster.Unit) { u.Primary, u.Secondary, u.Degraded = u.Secondary, u.Primary, true })
			return wire.TakenOver{Records: []*wire.Signed{nil, record}}, wire.OK
		})
		s.must(s.Pause(s.a, true))
		startWrite(s, c, '1')
		s.await("a hint", hinted.Load)
		s.must(s.Pause(s.a, false))
		m.links.Close()
		s.expect(c, '1')
	})
}

// The roles swap while the primary and the client's gateway hear no manager,
// and no detour to one either. The secondary's word, signed, is enough for both.
func TestSignedRecordServesThoseThatHearNoManager(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(2 * time.Second) // for the leader to have a report from the secondary
		s.isolate(true, s.a, "g1")
		go func() { _, _ = s.Admin().Maintenance(s.Context(), s.a, true) }() // it answers only once catalogs have it, which may be too late
		for began := time.Now(); s.unit().Copies[0] != s.b; {
			if time.Since(began) > time.Minute {
				s.Fatal("maintenance did not hand the unit over")
			}
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(20 * time.Millisecond)
		if s.unit().Degraded {
			s.Fatal("the secondary went on alone, so this test shows nothing")
		}
		s.isolate(true, s.named("m")...)
		for _, name := range slices.Concat(s.named("s"), s.named("g")) {
			if name != s.a && name != "g1" {
				s.must(s.Cut([][2]string{{name, s.a}, {s.a, name}, {name, "g1"}, {"g1", name}}, false))
			}
		}
		time.Sleep(time.Second) // the new primary has closed the old one's session by now
		s.write(c, '2')
		s.expect(c, '2')
	})
}
