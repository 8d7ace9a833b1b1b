package policy

import (
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// refuseResyncs restarts a server, whose copies then stay behind.
func (w *world) refuseResyncs(name string) {
	n := w.state.Node(w.ids(name)[0])
	w.nodes[n.ID].refuses, w.nodes[n.ID].boots = true, nil
	w.boot(n.ID, n.Identity, n.Rack)
}

func TestAStalledCopyIsRebuiltThoughNoLeaderLastsLong(t *testing.T) {
	for _, term := range []time.Duration{8 * time.Second, 12 * time.Second, 18 * time.Second} {
		t.Run(term.String(), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 6, 3)
			w.volume("a", 12)
			w.refuseResyncs("s1")
			copies := w.state.Load(1).Copies
			for ran := time.Duration(0); ran < 16*time.Minute; ran += term {
				if now := w.state.Load(1).Copies; now != copies && ran < w.state.Settings().RebuildAfter {
					t.Fatalf("after %v s1 has %d of its %d copies", ran, now, copies)
				}
				w.run(term)
				w.elect()
			}
			if left := w.state.Counts().Degraded; left > 0 {
				t.Errorf("%d units are still on one copy", left)
			}
		})
	}
}

func TestACopyThatHasJustFallenBehindInheritsNoOthersStall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	w.refuseResyncs("s1")
	w.run(w.state.Settings().RebuildAfter - time.Minute)
	for w.nodes[1].refuses = false; w.state.Counts().Degraded > 0; w.run(4 * time.Second) {
		w.elect() // so that the log does not hear of the stall's end
	}
	if w.state.Stalled(1).For == 0 {
		t.Fatal("the log has no stall, so this test shows nothing")
	}
	copies := w.state.Load(1).Copies
	w.refuseResyncs("s1")
	w.elect()
	w.run(2 * time.Minute)
	if now := w.state.Load(1).Copies; now != copies {
		t.Errorf("2 minutes after they fell behind, s1 has %d of its %d copies", now, copies)
	}
}

func TestAStalledCopyIsRebuiltThoughLeadersLastOnlySeconds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	w.refuseResyncs("s1")
	for range 240 {
		w.run(4 * time.Second)
		w.elect()
	}
	known.Bug(t, known.Always, w.state.Counts().Degraded > 0, "after 16 minutes the units are still on one copy")
}

func TestAnOldStallInTheLogDoesNotPutOffTheNext(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	w.refuseResyncs("s1")
	w.run(w.state.Settings().RebuildAfter - time.Minute)
	for w.nodes[1].refuses = false; w.state.Counts().Degraded > 0; w.run(4 * time.Second) {
		w.elect()
	}
	w.refuseResyncs("s1")
	for range 120 {
		w.elect()
		w.run(8 * time.Second)
	}
	if left := w.state.Counts().Degraded; left > 0 {
		t.Errorf("%d units are still on one copy", left)
	}
}
