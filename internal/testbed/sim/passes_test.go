package sim

import (
	"log/slog"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// handmade makes an attach's calls to g1 one by one, whatever the rules.
type handmade struct {
	*story
	g1      *link.Peer
	cluster cluster.Nonce
}

func (s *story) byHand(name string, role cluster.Role) *handmade {
	links := s.link(cluster.Identity{Name: name, Role: role}, s.Net.Host(name+"+by-hand"), slog.New(slog.DiscardHandler))
	s.Cleanup(links.Close)
	links.Learn(s.gateways...)
	h := &handmade{story: s, g1: links.Peer("g1", link.Main)}
	s.View(func(state *placement.State) { h.cluster = state.Cluster() })
	return h
}

func (h *handmade) ask(q wire.Attach) wire.Attached {
	h.Helper()
	q.Cluster, q.Volume, q.Patient = h.cluster, "v", true
	a, err := link.Ask[wire.Attach, wire.Attached](h.Context(), h.g1, wire.KindAttach, q)
	h.must(err)
	return a
}

func (h *handmade) forward(io wire.IO, pass wire.Pass) wire.Code {
	var body buf.Buf
	if io.Op == wire.Write {
		body.B = blockOf('x')[:io.Length]
	}
	origin, answer := wire.Origin{Cluster: h.cluster, Pass: pass}, make(chan wire.Code, 1)
	h.g1.Call(wire.KindForward, origin.Append(io.Append(nil)), body, func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
	return <-answer
}

func writeUnder(g cluster.Generation) wire.IO {
	return wire.IO{Op: wire.Write, Unit: cluster.UnitOf(1, 0), Length: cluster.BlockSize, Writer: writers.Stamp{Generation: g, Seq: 100, LowWater: 100}}
}

func TestAWorkstationUsesOnlyTheNumbersThatItWasGiven(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		claim := func(h *handmade, w cluster.Writer) (registered, owning wire.Pass) {
			granted := h.ask(wire.Attach{Register: &wire.Register{Volume: 1, Writer: w}}).Registered
			w.Generation = granted.Generation
			if code := h.forward(writeUnder(w.Generation), *granted.Pass); code != wire.Denied {
				s.Errorf("a write before its writer owned the volume gave %v", code)
			}
			return *granted.Pass, *h.ask(wire.Attach{Own: &wire.Own{Volume: 1, Writer: w}}).Owning.Pass
		}
		barred, owner := s.byHand("w1", cluster.Client), s.byHand("w2", cluster.Client)
		_, old := claim(barred, cluster.Writer{Token: 1})
		s.release(false)
		_, current := claim(owner, cluster.Writer{Token: 2})

		raised, fencing := old, wire.IO{Op: wire.Read, Unit: cluster.UnitOf(1, 0), Length: cluster.BlockSize, Fence: current.Generation + 1}
		raised.Generation, raised.Fence = current.Generation, fencing.Fence
		for name, pass := range map[string]wire.Pass{"no pass": {}, "its old pass": old, "an altered pass": raised, "the owner's pass": current} {
			for _, io := range []wire.IO{writeUnder(current.Generation), writeUnder(current.Generation + 1), fencing} {
				if code := barred.forward(io, pass); code != wire.Denied {
					s.Errorf("with %s, %+v gave %v", name, io, code)
				}
			}
		}
		if code := barred.forward(writeUnder(old.Generation), old); code != wire.Displaced {
			s.Errorf("a write under its own generation gave %v", code)
		}
		reader := s.connect("w3", "g2")
		s.expect(reader, 0)
		if code := owner.forward(writeUnder(current.Generation), current); code != wire.OK {
			s.Errorf("the owner's write gave %v", code)
		}
		s.expect(reader, 'x')
	})
}

func TestAGoodbyeGivesAStrangerNothing(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"w1"}}, func(s *story) {
		stranger := s.byHand("w2", cluster.Client)
		if v := stranger.ask(wire.Attach{Leave: &wire.Leave{Volume: 1}}).Volume; v.Size != 0 || v.Writers != nil {
			s.Errorf("a workstation that may not read the volume was told %+v", v)
		}
		s.within(500*time.Millisecond, "the deletion", func() {
			_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{})
			s.must(err)
		})
	})
}

func TestAWorkstationsMadeUpReceiptStopsNothing(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		s.release(false)
		owner := s.connect("w2", "g2")
		s.write(owner, '2')
		read := wire.IO{Op: wire.Read, Unit: cluster.UnitOf(1, 0), Length: cluster.BlockSize}
		read.Seen.Head = cluster.Head{Epoch: s.record().Epoch, Seq: 1 << 40}
		barred := s.byHand("w1", cluster.Client)
		_ = barred.forward(read, wire.Pass{})
		s.write(owner, '3')
		barred.ask(wire.Attach{Receipts: wire.Receipts{read.Unit: read.Seen}})
		time.Sleep(time.Second)
		s.write(owner, '4')
	})
}
