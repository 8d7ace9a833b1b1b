package manager

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

func TestFirstWritesThroughManyGatewaysShareTheServersSaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const servers, gateways = 2, 24
		f := newFleet(t, servers, gateways)
		defer time.Sleep(time.Minute)
		defer f.crashAll()
		var saves atomic.Int64
		var saved acknowledgements // by any server
		for _, n := range f.nodes {
			link.Answer(n.link, wire.KindSave, func(context.Context, cluster.Identity, wire.Save) (struct{}, wire.Code) {
				applied := n.View().Epoch
				saves.Add(1)
				time.Sleep(10 * time.Millisecond)
				saved.record(0, applied)
				return struct{}{}, wire.OK
			})
		}
		var volumes []cluster.VolumeID
		for i := range gateways {
			volumes = append(volumes, f.create(fmt.Sprint("v", i), 1).Volume.ID)
		}
		time.Sleep(5 * time.Second)
		var writing sync.WaitGroup
		for i, v := range volumes {
			writing.Go(func() {
				g, w := f.nodes[fmt.Sprint("g", i+1)], cluster.Writer{Identity: fmt.Sprint("w", i)}
				registered, _ := g.Register(t.Context(), wire.Register{Volume: v, Writer: w})
				w.Generation = registered.Generation
				owning, err := g.Own(t.Context(), wire.Own{Volume: v, Writer: w})
				onDisk := saved.of(0)
				f.leader().View(func(s *placement.State) {
					at := slices.IndexFunc(s.Decisions(0), func(d *placement.Decision) bool {
						return d.Action == placement.ActionOwn && d.Volumes[0] == s.Volume(v).Name
					})
					if err != nil || at < 0 || s.Decisions(0)[at].Epoch > onDisk {
						t.Errorf("volume %d got %+v (%v) before any server had saved its owner", v, owning, err)
					}
				})
			})
		}
		writing.Wait()
		if saves.Load() > gateways { // each would ask both servers
			t.Errorf("%d claims took %d saves", gateways, saves.Load())
		}
	})
}

func TestAnAwaitedDropGoesAheadOfARacksIdleClaims(t *testing.T) {
	request := func(kind wire.ChangeKind, claim wire.Claim, units int) *commitTicket {
		change := wire.Change{Kind: kind, Claims: slices.Repeat([]wire.Claim{claim}, units)}
		return newTicket[admitted, committed](t.Context(), admitted{Change: placement.Change{Change: change}})
	}
	var waiting []*commitTicket
	for range 200 {
		waiting = append(waiting, request(wire.Degrade, wire.Claim{Defer: true}, 50), request(wire.Rejoin, wire.Claim{}, 50), request(wire.Waive, wire.Claim{}, 50))
	}
	awaited := request(wire.Degrade, wire.Claim{}, 1)
	next, later := fillEntry(append(slices.Clone(waiting), awaited))
	idle := len(next) - 1
	if next[idle] != awaited || idle == 0 || 50*(idle-1) >= entryClaims {
		t.Errorf("the entry has %d requests, and the awaited one: %v", len(next), next[idle] == awaited)
	}
	if !slices.Equal(slices.Concat(next[:idle], later), waiting) {
		t.Error("the others have lost their order")
	}
}

// A round trip to the leader takes 40 ms, as when its port is busy.
func TestALeaderWhosePortIsSlowDialsNoAskerThatEchoes(t *testing.T) {
	simulate(t, func(f *fleet) {
		l := f.leader().leader.Load()
		f.net.Delay(l.cfg.Self.Name, 20*time.Millisecond)
		time.Sleep(20 * time.Second)
		const servers, times = 6, 10
		before := f.net.Dialled()
		for range times {
			for i := range servers {
				l.watchAsker(f.id(serverAddress(i + 1).Name))
			}
			time.Sleep(2 * promptTrip)
		}
		if dials := f.net.Dialled() - before; dials >= servers*times/2 {
			f.t.Errorf("%d watches brought %d dials", servers*times, dials)
		}
	})
}
