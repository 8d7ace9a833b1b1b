package policy

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/placement"
)

// beginRebuild kills s1, and returns as its units begin to leave, four at a time.
func (w *world) beginRebuild() {
	w.must(&placement.Command{Set: map[string]string{"moves-cluster": "4", "rebuild-after": "20s"}})
	w.run(10 * time.Second)
	w.nodes[1].dead = true
	for end := w.now + time.Minute; len(w.state.Moves()) == 0; w.tick() {
		if w.now > end {
			w.t.Fatal("no rebuild has begun")
		}
	}
}

// s1 takes one copy at a time, so refilling it takes four times as long as the rebuild.
func TestARebuildGoesOnOnlyIfItsServerReturnsEmpty(t *testing.T) {
	for _, empty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty=", empty), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 9, 1)
			w.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: "a", Size: 90 << 35, UnitSize: 1 << 35}})
			for u := range w.state.Units() {
				w.sizes[u.ID] = 1 << 35
			}
			s1, copies := w.state.Node(1), w.state.Load(1).Copies
			w.beginRebuild()
			w.must(&placement.Command{Set: map[string]string{"rebuild-after": "1h"}})
			w.nodes[1].narrow, w.nodes[1].emptied = true, empty
			w.boot(1, s1.Identity, s1.Rack)
			w.run(20 * time.Second)
			w.elect()
			w.run(4 * time.Minute)
			if left := w.state.Counts().Degraded; empty && left > 0 {
				t.Errorf("%d of %d units are still on one copy", left, copies)
			}
			if kept := w.state.Load(1).Copies; !empty && kept != copies {
				t.Errorf("s1 came back with its %d copies, and has kept %d", copies, kept)
			}
		})
	}
}

func TestARebuildTakesWrittenUnitsFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 6, 1)
	w.volume("a", 240)
	held := w.state.Held(1)
	written := held[len(held)-4:]
	for _, u := range written {
		w.sizes[u.ID] = 1 << 30
	}
	w.beginRebuild()
	w.run(12 * time.Second)
	for _, u := range written {
		if w.state.Unit(u.ID).Degraded {
			t.Errorf("unit %d waits behind empty ones", u.ID.Index())
		}
	}
}
