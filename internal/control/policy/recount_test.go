package policy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/placement"
)

// BenchmarkRecount times one plan, which holds up failovers, while 100,000 units on 400 servers lack their third copy.
func BenchmarkRecount(b *testing.B) {
	for name, full := range map[string]bool{"the caps are reached": false, "no server has room": true} {
		b.Run(name, func(b *testing.B) {
			w := newWorld(b, 1, 20, 400, 2)
			w.volume("a", 100_000)
			for _, id := range w.servers {
				if full {
					w.nodes[id].status.Used = diskSize * 9 / 10
				}
			}
			w.run(4 * time.Second)
			w.must(&placement.Command{SetCopies: &placement.SetCopies{Name: "a", Copies: 3}})
			for b.Loop() {
				w.planner.moves()
			}
		})
	}
}

func TestUnitsWithNoRoomForAThirdCopyHoldUpNoOthers(t *testing.T) {
	w := newWorld(t, 1, 3, 6, 2)
	w.volume("large", 5*recountMisses)
	for u := range w.state.Units() {
		w.sizes[u.ID] = diskSize / 64 // each server has 53 or 54, so that few more fit
	}
	w.volume("small", 3)
	w.run(4 * time.Second)
	for _, name := range []string{"large", "small"} {
		w.must(&placement.Command{SetCopies: &placement.SetCopies{Name: name, Copies: 3}})
	}
	w.run(2 * time.Minute)
	for _, u := range w.state.UnitsOf(w.state.VolumeNamed("small").ID) {
		if u.CurrentCount() != 3 {
			t.Errorf("the unit is %+v", u)
		}
	}
	want := fmt.Sprintf("%d units cannot get a third copy, because no working server in a third rack has space", w.state.CountTwoOfThree())
	if notes := w.planner.Status().Notes; len(notes) != 1 || !strings.HasPrefix(notes[0], want) {
		t.Errorf("the notes are %q, want %q", notes, want)
	}
}
