package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// holdAReply writes '2' over '1', unheard by the managers, and reverts the secondary to before that. The primary is then killed.
// The story plays g1's round for that write, by calling tell.
func holdAReply(s *sim.Story, beforeTheKill func(tell func() (refused bool))) (tell func() (refused bool)) {
	editor, unit, managers := s.Connect("w1", "g1"), s.Record().ID, s.Named("m")
	s.Write(editor, '1')
	time.Sleep(3 * time.Second)
	s.Isolate(true, s.A, s.B, "g1") // or the primary would tell them by a detour through the secondary
	s.CutBetween(true, []string{s.B}, []string{"g1"})
	fork, revert := s.SnapshotMemory(s.B, s.Besides("", s.A, s.B)...)
	fork.Handle(wire.KindApply, func(r *link.Request) { r.Reply(wire.OK, new(wire.Timed).Append([]byte{0}), buf.Buf{}) })
	s.Write(editor, '2')
	seen, err := link.Ask[wire.Seen, wire.Receipts](s.Context(), s.LinksOf(s.A).Peer("g1", link.Main), wire.KindSeen, wire.Seen{Units: []cluster.UnitID{unit}})
	s.Must(err)
	teller := s.LinksOf("g3")
	tell = func() (refused bool) {
		held := wire.UnitReceipt{Unit: unit, Receipt: seen[unit], Follows: seen[unit].Head}
		return slices.ContainsFunc(tellManagers(s, teller, managers, held), func(k wire.KeptReceipt) bool { return k.PastLimit })
	}
	s.Must(s.Stop("g1", true))
	beforeTheKill(tell)
	s.Must(s.Stop(s.A, true))
	revert()
	s.CutBetween(false, s.Besides(""), s.Besides(""))
	return tell
}

func tellManagers(s *sim.Story, from *link.Node, managers []string, r wire.UnitReceipt) (answers []wire.KeptReceipt) {
	question, answered := wire.Round{Receipts: []wire.UnitReceipt{r}}, make(chan wire.RoundReply)
	for _, manager := range managers {
		from.Peer(manager, link.Main).Call(wire.KindRound, question.Append(nil), buf.Buf{}, func(_ wire.Code, header []byte, _ buf.Buf) {
			var a wire.RoundReply
			if a.Parse(header, 1) != wire.OK {
				s.Errorf("%s refused the round", manager)
			}
			answered <- a
		})
		answers = append(answers, (<-answered).Kept...)
	}
	return answers
}

func TestARevertedSecondaryThatLacksTheManagersReceiptDropsNoCopy(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		holdAReply(s, func(tell func() bool) { tell() })
		time.Sleep(30 * time.Second)
		if u := s.Record(); u.Degraded {
			s.Fatalf("the secondary went on alone: %+v", u.Unit)
		}
		s.Must(s.Start(s.A))
		s.Must(s.Start("g1"))
		time.Sleep(30 * time.Second)
		s.Expect(s.Connect("w2", "g2"), '2')
	})
}

// The managers get the receipt after the secondary has asked to go on alone, and before it hears that it may.
func TestASecondaryIsRevertedWhileAReplyIsHeld(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		viewer := s.Connect("w2", "g2")
		tell := holdAReply(s, func(func() bool) { s.HangLog(true) })
		s.BeginWrite(viewer, 1<<20, 4096, 'y') // so that the primary is missed
		time.Sleep(500 * time.Millisecond)
		if tell() {
			s.Fatal("the receipt was refused before the drop")
		}
		s.HangLog(false)
		s.Await("the secondary is alone", func() bool { return s.Record().Degraded })
		s.Must(s.Start("g1"))
		s.Must(s.Start(s.A))
		time.Sleep(30 * time.Second)
		if u := s.Record(); !u.Degraded || !u.Lacking || u.Forked() {
			s.Errorf("the secondary has served, or filled the primary's copy: %+v", u.Unit)
		}
		s.ExpectUnavailable(s.Connect("w3", "g2"))
		s.AcceptLoss(s.A)
		s.Expect(s.Connect("w4", "g2"), '2')
	})
}

func TestAReplyThatIsHeldUntilAfterADropIsRefused(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		tell := holdAReply(s, func(func() bool) {})
		s.Await("the primary is dropped", func() bool { return s.Unit().Copies[0] != s.A })
		time.Sleep(100 * time.Millisecond)
		if !tell() {
			s.Error("the managers took the receipt of a write that only the dropped copy has")
		}
	})
}
