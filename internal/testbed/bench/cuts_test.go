package bench

import (
	"slices"
	"strings"
	"testing"
)

func TestARowIsTheWorstOfItsTrials(t *testing.T) {
	link, _ := findRow("link")
	got := link.summarize([]Trial{
		{Stall: 20, Kept: 95, BytesMoved: 7, Verdicts: []string{"link"}},
		{Stall: 39, Kept: 100, Fault: "second", Verdicts: []string{"server", "link"}},
		{Stall: 30, Kept: 99, OneCopy: 2},
	}, nil)
	w := got.Worst
	if w.Stall != 39 || w.Fault != "second" || w.Kept != 95 || w.BytesMoved != 7 || w.OneCopy != 2 ||
		!slices.Equal(w.Verdicts, []string{"link", "server"}) || got.Median != 30 || got.Result != withinLimit {
		t.Errorf("got %+v", got)
	}
}

func TestATrialNearItsOwnControlMeetsItsTarget(t *testing.T) {
	link, _ := findRow("link")
	trials := []Trial{{Stall: 60, Kept: 100}, {Stall: 20, Kept: 100}}
	if got := link.summarize(trials, []Trial{{Stall: 50}, {Stall: 5}}); got.Result != metGoal || got.Worst.Stall != 60 {
		t.Errorf("got %+v", got)
	}
	if got := link.summarize(trials, []Trial{{Stall: 5}, {Stall: 50}}); got.Result != missed {
		t.Errorf("another trial's control excused it: %+v", got)
	}
}

func TestBuildsTakeTurnsAtGoingFirst(t *testing.T) {
	link, _ := findRow("link")
	var order []string
	for _, spec := range (CutsConfig{Trials: 2}).specs([]row{link}, []string{"new", "old"}, 1) {
		order = append(order, spec.Binary)
	}
	if !slices.Equal(order, []string{"new", "old", "old", "new"}) {
		t.Errorf("got %v", order)
	}
}

func TestJudgement(t *testing.T) {
	for _, c := range []struct {
		row   string
		trial Trial
		want  string
	}{
		{"link", Trial{Stall: 25, Kept: 90}, metGoal},
		{"link", Trial{Stall: 41, Kept: 100}, missed},
		{"link", Trial{Kept: 100, FalseDowns: 1}, missed},
		{"link", Trial{Kept: 89}, missed},
		{"link", Trial{Kept: 100, Errors: 1}, Failed},
		{"link", Trial{Kept: 100, Failure: "a stale read"}, Failed},
		{"no-route-steady", Trial{Stall: 8000, Kept: 50, Refused: 9}, metGoal},
		{"starved", Trial{Stall: 900}, metGoal},
		{"starved", Trial{Verdicts: []string{"link"}}, missed},
		{"starved", Trial{DegradedWrites: 1}, missed},
		{"full-load", Trial{Resent: 1}, missed},
	} {
		r, _ := findRow(c.row)
		if got := r.judge(c.trial, c.trial.Stall); got != c.want {
			t.Errorf("%s with %+v: got %s, want %s", c.row, c.trial, got, c.want)
		}
	}
}

func TestCutsRefusesBadSettingsBeforeStarting(t *testing.T) {
	for want, spoil := range map[string]func(*CutsConfig){
		"choose from control": func(c *CutsConfig) { c.Rows = []string{"lnik"} },
		"no row was named":    func(c *CutsConfig) { c.Rows = nil },
		"from 1 to 1000":      func(c *CutsConfig) { c.Trials = 0 },
		"can be negative":     func(c *CutsConfig) { c.IOPS = -1 },
		"at least 12MiB":      func(c *CutsConfig) { c.VolumeSize = 1 },
		"at least 3 racks":    func(c *CutsConfig) { c.Racks = 2 },
		"named twice":         func(c *CutsConfig) { c.Rows = []string{"link", "link"} },
		"add --copies 3":      func(c *CutsConfig) { c.Copies = 0 },
		"a core of their own": func(c *CutsConfig) { c.Labs = 1 << 20 },
		"there is no setting": func(c *CutsConfig) { c.Settings = map[string]string{"haste": "1"} },
	} {
		config := CutsConfig{Rows: CutRows(), Trials: 1, Labs: 1, TrialOptions: TrialOptions{Shape: Shape{3, 6, 3}, Copies: 3, VolumeSize: 1 << 30, Units: 12}}
		spoil(&config)
		if _, err := Cuts(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestReadsAndWritesAreJudgedApart(t *testing.T) {
	for _, c := range []struct {
		row                   string
		reads, writes, second float64
		want                  string
	}{
		{"link", 30, 35, 90, metGoal},
		{"link", 31, 35, 90, withinLimit},
		{"link", 30, 36, 90, withinLimit},
		{"link", 61, 35, 90, missed},
		{"link", 30, 81, 90, missed},
		{"server-paused", 30, 330, 90, metGoal},
		{"server-paused", 43, 330, 90, missed},
		{"server-paused", 30, 330, 89, missed},
	} {
		r, _ := findRow(c.row)
		apart := Apart{Reads: Tail{Longest: c.reads, WorstSecond: 100}, Writes: Tail{Longest: c.writes}, WorstSecond: c.second}
		if got := r.summarizeApart([]Trial{{Apart: &apart}}).Result; got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
