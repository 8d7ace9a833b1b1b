package gateway

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestHandoverSharesVolumesOutEvenly(t *testing.T) {
	self := cluster.Identity{Name: "g0", Role: cluster.Gateway}
	links := link.New(link.Config{Self: self, Network: simnet.New(1).Host(self.Name), Security: simnet.Security{Identity: self}})
	defer links.Close()
	const volumes = 80
	for healthy, share := range map[int]int{0: 0, 1: 80, 2: 40, 3: 30, 119: 10} {
		var gateways []string
		for i := range healthy {
			gateways = append(gateways, fmt.Sprint("g", i+1))
		}
		var hs handovers
		hs.offer(links, gateways)
		taken, most := map[*link.Peer]int{}, 0
		for v := range cluster.VolumeID(volumes) {
			p := &piece{io: wire.IO{Unit: cluster.UnitOf(v+1, 0)}}
			if to, _ := hs.of(p).route(p); to.peer != nil {
				taken[to.peer]++
				most = max(most, taken[to.peer])
			}
		}
		if most != share {
			t.Errorf("with %d healthy gateways, the busiest took %d of %d volumes, want %d", healthy, most, volumes, share)
		}
	}
}
