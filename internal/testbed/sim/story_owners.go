package sim

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"strings"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func (s *Story) TryExport(host, gateway, export string) (*nbdclient.Client, error) {
	conn, err := s.Dial(host, gateway)(s.Context())
	s.Must(err)
	return nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
}

// In these stories g1, which every attach asks first, misses a change. Workstations still reach it.

func (s *Story) EditAccess(e admin.AccessEdit) admin.AccessChange {
	s.Helper()
	e.Name = "v"
	v, err := s.Admin().EditAccess(s.Context(), e)
	s.Must(err)
	return v
}

// Impostor speaks as a gateway, with whatever epoch and numbers the test chooses.
type Impostor struct {
	*Story
	Links      *link.Node
	IO         wire.IO
	Generation cluster.Generation
}

func (s *Story) Impersonate(name string) *Impostor {
	s.Must(s.Stop(name, false))
	g := &Impostor{Story: s, Generation: 1 << 30, Links: s.Link(cluster.Identity{Name: name, Role: cluster.Gateway}, s.Net.Host(name), slog.New(slog.DiscardHandler))}
	s.Cleanup(g.Links.Close)
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			g.Links.Learn(n.Address)
		}
		u := state.UnitsOf(state.VolumeNamed("v").ID)[0]
		g.IO = wire.IO{Op: wire.Write, Unit: u.ID, Epoch: u.Epoch, Length: 4096}
	})
	return g
}

func (g *Impostor) Send(server string, b byte, seq, floor uint64, want wire.Code) {
	g.Helper()
	g.SendMarked(server, b, seq, floor, 0, want)
}

func (g *Impostor) SendMarked(server string, b byte, seq, floor uint64, mark uint32, want wire.Code) {
	g.Helper()
	g.IO.Writer = writers.Stamp{Generation: g.Generation, Seq: seq, LowWater: floor, Mark: mark}
	answer := make(chan wire.Code, 1)
	g.Links.Peer(server, link.Main).Call(wire.KindIO, g.IO.Append(nil), buf.Buf{B: BlockOf(b)},
		func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	if got := <-answer; !errors.Is(got, want) {
		g.Fatalf("write %d to %s: %v, want %v", seq, server, got, want)
	}
}

// These are stories of virtual machines that have one tag, and name each of their starts.

func (s *Story) Boot(dial load.Dialer, start string) *nbdclient.Client {
	s.Helper()
	return s.Tagged(dial, "guest/own/"+start)
}

// Socket runs `causeway attach`, and returns a way for the workstation's own program to reach it.
func (s *Story) Socket(workstation string) (dial load.Dialer, detach func()) {
	s.Helper()
	ctx, cancel := context.WithCancel(s.Context())
	dial, err := s.Attach(ctx, workstation, "v")
	s.Must(err)
	return dial, func() {
		cancel()
		time.Sleep(time.Second)
	}
}

// These are stories of clients that ask to own a volume as they open it.

func (s *Story) OpenToOwn(dial load.Dialer) *nbdclient.Client {
	s.Helper()
	c, err := s.OpenExport(dial, "v/guest/own/only")
	s.Must(err)
	return c
}

func (s *Story) Ownership() (o owners.Ownership) {
	s.View(func(state *placement.State) { o = state.Ownership(state.VolumeNamed("v").ID) })
	return o
}

func (s *Story) ExpectRefused(c *nbdclient.Client) {
	s.Helper()
	s.ExpectError("a write", c.Write(BlockOf('x'), 0), nbd.EPERM)
}

func (s *Story) Volume() admin.Volume {
	s.Helper()
	v, err := s.Admin().Volume(s.Context(), "v")
	s.Must(err)
	return v
}

func (s *Story) Release(noBar bool) {
	s.Helper()
	_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{NoBar: noBar})
	s.Must(err)
	time.Sleep(time.Second)
}

func (s *Story) Within(limit time.Duration, what string, do func()) {
	s.Helper()
	began := time.Now()
	if do(); time.Since(began) > limit {
		s.Errorf("%s took %v", what, time.Since(began))
	}
}

// Handmade makes an attach's calls to g1 one by one, whatever the rules.
type Handmade struct {
	*Story
	g1      *link.Peer
	cluster cluster.Nonce
}

func (s *Story) ByHand(name string, role cluster.Role) *Handmade {
	links := s.Link(cluster.Identity{Name: name, Role: role}, s.Net.Host(name+"+by-hand"), slog.New(slog.DiscardHandler))
	s.Cleanup(links.Close)
	links.Learn(s.Gateways...)
	h := &Handmade{Story: s, g1: links.Peer("g1", link.Main)}
	s.View(func(state *placement.State) { h.cluster = state.Cluster() })
	return h
}

func (h *Handmade) Ask(q wire.Attach) wire.Attached {
	h.Helper()
	a, err := h.TryAsk(q)
	h.Must(err)
	return a
}

