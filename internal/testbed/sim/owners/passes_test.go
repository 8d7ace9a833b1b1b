package owners

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAWorkstationUsesOnlyTheNumbersThatItWasGiven(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		claim := func(h *sim.Handmade, w cluster.Writer) (registered, owning wire.Pass) {
			granted := h.Ask(wire.Attach{Register: &wire.Register{Volume: 1, Writer: w}}).Registered
			w.Generation = granted.Generation
			if code := h.Forward(sim.WriteUnder(w.Generation), *granted.Pass); code != wire.Denied {
				s.Errorf("a write before its writer owned the volume gave %v", code)
			}
			return *granted.Pass, *h.Ask(wire.Attach{Own: &wire.Own{Volume: 1, Writer: w}}).Owning.Pass
		}
		barred, owner := s.ByHand("w1", cluster.Client), s.ByHand("w2", cluster.Client)
		_, old := claim(barred, cluster.Writer{Token: 1})
		s.Release(false)
		_, current := claim(owner, cluster.Writer{Token: 2})

		raised, fencing := old, wire.IO{Op: wire.Read, Unit: cluster.UnitOf(1, 0), Length: cluster.BlockSize, Fence: current.Generation + 1}
		raised.Generation, raised.Fence = current.Generation, fencing.Fence
		for name, pass := range map[string]wire.Pass{"no pass": {}, "its old pass": old, "an altered pass": raised, "the owner's pass": current} {
			for _, io := range []wire.IO{sim.WriteUnder(current.Generation), sim.WriteUnder(current.Generation + 1), fencing} {
				if code := barred.Forward(io, pass); code != wire.Denied {
					s.Errorf("with %s, %+v gave %v", name, io, code)
				}
			}
		}
		if code := barred.Forward(sim.WriteUnder(old.Generation), old); code != wire.Displaced {
			s.Errorf("a write under its own generation gave %v", code)
		}
		reader := s.Connect("w3", "g2")
		s.Expect(reader, 0)
		if code := owner.Forward(sim.WriteUnder(current.Generation), current); code != wire.OK {
			s.Errorf("the owner's write gave %v", code)
		}
		s.Expect(reader, 'x')
	})
}

func TestAGoodbyeGivesAStrangerNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"w1"}}, func(s *sim.Story) {
		stranger := s.ByHand("w2", cluster.Client)
		found, err := stranger.TryAsk(wire.Attach{Leave: &wire.Leave{Volume: 1}})
		if v := found.Volume; !errors.Is(err, wire.NotFound) || v.ID != 0 || v.Size != 0 || v.Writers != nil {
			s.Errorf("a workstation that may not read the volume was told %+v, %v", v, err)
		}
		s.Within(500*time.Millisecond, "the deletion", func() {
			_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{})
			s.Must(err)
		})
	})
}

func TestAWorkstationsMadeUpReceiptStopsNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		s.Release(false)
		owner := s.Connect("w2", "g2")
		s.Write(owner, '2')
		read := wire.IO{Op: wire.Read, Unit: cluster.UnitOf(1, 0), Length: cluster.BlockSize}
		read.Seen.Head = cluster.Head{Epoch: s.Record().Epoch, Seq: 1 << 40}
		barred := s.ByHand("w1", cluster.Client)
		_ = barred.Forward(read, wire.Pass{})
		s.Write(owner, '3')
		barred.Ask(wire.Attach{Receipts: wire.Receipts{read.Unit: read.Seen}})
		time.Sleep(time.Second)
		s.Write(owner, '4')
	})
}
