package link_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

// Only the links of a tree are left, so each node has one route, and it is one of many to guess from.
func TestEveryNodeOnATreeIsFound(t *testing.T) {
	simulate(t, 6, 30, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(3 * time.Second)
		random := rand.New(rand.NewPCG(1, 1))
		for i := 1; i < len(f.addresses); i++ {
			parent := i - 1 - random.IntN(min(i, 8))
			for j, other := range f.addresses[:i] {
				if j != parent {
					f.cut(f.addresses[i].Name, other.Name)
				}
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		var searching sync.WaitGroup
		for _, server := range f.servers {
			searching.Go(func() {
				if !f.peer("g1", server).Reach(ctx) {
					t.Errorf("g1 found no route to %s", server)
				}
			})
		}
		searching.Wait()
	})
}

func TestScoutsProveNoSilenceAndEndWithTheCallThatSentThem(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, f *fleet) {
		for _, dead := range f.servers[:3] {
			f.Host(dead).Crash()
		}
		p := f.peer("g1", "s1")
		call := p.Call(wire.KindIO, nil, buf.Buf{}, nil)
		time.Sleep(5 * time.Second)
		if scouted := f.peer("g1", "s2"); !scouted.Stalled() || scouted.Silent() > 100*ms {
			t.Errorf("s2 is being sought: %v, and counts as silent for %v", scouted.Stalled(), scouted.Silent())
		}
		p.Cancel(call)
		time.Sleep(5 * time.Second)
		before := f.Sent("g1", "s4")
		time.Sleep(30 * time.Second)
		if sent := f.Sent("g1", "s4") - before; sent > 0 {
			t.Errorf("g1 sent %d more bytes to a neighbour, with no call left", sent)
		}
	})
}
