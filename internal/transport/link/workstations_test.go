package link_test

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

func TestWorkstationsShareAGatewaysMemory(t *testing.T) {
	const workstations, each, size, pool = 20, 64, 1 << 20, 128 << 20
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		reads := make(chan *link.Request, workstations*each)
		f.nodes["g1"].Handle(wire.KindForward, func(r *link.Request) {
			r.Expect(size)
			reads <- r
		})
		f.nodes["g1"].Handle(wire.KindAttach, echo)
		var peers []*link.Peer
		for i := range workstations {
			p := f.outsider(cluster.Identity{Name: fmt.Sprint("w", i), Role: cluster.Client}).Peer("g1", link.Main)
			for range each {
				p.Call(wire.KindForward, nil, buf.Buf{}, nil)
			}
			peers = append(peers, p)
		}
		time.Sleep(2 * time.Second)
		if held := len(reads) * size; held > pool+workstations*size {
			t.Errorf("reads hold %d MiB", held>>20)
		}
		for i, p := range peers {
			_, err := link.Ask[int, int](t.Context(), p.On(link.Bulk), wire.KindAttach, 1)
			if err != nil || !p.Held() || p.Silent() > 0 {
				t.Errorf("w%d: the other lane gave %v; held is %v, and the gateway has been silent for %v", i, err, p.Held(), p.Silent())
			}
		}
		for range cap(reads) {
			(<-reads).Reply(wire.OK, nil, buf.Buf{})
		}
	})
}

func TestFencedGatewaysShareAGatewaysMemory(t *testing.T) {
	const fenced, each, size, pool = 4, 64, 1 << 20, 128 << 20
	simulate(t, 1+fenced, 1, func(t *testing.T, f *fleet) {
		reads := make(chan *link.Request, fenced*each)
		f.nodes["g1"].Handle(wire.KindForward, func(r *link.Request) {
			r.Expect(size)
			reads <- r
		})
		for _, g := range f.gateways[1:] {
			for range each {
				f.peer(g, "g1").Call(wire.KindForward, nil, buf.Buf{}, nil)
			}
		}
		time.Sleep(2 * time.Second)
		if held := len(reads) * size; held > pool+fenced*size {
			t.Errorf("reads hold %d MiB", held>>20)
		}
		for range cap(reads) {
			(<-reads).Reply(wire.OK, nil, buf.Buf{})
		}
	})
}
