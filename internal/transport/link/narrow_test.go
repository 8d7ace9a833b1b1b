package link_test

import (
	"fmt"
	"testing"
	"time"
)

// Every path to a server crosses its port, so when that is full, probes and calls that are sent again only add to its queue.
func TestAFullPortIsNotFilledFurther(t *testing.T) {
	for _, senders := range []int{1, 3} {
		t.Run(fmt.Sprint(senders, " senders"), func(t *testing.T) {
			simulate(t, 3, 6, func(t *testing.T, f *fleet) {
				f.linkUp()
				for _, s := range f.servers {
					f.Throttle(s, 1<<20)
				}
				// They offer 9 MiB in 3 s.
				var all []*traffic
				for _, g := range f.gateways[:senders] {
					all = append(all, drive(t, f.peer(g, "s1"), time.Duration(senders)*20*ms, 64<<10))
				}
				time.Sleep(3 * time.Second)
				for _, tr := range all {
					tr.stop()
				}
				time.Sleep(12 * time.Second)
				for i, tr := range all {
					if s := f.nodes[f.gateways[i]].Stats(); s.Detours > 0 || s.BytesResent > 1<<20 || s.Searches > 12 {
						t.Errorf("the queue was taken for a cut: %+v", s)
					}
					tr.finish(15 * time.Second)
				}
			})
		})
	}
}
