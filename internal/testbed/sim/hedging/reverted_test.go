package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// forgetAWrite writes '2' over '1', and reverts the primary to a snapshot of its memory from before that.
// Only the witnesses have heard from it since the snapshot. They include the secondary and g1.
func forgetAWrite(s *sim.Story, witnesses []string) (viewer *nbdclient.Client) {
	primary, unaware := []string{s.A}, s.Besides("", slices.Concat(witnesses, []string{s.A})...)
	editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
	s.Must(viewer.Write(sim.BlockOf('x'), 1<<20))
	s.Write(editor, '1')
	s.Expect(viewer, '1')
	time.Sleep(3 * time.Second)

	followed := make(chan wire.Session, 1)
	question := wire.Vouch{Unit: s.Record().ID}.Append(nil)
	s.LinksOf("g1").Peer(s.B, link.Main).Call(wire.KindVouch, question, buf.Buf{}, func(_ wire.Code, reply []byte, _ buf.Buf) {
		followed <- wire.ParseSession(reply)
	})
	session := <-followed
	s.CutBetween(true, primary, unaware) // or they would dial the fork
	fork, revert := s.SnapshotMemory(s.A)
	fork.Handle(wire.KindIO, func(r *link.Request) {
		var io wire.IO
		_ = io.Parse(r.Header)
		io.Seen.Head.Seq++
		change := wire.Apply{Session: session, Index: io.Seen.Head.Seq, Op: wire.ApplyWrite, Length: io.Length,
			Version: sim.ForksVersion, Head: io.Seen.Head, Writer: io.Writer}
		fork.Peer(s.B, link.Main).Call(wire.KindApply, change.Append(nil), r.Body, func(code wire.Code, _ []byte, _ buf.Buf) {
			r.Reply(code, sim.AcknowledgeWrite(r.Header), buf.Buf{})
		})
	})
	sim.BeSeenBy(fork, s.B)
	s.Write(editor, '2')
	sim.BeSeenBy(fork, witnesses...)
	revert()
	s.CutBetween(false, primary, unaware)
	return viewer
}

var sharedUnit = admin.NewVolume{Size: 4 << 20, UnitSize: 4 << 20, Shared: true}

func TestAPrimaryThatIsPutBackAloneServesNoOldData(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ size, writes int }{
		"small read": {size: 4 << 10},
		"large read": {size: 512 << 10},
		"new writes carry its head past the secondary's": {size: 4 << 10, writes: 3},
	} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, func(s *sim.Story) {
				witnesses := s.Besides("", s.A, "g2")
				viewer := forgetAWrite(s, witnesses)
				s.CutBetween(true, []string{s.A}, witnesses) // so that the read is the first to reach it
				time.AfterFunc(100*time.Millisecond, func() { s.CutBetween(false, []string{s.A}, witnesses) })
				for range test.writes {
					outcome := s.BeginWrite(viewer, 1<<20, 4096, 'y')
					defer func() { s.Must(outcome()) }()
				}
				got := make([]byte, test.size)
				s.Must(viewer.Read(got, 0))
				if got[0] != '2' {
					s.Errorf("the read gave %q", got[0])
				}
			})
		})
	}
}

// The snapshot itself silences the secondary, since it breaks their connection. Only the reader's gateway still hears it.
func TestAPrimaryThatIsPutBackByAMomentServesNoOldData(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"small read": 4 << 10, "large read": 512 << 10} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, func(s *sim.Story) {
				viewer := forgetAWrite(s, []string{s.B, "g1"})
				s.Must(s.Stop("g1", true))
				s.CutBetween(true, []string{s.B}, s.Besides("", s.B, "g2")) // so that a detour takes some finding
				for _, name := range append(s.Named("m"), "g2") {           // a real snapshot leaves idle connections open
					s.LinksOf(s.A).Peer(name, link.Main).Reach(s.Context())
				}
				got := make([]byte, size)
				s.Must(viewer.Read(got, 0))
				if got[0] != '2' {
					s.Errorf("the read gave %q", got[0])
				}
			})
		})
	}
}

// The primary has forgotten too little to have sent the managers a report. To them and to it, the secondary is merely paused.
// The forgotten write is heard of by just those managers that hear of a real one.
func TestAPrimaryIsPutBackByAMomentWhileAllWhoKnowAreSilent(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		witnesses := []string{s.B, "g1"}
		viewer := forgetAWrite(s, witnesses)
		for _, name := range witnesses {
			s.Must(s.Pause(name, true))
		}
		expectNoOldData(s, viewer, witnesses)
	})
}

// The managers would confirm the read, but the gateway has heard from the secondary.
func TestTheManagersDoNotOverruleASecondaryThatHasMore(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		viewer := forgetAWrite(s, []string{s.B, "g1"})
		s.Must(s.Stop("g1", true))
		s.CutBetween(true, []string{s.B}, s.Besides("", s.B, "g2")) // so that a detour takes some finding
		for _, name := range append(s.Named("m"), "g2") {           // a real snapshot leaves idle connections open
			s.LinksOf(s.A).Peer(name, link.Main).Reach(s.Context())
		}
		s.Expect(viewer, '2')
	})
}
