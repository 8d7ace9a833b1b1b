package sim

import (
	"errors"
	"log/slog"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/transport/link"
)

func TestDeposedPrimaryAndItsGatewayGiveNoAnswers(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		inside, outside := s.connect("w1", "g1"), s.connect("w2", "g2")
		s.write(inside, '1')
		s.isolate(true, s.a, "g1")
		s.write(outside, '2')
		s.expectUnavailable(inside)
		s.expectError("a write", inside.Write(blockOf('3'), 0), nbd.EIO)
		s.isolate(false, s.a, "g1")
		s.whole()
		s.expect(inside, '2')
	})
}

// impostor speaks as a gateway, with whatever epoch and numbers the test chooses.
type impostor struct {
	*story
	links      *link.Node
	io         wire.IO
	generation cluster.Generation
}

func (s *story) impersonate(name string) *impostor {
	s.must(s.Stop(name, false))
	g := &impostor{story: s, generation: 1 << 30, links: s.link(cluster.Identity{Name: name, Role: cluster.Gateway}, s.Net.Host(name), slog.New(slog.DiscardHandler))}
	s.Cleanup(g.links.Close)
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			g.links.Learn(n.Address)
		}
		u := state.UnitsOf(state.VolumeNamed("v").ID)[0]
		g.io = wire.IO{Op: wire.Write, Unit: u.ID, Epoch: u.Epoch, Length: 4096}
	})
	return g
}

func (g *impostor) send(server string, b byte, seq, floor uint64, want wire.Code) {
	g.Helper()
	g.sendMarked(server, b, seq, floor, 0, want)
}

func (g *impostor) sendMarked(server string, b byte, seq, floor uint64, mark uint32, want wire.Code) {
	g.Helper()
	g.io.Writer = writers.Stamp{Generation: g.generation, Seq: seq, LowWater: floor, Mark: mark}
	answer := make(chan wire.Code, 1)
	g.links.Peer(server, link.Main).Call(wire.KindIO, g.io.Append(nil), buf.Buf{B: blockOf(b)},
		func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	if got := <-answer; !errors.Is(got, want) {
		g.Fatalf("write %d to %s: %v, want %v", seq, server, got, want)
	}
}

func TestOldEpochsAndOldNumbersNeverWrite(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		g := s.impersonate("g3")
		s.connect("w2", "g2") // which lends its generation
		s.View(func(state *placement.State) { g.generation = state.Ownership(g.io.Unit.Volume()).Writers[1].Generation })
		g.send(s.a, '2', 2, 2, wire.OK)
		s.write(c, '3')
		g.send(s.a, '2', 2, 2, wire.OK)
		g.send(s.a, '4', 1, 1, wire.Superseded)
		g.send(s.a, '4', 2+writers.Window, 2, wire.Invalid) // or the table could grow without end
		s.expect(c, '3')

		s.must(s.Stop(s.a, true))
		s.expect(c, '3')
		g.send(s.b, '5', 3, 2, wire.Stale)
		g.io.Epoch = s.unit().Epoch
		g.send(s.b, '2', 2, 2, wire.OK) // the new primary knows it for a duplicate
		s.expect(c, '3')
	})
}
