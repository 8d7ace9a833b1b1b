package link_test

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/simnet"
)

// The direct links are dead, so only the detours themselves can show the queue that three callers make at one relay.
func TestANarrowRouteIsKeptThoughTheDirectLinkIsDead(t *testing.T) {
	simulate(t, 4, 6, func(t *testing.T, f *fleet) {
		f.linkUp()
		callers := []string{"g1", "g2", "g4"}
		chain := [][]string{callers, {"s4"}, {"g3"}, {"s6"}, {"s1", "s2", "s3", "s5"}}
		place := func(name string) int {
			return slices.IndexFunc(chain, func(stage []string) bool { return slices.Contains(stage, name) })
		}
		for _, a := range f.addresses {
			for _, b := range f.addresses {
				switch apart := place(a.Name) - place(b.Name); {
				case apart == len(chain)-1:
					f.cut(a.Name, b.Name)
				case apart > 1:
					f.Impair(a.Name, b.Name, simnet.Damage{Loss: 0.6})
				}
			}
		}
		f.Choke("g3", 2<<20)
		var all []*traffic
		for _, g := range callers {
			all = append(all, drive(t, f.peer(g, "s1"), 5*time.Second, 1<<20))
		}
		total := func() (detours uint64) {
			for _, g := range callers {
				detours += f.nodes[g].Stats().Detours
			}
			return detours
		}
		time.Sleep(time.Minute)
		searching := total()
		time.Sleep(time.Minute)
		changes := total() - searching
		t.Logf("%d changes of route", changes)
		if changes > 10 {
			t.Error("the calls kept leaving the only sound route")
		}
		for _, tr := range all {
			tr.stop()
		}
		for _, tr := range all {
			tr.finish(time.Minute)
		}
	})
}
