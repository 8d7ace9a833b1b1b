package manager

import (
	"context"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/placement"
)

func TestAnEntryOfALaterReleaseStopsTheManagerWithAReason(t *testing.T) {
	simulate(t, func(f *fleet) {
		m := f.leader()
		entry := (&placement.Command{}).Encode()
		entry[0]++
		_, _ = m.log.Propose(context.Background(), m.Status().Term, entry)
		time.Sleep(time.Second)
		if err := m.Err(); err == nil || !strings.Contains(err.Error(), "run the release that wrote it") {
			t.Errorf("got %v", err)
		}
	})
}

func TestAManagerWhoseStateDiffersStopsAndTheRestGoOn(t *testing.T) {
	simulate(t, func(f *fleet) {
		var odd *Manager
		for _, m := range f.managers {
			if m != f.leader() {
				odd = m
			}
		}
		time.Sleep(time.Second)
		odd.stateMu.Lock()
		odd.state.Apply(&placement.Command{PauseMoves: &placement.Switch{On: true}})
		odd.stateMu.Unlock()
		f.create("a", 1)
		f.create("b", 1)
		time.Sleep(time.Second)
		for name, m := range f.managers {
			if err := m.Err(); (err != nil) != (m == odd) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}
