package policy

import (
	"testing"
	"time"

	"causeway/internal/control/placement"
)

func TestARebuildStartsWhateverRestartsItsWait(t *testing.T) {
	for name, round := range map[string]func(w *world){
		"the server is in a reboot loop": func(w *world) {
			s1 := w.state.Node(1)
			w.nodes[1].dead, w.nodes[1].refuses = true, true
			w.run(2 * time.Minute)
			w.boot(1, s1.Identity, s1.Rack)
			w.run(8 * time.Second)
		},
		"leaders keep changing": func(w *world) {
			w.nodes[1].dead = true
			w.run(2 * time.Minute)
			w.elect()
		},
		"the server answers pings, but never reports": func(w *world) {
			w.nodes[1].muted = true
			w.run(2 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 6, 3)
			w.volume("a", 12)
			w.run(10 * time.Second)
			copies := w.state.Load(1).Copies
			round(w)
			round(w)
			if now := w.state.Load(1).Copies; now != copies {
				t.Errorf("after 4 minutes s1 has %d of its %d copies", now, copies)
			}
			round(w)
			round(w)
			if now := w.state.Load(1).Copies; now > 0 {
				t.Errorf("after 8 minutes s1 still has %d copies", now)
			}
		})
	}
}

func TestAServerThatDiedLongAgoDoesNotHoldBackItsNeighboursRebuild(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	for _, id := range w.ids("s1,s4") { // all of one rack
		w.nodes[id].dead = true
		w.run(20 * time.Minute)
		if left := w.state.Load(id).Copies; left > 0 {
			t.Errorf("%s still has %d copies", w.state.Name(id), left)
		}
	}
}

func TestAStalledCopyIsRebuiltThoughLeadersKeepChanging(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	s1 := w.state.Node(1)
	w.nodes[1].refuses, w.nodes[1].boots = true, nil
	w.boot(1, s1.Identity, s1.Rack)
	for range 8 {
		w.run(2 * time.Minute)
		w.elect()
	}
	if left := w.state.Counts().Degraded; left > 0 {
		t.Errorf("%d units are still on one copy", left)
	}
	if stall := w.state.Stalled(1).For; stall != 0 {
		t.Errorf("the log still has a stall of %v, which would hasten the next rebuild", stall)
	}
}

func TestADeadRackWithOneEmptyServerWaitsForApproval(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 3)
	w.must(&placement.Command{Drain: &placement.Switch{Name: "s4", On: true}})
	w.volume("a", 12)
	w.must(&placement.Command{Drain: &placement.Switch{Name: "s4"}})
	copies := w.state.Load(1).Copies
	for _, id := range w.ids("s1,s4") { // all of one rack
		w.nodes[id].dead = true
	}
	w.run(20 * time.Minute)
	if left := w.state.Load(1).Copies; left != copies || left == 0 {
		t.Errorf("s1 has %d of its %d copies", left, copies)
	}
}
