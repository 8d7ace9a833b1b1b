package fleet

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func TestMaxFlow(t *testing.T) {
	sends := func(string) float64 { return 8 }
	for _, c := range []struct {
		targets map[string][]string
		want    float64
	}{
		{map[string][]string{"a": {"x", "y"}}, 8},
		{map[string][]string{"a": {"x"}, "b": {"x", "x"}}, 10},
		{map[string][]string{"a": {"x"}, "b": {"x"}, "c": {"y", "z"}}, 18},
	} {
		if got := maxFlow(c.targets, sends, 10); got != c.want {
			t.Errorf("%v: got %v, want %v", c.targets, got, c.want)
		}
	}
}

func TestGapsCountFromTheLastStartOrEnd(t *testing.T) {
	at := func(minute int, c admin.Change) admin.Decision {
		return admin.Decision{Time: time.Unix(int64(60*minute), 0), Changes: []admin.Change{c}}
	}
	moves, gaps := movesIn([]admin.Decision{
		at(0, admin.Change{ID: 1, Started: "evacuate"}),
		at(2, admin.Change{ID: 1, Finished: "evacuate"}),
		at(3, admin.Change{ID: 2, Started: "evacuate"}),
		at(4, admin.Change{ID: 1}),
		at(11, admin.Change{ID: 1, Started: "evacuate"}),
	})
	if moves != 3 || !slices.Equal(gaps, []time.Duration{9 * time.Minute}) {
		t.Errorf("got %d moves with gaps %v", moves, gaps)
	}
}
