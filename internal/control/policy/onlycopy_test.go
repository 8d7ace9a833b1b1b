package policy

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

func TestAnOnlyCopyStaysWhileItsPartnerCatchesUp(t *testing.T) {
	for name, underWay := range map[string]bool{"a new move": false, "a move under way": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 6, 3)
			w.volume("a", 1)
			unit := func() *placement.Unit { return w.state.Unit(cluster.UnitOf(w.state.VolumeNamed("a").ID, 0)) }
			source, partner := w.state.Node(unit().Primary), w.state.Node(unit().Secondary)
			wipe := func() {
				w.nodes[partner.ID].refuses, w.nodes[partner.ID].boots = true, nil
				w.boot(partner.ID, partner.Identity, partner.Rack)
			}
			if !underWay {
				wipe()
				w.run(5 * time.Second)
			}
			w.must(&placement.Command{Drain: &placement.Switch{Name: source.Name, On: true}})
			if underWay {
				for unit().Target == 0 {
					w.run(Tick)
				}
				wipe()
			}
			w.run(time.Minute)
			if u := unit(); u.Primary != source.ID {
				t.Fatalf("the only copy has left, and the unit is %+v", u)
			}
			w.nodes[partner.ID].refuses = false
			w.run(time.Minute)
			if u := unit(); u.Degraded || u.Current(source.ID) {
				t.Errorf("the drain has not ended with two copies: %+v", u)
			}
		})
	}
}