func (h *Handmade) Forward(io wire.IO, pass wire.Pass) wire.Code {
	var body buf.Buf
	if io.Op == wire.Write {
		body.B = BlockOf('x')[:io.Length]
	}
	origin, answer := wire.Origin{Cluster: h.cluster, Pass: pass}, make(chan wire.Code, 1)
	h.g1.Call(wire.KindForward, origin.Append(io.Append(nil)), body, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	return <-answer
}

func WriteUnder(g cluster.Generation) wire.IO {
	return wire.IO{Op: wire.Write, Unit: cluster.UnitOf(1, 0), Length: cluster.BlockSize, Writer: writers.Stamp{Generation: g, Seq: 100, LowWater: 100}}
}

// These are stories of connections that must show that their client is still there.

// Begin starts a request, and returns a way to wait a minute for its answer.
func (s *Story) Begin(c *nbdclient.Client, r nbdclient.Request) (outcome func() error) {
	answered := make(chan error, 1)
	r.Done = func(err error) { answered <- err }
	s.Must(c.Start(&r))
	return func() (err error) {
		s.Helper()
		select {
		case err = <-answered:
		case <-time.After(time.Minute):
			s.Fatal("a request has had no answer for a minute")
		}
		return err
	}
}

func (s *Story) ExpectRefusal(err error, words string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		s.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func (s *Story) RemoveReader() {
	s.Helper()
	s.EditAccess(admin.AccessEdit{Remove: []string{NetworkOf("w1")}})
}

// These are stories of clients that lose a connection, keep their cache and connect again.

func (s *Story) OpenExport(dial load.Dialer, export string) (*nbdclient.Client, error) {
	s.Helper()
	conn, err := dial(s.Context())
	s.Must(err)
	c, err := nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	s.Cleanup(c.Close)
	s.reopen.Store(c, func() *nbdclient.Client {
		next, err := s.OpenExport(dial, export)
		s.Must(err)
		return next
	})
	return c, nil
}

// TakeOver makes the first write of a connection whose earlier one may have written since it opened. On a shared volume
// that must be hung up on, and then succeed on a new connection, as QEMU would repeat it. It returns the connection that wrote.
func (s *Story) TakeOver(c *nbdclient.Client, b byte) *nbdclient.Client {
	s.Helper()
	return s.TakeOverAt(c, b, 0)
}

func (s *Story) TakeOverAt(c *nbdclient.Client, b byte, offset int64) *nbdclient.Client {
	s.Helper()
	shared := false
	s.View(func(state *placement.State) { shared = state.VolumeNamed("v").Shared })
	if shared {
		s.ExpectHungUpOn(c, c.Write(BlockOf(b), offset))
		c = s.Reopen(c)
	}
	s.Must(c.Write(BlockOf(b), offset))
	return c
}

// Reopen connects again as a client did.
func (s *Story) Reopen(c *nbdclient.Client) *nbdclient.Client {
	s.Helper()
	open, _ := s.reopen.Load(c)
	return open.(func() *nbdclient.Client)()
}

// Readmit lets an identity write again.
func (s *Story) Readmit(identity string) {
	s.Helper()
	_, err := s.Admin().Readmit(s.Context(), "v", identity)
	s.Must(err)
}

func (s *Story) Tagged(dial load.Dialer, tag string) *nbdclient.Client {
	s.Helper()
	c, err := s.OpenExport(dial, "v/"+tag)
	s.Must(err)
	return c
}

// TakeTurn has another workstation write and leave.
func (s *Story) TakeTurn(b byte) {
	s.Helper()
	c := s.Connect("w2", "g2")
	s.Write(c, b)
	c.Disconnect(s.Context())
}

func NetworkOf(workstation string) string {
	return netip.PrefixFrom(simnet.Addr(workstation), 128).String()
}

// Unplug cuts a workstation off from every node.
func (s *Story) Unplug(on bool, workstation string) {
	var pairs [][2]string
	for _, node := range s.Names {
		pairs = append(pairs, [2]string{workstation, node}, [2]string{node, workstation})
	}
	s.Must(s.Cut(pairs, on))
}

// ForkHistory leaves '2' in the volume, and '1' in a quarantined copy on s.a.
func (s *Story) ForkHistory() {
	first := s.LoseDuringRefill()
	s.AcceptLoss(s.B)
	first = s.Remount(first)
	s.Write(first, '2')
	first.Disconnect(s.Context())
	s.Must(s.Start(s.A))
	time.Sleep(30 * time.Second)
}

// These are stories of plain clients with no tag.

func (s *Story) Untagged(dial load.Dialer) *nbdclient.Client {
	s.Helper()
	c, err := s.OpenExport(dial, "v")
	s.Must(err)
	return c
}

// TryAsk is Ask for a call that may be refused.
func (h *Handmade) TryAsk(q wire.Attach) (wire.Attached, error) {
	q.Cluster, q.Volume, q.Patient = h.cluster, "v", true
	return link.Ask[wire.Attach, wire.Attached](h.Context(), h.g1, wire.KindAttach, q)
}
