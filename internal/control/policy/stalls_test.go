package policy

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/placement"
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
	for name, fault := range map[string]func(*world){
		"it refuses resyncs": func(w *world) { w.refuseResyncs("s1") },
		"it is down":         func(w *world) { w.nodes[1].dead = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 6, 3)
			w.timesStalls = true
			w.volume("a", 12)
			fault(w)
			for range 240 {
				w.run(4 * time.Second)
				w.elect()
				if len(w.state.Moves()) > 0 && w.now < w.state.Settings().RebuildAfter {
					t.Fatalf("a rebuild began after only %v", w.now)
				}
			}
			if left := w.state.Counts().Degraded; left > 0 {
				t.Errorf("after 16 minutes %d units are still on one copy", left)
			}
		})
	}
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

func TestARebuildThatHasBegunOutlastsItsLeaderAndAPause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	w.refuseResyncs("s1")
	w.run(w.state.Settings().RebuildAfter - time.Minute)
	for end := w.now + 2*time.Minute; len(w.state.Moves()) == 0; w.tick() {
		if w.now > end {
			t.Fatal("no rebuild has begun")
		}
	}
	unit, target := w.state.Moves()[0].ID, w.state.Moves()[0].Target
	w.elect()
	w.nodes[target].dead = true
	w.run(15 * time.Second)
	w.nodes[target].dead = false
	w.run(time.Minute)
	if w.state.Unit(unit).Secondary == 1 {
		t.Error("a minute after its target's return, the rebuild has not ended")
	}
}

func TestAnOlderCopyWhosePrimaryWasAwayInheritsNoOthersStall(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 24)
	w.refuseResyncs("s1")
	w.run(2 * time.Second)
	oldest := slices.MinFunc(slices.Collect(w.state.EachDegraded()), func(a, b *placement.Unit) int { return cmp.Compare(a.Epoch, b.Epoch) })
	w.nodes[oldest.Primary].muted = true
	w.run(w.state.Settings().RebuildAfter - time.Minute)
	w.nodes[oldest.Primary].muted = false
	w.elect()
	w.run(2 * time.Minute)
	if u := w.state.Unit(oldest.ID); u.Secondary != 1 || u.Target != 0 {
		t.Error("a copy was replaced 2 minutes after its primary could first send it anything")
	}
	if w.state.Totals().Moves == 0 {
		t.Error("the copies that had waited were not rebuilt")
	}
}

func TestAnInheritedWaitOutlastsAPauseEarlyInTheTerm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	w.refuseResyncs("s1")
	w.run(w.state.Settings().RebuildAfter - time.Minute)
	w.must(&placement.Command{Maintenance: &placement.Switch{Name: "s1", On: true}})
	w.elect()
	w.run(20 * time.Second)
	w.must(&placement.Command{Maintenance: &placement.Switch{Name: "s1"}})
	w.run(2 * time.Minute)
	if w.state.Totals().Moves == 0 {
		t.Error("after 6 minutes without progress, no copy has been rebuilt")
	}
}

// A copy's last chunks can land long after its server has filled, which starts the wait for a stall again.
func TestAFullServerWithACopyBehindIsNamedAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	named := func() bool {
		return slices.ContainsFunc(w.planner.Status().Notes, func(note string) bool {
			return strings.HasPrefix(note, "s1 gives 4 units no second copy") && strings.Contains(note, "disk is full")
		})
	}
	w.nodes[1].status.Full = true
	if w.run(3 * time.Second); named() {
		t.Fatalf("a full server is named though its copies are current: %q", w.planner.Status().Notes)
	}
	w.refuseResyncs("s1")
	w.run(2 * time.Second)
	for waited := time.Duration(0); waited < 2*noticeAfter; waited += time.Second {
		if w.run(time.Second); !named() {
			t.Fatalf("%v later, the notes are %q", waited, w.planner.Status().Notes)
		}
	}
}
