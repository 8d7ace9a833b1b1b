package spent

import (
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// exported returns the phases that have had any time, by their labels' values.
func exported(t *testing.T, table *Table) map[string]time.Duration {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(table.Collector("x", ""))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	all := map[string]time.Duration{}
	for _, m := range families[0].GetMetric() {
		var labels []string
		for _, l := range m.GetLabel() {
			labels = append(labels, l.GetValue())
		}
		if seconds := m.GetCounter().GetValue(); seconds > 0 {
			all[strings.Join(labels, " ")] = time.Duration(seconds * 1e9).Round(time.Microsecond)
		}
	}
	return all
}

func TestASlowRequestsPhasesAreKeptApartFromAQuickOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queue, away, there Phase = 0, 1, 2
		table := NewTable("queue", "away", "there")
		request := func(queued, gone, elsewhere time.Duration) {
			r := table.begin(true, 4096)
			time.Sleep(queued)
			r.Enter(away)
			time.Sleep(gone)
			r.Enter(queue)
			r.Move(away, there, elsewhere)
			r.End()
		}
		request(100*time.Microsecond, 900*time.Microsecond, 400*time.Microsecond)
		request(time.Minute, time.Millisecond, time.Hour) // another clock cannot add time
		want := map[string]time.Duration{
			"0.001 write queue small": 100 * time.Microsecond,
			"0.001 write away small":  500 * time.Microsecond,
			"0.001 write there small": 400 * time.Microsecond,
			"+Inf write queue small":  time.Minute,
			"+Inf write there small":  time.Millisecond,
		}
		if got := exported(t, table); !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

// BenchmarkRequest is the mean cost to a request that passes five phases.
func BenchmarkRequest(b *testing.B) {
	table := NewTable()
	for b.Loop() {
		r := table.Begin(false, 4096)
		for p := range Phase(5) {
			r.Enter(p + 1)
		}
		r.End()
	}
}
