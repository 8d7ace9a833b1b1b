package sim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// madeUp stands in for a stopped server, and passes on records that the log never made.
type madeUp struct {
	Links *link.Node
	Self  cluster.Node
	// Rec is the unit's record as the log has it.
	Rec cluster.Unit
}

func (s *Story) StandIn(name string) *madeUp {
	s.Must(s.Kill(name))
	host, address := s.Net.Host(name), s.nodes[name].Address
	m := &madeUp{Links: s.Link(address.Identity, host, slog.New(slog.DiscardHandler))}
	m.Links.Serve(host.Listen(address.Addr))
	s.Cleanup(m.Links.Close)
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			m.Links.Learn(n.Address)
		}
		m.Self, m.Rec = state.Named(name).Node, state.UnitsOf(1)[0].Unit
	})
	return m
}

// Record returns a later record of the unit, signed with a key of the sender's own.
func (m *madeUp) Record(change func(*cluster.Unit)) *wire.Signed {
	rec := m.Rec
	rec.Epoch += 1000
	change(&rec)
	units := []cluster.Unit{rec}
	return &wire.Signed{Units: units, Signature: wire.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 0, units)[0][:ed25519.SignatureSize]}
}

func (m *madeUp) RefuseWith(kind wire.Kind, reply any) {
	m.Links.Handle(kind, func(call *link.Request) { call.Reply(wire.Stale, wire.Marshal(reply), buf.Buf{}) })
}

// "w1" and "w1+b" have one address, and so one identity, but are cut and stopped apart.

// Slowly makes whatever send sends take that long to arrive.
func (s *Story) Slowly(latency time.Duration, send func()) {
	conditions := simnet.DefaultConditions()
	conditions.Latency = latency
	s.Net.SetConditions(conditions)
	send()
	s.Net.SetConditions(simnet.DefaultConditions())
}

// slowConn delays what one connection sends, and no other's.
type slowConn struct {
	net.Conn
	s       *Story
	Latency time.Duration
}

func (c *slowConn) Write(p []byte) (n int, err error) {
	if c.Latency == 0 {
		return c.Conn.Write(p)
	}
	c.s.Slowly(c.Latency, func() { n, err = c.Conn.Write(p) })
	return n, err
}

// SlowConnect opens a connection whose bytes can be delayed.
func (s *Story) SlowConnect(workstation, gateway string) (*nbdclient.Client, *slowConn) {
	conn := &slowConn{s: s}
	return s.Open(func(ctx context.Context) (_ net.Conn, err error) {
		conn.Conn, err = s.Dial(workstation, gateway)(ctx)
		return conn, err
	}), conn
}

// FenceAttach has another attach of w1's identity look at the volume while w1 is cut off.
func (s *Story) FenceAttach() {
	s.Helper()
	rival, detach := s.Socket("w1+b")
	defer detach()
	var shared bool
	s.View(func(state *placement.State) { shared = state.VolumeNamed("v").Shared })
	s.ExpectAttachFencedBy(func() {
		looker := s.Open(rival)
		if looker.Disconnect(s.Context()); looker.Info().ReadOnly == shared { // an owner's process still runs on this host
			s.Fatalf("for the look, read-only is %v", shared)
		}
	})
}

// ExpectAttachFencedBy ends the story if a writer of w1's attach outlasts a look.
func (s *Story) ExpectAttachFencedBy(look func()) {
	s.Helper()
	writers := func() (all []cluster.Writer) {
		s.View(func(state *placement.State) { all = state.Ownership(state.VolumeNamed("v").ID).Writers })
		return all
	}
	before := writers()
	look()
	after := writers()
	unfenced := func(w cluster.Writer) bool {
		return w.Attach && w.Identity == "w1" && slices.ContainsFunc(after, w.Same)
	}
	if slices.ContainsFunc(before, unfenced) {
		s.Fatal("the attach was not fenced, so this test shows nothing")
	}
}

// PassName renames "v" to "archive" through the trash, even if it is open, and makes a new "v".
func (s *Story) PassName() {
	s.Helper()
	v := s.Volume()
	_, err := s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true})
	s.Must(err)
	_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: "archive"})
	s.Must(err)
	s.Create(admin.NewVolume{Name: "v", Size: v.Size, Shared: v.Shared})
}

// These are stories of a later connection that replaces those of its identity on a shared volume.

// ExpectHungUpOn checks that a request ended with its connection, and had no answer.
func (s *Story) ExpectHungUpOn(c *nbdclient.Client, outcome error) {
	s.Helper()
	if _, answered := outcome.(nbd.Errno); answered || outcome == nil {
		s.Fatalf("the request was answered: %v", outcome)
	}
	<-c.Closed()
}

// Rot flips a bit in every stored copy of the block on one server.
func (s *Story) Rot(server string, content []byte) {
	s.Helper()
	if s.RotWhere(server, len(content), func(page []byte) bool { return bytes.Equal(page, content) }) == 0 {
		s.Fatalf("%s has no such block", server)
	}
}

// RotWhere shows chosen the first bytes of each page in a server's data files, and flips a bit in those that it picks.
func (s *Story) RotWhere(server string, size int, chosen func(page []byte) bool) (flipped int) {
	s.Helper()
	d := s.Disk(server)
	names, err := d.List()
	s.Must(err)
	page := make([]byte, size)
	for _, name := range names {
		f, err := d.Open(name)
		s.Must(err)
		for _, at := range d.Written(name) {
			if _, err := f.ReadAt(page, at); err == nil && strings.HasPrefix(name, "data") && chosen(page) && d.FlipBit(name, at+99) {
				flipped++
			}
		}
		s.Must(f.Close())
	}
	return flipped
}
