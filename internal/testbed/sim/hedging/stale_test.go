package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// leaveBehind writes '2' over '1' on the primary alone. The secondary, and the viewer's gateway, are cut off together and hear nothing of it.
func leaveBehind(s *sim.Story, with ...string) (viewer *nbdclient.Client) {
	editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
	s.Write(editor, '1')
	s.Expect(viewer, '1')
	time.Sleep(3 * time.Second)
	s.Isolate(true, slices.Concat(with, []string{s.B, "g2"})...)
	s.Write(editor, '2')
	return viewer
}

func TestADroppedSecondaryAnswersNoHedge(t *testing.T) {
	t.Parallel()
	t.Run("with no manager", func(t *testing.T) {
		sim.Tell(t, oneUnit, func(s *sim.Story) { expectHedgeRefused(s, leaveBehind(s)) })
	})
	t.Run("with the deposed leader", func(t *testing.T) {
		sim.Tell(t, oneUnit, func(s *sim.Story) { expectHedgeRefused(s, leaveBehind(s, s.Leader())) })
	})
}

func expectHedgeRefused(s *sim.Story, viewer *nbdclient.Client) {
	s.Helper()
	s.ExpectUnavailable(viewer)
	if hedges, questions := s.Total(hedged), s.Total(quorumReads); hedges == 0 || questions == 0 {
		s.Errorf("there were %d hedges and %d questions to the managers, want some of each", hedges, questions)
	}
}

func TestManagersThatForgetADropConfirmNoHedge(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(editor, '1')
		s.Expect(viewer, '1')
		time.Sleep(3 * time.Second)
		rewind := s.CopyDisks(s.Named("m")...)
		unaware := slices.Concat(s.Besides("s", s.A), s.Besides("g", "g1"))
		s.Isolate(true, unaware...)
		s.Must(editor.Write(sim.BlockOf('x'), 4096)) // this one reaches the secondary once the cut heals
		s.Write(editor, '2')
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop("g1", true))
		rewind()
		s.Isolate(false, unaware...)
		time.Sleep(10 * time.Second)
		expectHedgeRefused(s, viewer)
	})
}

// The secondary has a write that the primary's disk never stores. The primary may yet go on alone without it.
func TestASecondaryShowsNoWriteThatThePrimaryMayLack(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Fill(editor, 1, '1')
		s.Expect(viewer, '1')
		s.Disk(s.A).HangSyncs(true)
		defer s.Disk(s.A).HangSyncs(false)
		sim.StartWrite(s, editor, '2')
		s.Must(s.Pause(s.A, true))

		s.Within(frame, "a read of another block", func() { s.ExpectAt(viewer, map[int64]byte{4096: '1'}) })
		outcome := s.BeginRead(viewer, 0, 4096)
		time.Sleep(100 * time.Millisecond)
		if n := s.Total(rescued); n != 1 || s.Total(hedged)+s.Total(diverted) < 2 {
			s.Errorf("the secondary answered %d of the two reads, want only that of the other block", n)
		}
		s.Must(outcome())
	})
}

// Nothing follows the last write, so only the gateway can tell the secondary that it is agreed.
func TestASecondaryShowsTheLastWrite(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		editor := s.Connect("w1", "g1")
		s.Write(editor, '1')
		time.Sleep(3 * time.Second)
		s.Write(editor, '2')
		s.Must(s.Pause(s.A, true))
		s.Within(frame, "the read", func() { s.Expect(editor, '2') })
		if s.Total(byManagers) != 1 {
			s.Error("the managers confirmed no read")
		}
	})
}

// A fence moves the head, and no receipt names that.
func TestAWriterBehindAFenceIsHedgedOnceTheUnitHasIt(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		s.Release(false)
		next := s.Connect("w2", "g2")
		s.Expect(next, '1')
		time.Sleep(3 * time.Second)
		s.Must(s.Pause(s.A, true))
		s.Within(frame, "the read", func() { s.Expect(next, '1') })
	})
}

func TestASecondaryAnswersForASnapshot(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		editor := s.Connect("w1", "g1")
		s.Write(editor, '1')
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "before"})
		s.Must(err)
		s.Write(editor, '2')
		viewer, err := s.OpenExport(s.Dial("w2", "g2"), "v@before")
		s.Must(err)
		s.Expect(viewer, '1')
		time.Sleep(3 * time.Second)
		s.Must(s.Pause(s.A, true))
		s.Within(frame, "the snapshot's read", func() { s.Expect(viewer, '1') })
		s.Within(frame, "the volume's read", func() { s.Expect(editor, '2') })
	})
}
