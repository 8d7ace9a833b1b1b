package link

import (
	"fmt"
	"runtime"
	"testing"

	"causeway/internal/cluster"
)

// learnOneByOne tells a gateway of each server of a fleet in turn, four to a machine, and uses its ring after each.
func learnOneByOne(servers int) {
	n := newNode(Config{Self: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
	for i := range servers {
		server := cluster.Identity{Name: fmt.Sprint("s", i), Role: cluster.Server}
		n.Learn(cluster.Address{Identity: server, MachineName: fmt.Sprint("h", i/4)})
		n.Buddies()
	}
}

func TestAJoinCostsNoMoreInALargeFleet(t *testing.T) {
	bytesPerJoin := func(servers int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		learnOneByOne(servers)
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(servers)
	}
	if small, large := bytesPerJoin(200), bytesPerJoin(1600); large > 2*small {
		t.Errorf("a join allocates %d bytes among 200 servers, and %d among 1,600", small, large)
	}
}

func BenchmarkLearningAFleet(b *testing.B) {
	for _, servers := range []int{100, 400, 1600} {
		b.Run(fmt.Sprint(servers), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				learnOneByOne(servers)
			}
		})
	}
}
