package gateway

import (
	"fmt"
	"testing"
	"time"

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

func TestAPieceLeavesAFormerGatewayOnceItsFlowIsServedElsewhere(t *testing.T) {
	self := cluster.Identity{Name: "g0", Role: cluster.Gateway}
	links := link.New(link.Config{Self: self, Network: simnet.New(1).Host(self.Name), Security: simnet.Security{Identity: self}})
	defer links.Close()
	h := handover{link: links, gateways: []string{"g2", "g1"}}
	former, current, began := links.Peer("g1", link.Main), h.pick(), time.Now()
	for answeredAfter, want := range map[time.Duration]*link.Peer{-time.Second: former, leftBehindAfter / 2: former, leftBehindAfter: current} {
		p := &piece{
			to:   hop{peer: former, kind: wire.KindForward},
			turn: turn{flow: &flow{movedAt: began.Add(answeredAfter)}, since: began, attemptSince: began},
		}
		if to, _ := h.route(p); to.peer != want {
			t.Errorf("with an answer to its lane after %v, the piece stayed: %v", answeredAfter, to.peer == former)
		}
	}
}
