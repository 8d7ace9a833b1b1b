package sim

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"causeway/internal/admin"
	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/link"
	"causeway/internal/nbd"
	"causeway/internal/placement"
	"causeway/internal/wire"
	"causeway/internal/writers"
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

func TestWriteHeldInAPausedGatewayNeverLands(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		old := s.connect("w1", "g1")
		s.write(old, '1')
		s.must(s.Pause("g1", true))
		startWrite(s, old, '2')
		c := s.connect("w1", "g2")
		s.write(c, '3')
		s.must(s.Pause("g1", false))
		time.Sleep(20 * time.Second)
		s.expect(c, '3')
	})
}

// The write is still being retried when its client reconnects to the same
// gateway and writes the block again.
func TestWriteOfADeadConnectionLandsFirstOrNever(t *testing.T) {
	for name, shared := range map[string]bool{"one writer": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				for round := range byte(20) {
					old, c := s.connect("w1", "g1"), s.connect("w1", "g1")
					s.write(old, 0)
					s.isolate(true, "g1")
					startWrite(s, old, 'x')
					old.Close()
					time.Sleep(time.Duration(round) * 7 * time.Millisecond)
					startWrite(s, c, round+1)
					s.isolate(false, "g1")
					time.Sleep(3 * time.Second)
					s.expect(c, round+1)
				}
			})
		})
	}
}

func TestNewerWriterTakesTheWholeVolume(t *testing.T) {
	tell(t, admin.NewVolume{Size: 16 << 20, UnitSize: 1 << 20}, func(s *story) {
		first := s.connect("w1", "g1")
		s.write(first, '1')
		second := s.connect("w2", "g2")
		s.expect(second, '1')
		s.write(first, '2') // a reader disturbs nobody
		s.write(second, '3')
		s.expectError("the older writer's write", first.Write(blockOf('4'), 15<<20), nbd.EPERM)
		s.expect(first, '3')
		s.write(s.connect("w1", "g1"), '5') // a new connection does not join the displaced writer
	})
}

// impostor speaks as a gateway, with whatever epoch and numbers the test chooses.
type impostor struct {
	*story
	links *link.Node
	io    wire.IO
}

func (s *story) impersonate(name string) *impostor {
	s.must(s.Stop(name, false))
	g := &impostor{story: s, links: s.link(cluster.Identity{Name: name, Role: cluster.Gateway}, s.Net.Host(name), slog.New(slog.DiscardHandler))}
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
	g.io.Writer = writers.Stamp{Generation: 1 << 30, Seq: seq, Floor: floor}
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

// The client gives a gateway up without its noticing, leaves a write held in a
// second one, and comes back to the first, where its old writer still is.
func TestWriteHeldElsewhereNeverLandsAfterAReturn(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		elsewhere := s.connect("w1", "g2")
		s.must(s.Pause("g2", true))
		startWrite(s, elsewhere, '2')
		c := s.connect("w1", "g1")
		s.write(c, '3')
		s.must(s.Pause("g2", false))
		time.Sleep(20 * time.Second)
		s.expect(c, '3')
		s.write(c, '4')
	})
}

func TestReaderAtAWritersAddressDisturbsNobody(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		first := s.connect("w1", "g1")
		s.write(first, '1')
		second := s.connect("w2", "g2")
		s.expect(s.connect("w1", "g1"), '1')
		s.write(first, '2')
		s.write(second, '3')
		s.expectError("the older writer's write", first.Write(blockOf('4'), 0), nbd.EPERM)
	})
}

// A cut holds a write and its connection's close. The client's next connection
// gets through first, to the same gateway.
func TestWriteHeldByACutNeverLandsLate(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		for round := range byte(20) {
			old := s.connect("w1", "g1")
			s.write(old, '1')
			s.Net.Cut("w1", "g1")
			startWrite(s, old, 'x')
			old.Close()
			c := s.connect("w2", "g1") // the simulated hosts share one address
			s.write(c, round)
			s.Net.Heal("w1", "g1")
			time.Sleep(5 * time.Second)
			s.expect(c, round)
		}
	})
}
