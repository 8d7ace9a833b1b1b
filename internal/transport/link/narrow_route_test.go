package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/simnet"
)

// Every link but those of one chain is lossy, and that chain has a queue, which heavy loss can pass for.
func TestANarrowRouteIsFoundAmongLossyOnes(t *testing.T) {
	for _, rate := range []int64{1 << 20, 4 << 20} {
		t.Run(fmt.Sprint(rate>>20, " MiB a second"), func(t *testing.T) {
			simulate(t, 4, 6, func(t *testing.T, f *fleet) {
				f.linkUp()
				chain := []string{"g1", "s4", "g3", "s6", "s1"}
				for i, a := range f.addresses {
					for _, b := range f.addresses[:i] {
						x, y := slices.Index(chain, a.Name), slices.Index(chain, b.Name)
						if x < 0 || y < 0 || x-y != 1 && y-x != 1 {
							f.Impair(a.Name, b.Name, simnet.Damage{Loss: 0.6})
						}
					}
				}
				f.Choke("g3", rate)
				p := f.peer("g1", "s1")
				searching := drive(t, p, 3*time.Second, 1<<20)
				time.Sleep(30 * time.Second)
				searching.stop()
				found := drive(t, p, 3*time.Second, 1<<20)
				time.Sleep(2 * time.Minute)
				found.finish(10 * time.Second)
				searching.finish(30 * time.Second)
			})
		})
	}
}
