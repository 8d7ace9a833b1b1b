package link_test

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/simnet"
)

// Every link but those of one chain is damaged, and passes a small probe. The chain has three relays, so no guess finds it.
func TestASoundRouteIsFoundAmongDamagedOnes(t *testing.T) {
	for name, damage := range map[string]simnet.Damage{"loss": {Loss: 0.6}, "large packets": {MaxPacket: 20_000}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 4, 6, func(t *testing.T, f *fleet) {
				f.linkUp()
				chain := []string{"g1", "s4", "g3", "s6", "s1"}
				for i, a := range f.addresses {
					for _, b := range f.addresses[:i] {
						x, y := slices.Index(chain, a.Name), slices.Index(chain, b.Name)
						if x < 0 || y < 0 || x-y != 1 && y-x != 1 {
							f.Impair(a.Name, b.Name, damage)
						}
					}
				}
				p := f.peer("g1", "s1")
				searching := drive(t, p, 200*ms, 256<<10)
				time.Sleep(15 * time.Second)
				searching.stop()
				found := drive(t, p, 200*ms, 256<<10)
				time.Sleep(2 * time.Minute) // which outlasts all that the links remember
				found.finish(time.Second)
				searching.finish(15 * time.Second)
			})
		})
	}
}

// Only a path that has shown a queue may be silent for seconds.
func TestASoundRouteThatIsCutIsLeftAtOnce(t *testing.T) {
	simulate(t, 4, 6, func(t *testing.T, f *fleet) {
		f.linkUp()
		chain := []string{"g1", "s4", "g3", "s6", "s1"}
		for i, a := range f.addresses {
			for _, b := range f.addresses[:i] {
				x, y := slices.Index(chain, a.Name), slices.Index(chain, b.Name)
				if x < 0 || y < 0 || x-y != 1 && y-x != 1 {
					f.Impair(a.Name, b.Name, simnet.Damage{MaxPacket: 20_000})
				}
			}
		}
		p := f.peer("g1", "s1")
		searching := drive(t, p, 200*ms, 256<<10)
		time.Sleep(30 * time.Second)
		searching.finish(15 * time.Second)
		small := drive(t, p, 200*ms, 4<<10) // any path carries these
		time.Sleep(time.Second)
		f.Cut("g3", "s6")
		time.Sleep(10 * time.Second)
		small.finish(2 * time.Second)
	})
}
