package policy

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/placement"
)

func TestVolumesThatAreCreatedTogetherSpreadOut(t *testing.T) {
	w := newWorld(t, 1, 3, 6, 1)
	var commands []*placement.Command
	for i := range 30 {
		c := &placement.Command{CreateVolume: &placement.CreateVolume{Name: fmt.Sprint("v", i), Size: 1 << 20}}
		w.planner.Place(w.now, c)
		commands = append(commands, c)
	}
	for _, c := range commands {
		if err := w.state.Apply(c).Err; err != nil {
			t.Fatal(err)
		}
	}
	for _, id := range w.servers {
		if copies := w.state.Load(id).Copies; copies < 9 || copies > 11 {
			t.Errorf("%s has %d of 60 copies", w.state.Name(id), copies)
		}
	}
}

func (b *Planner) Place(now time.Duration, c *placement.Command) (done func()) {
	more, done := b.PlaceInSteps(now, c)
	for more() {
		continue
	}
	return done
}
