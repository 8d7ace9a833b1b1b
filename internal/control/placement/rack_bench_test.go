package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// BenchmarkRackEntries times what holds the state's lock as a rack of 20 is lost and returns, among 400 servers and 396,000 units.
func BenchmarkRackEntries(b *testing.B) {
	s := New()
	apply := func(c *Command) {
		if result := s.Apply(c); result.Err != nil {
			b.Fatal(result.Err)
		}
	}
	apply(&Command{Init: &Init{Cluster: 1}})
	var rack []cluster.NodeID
	for i := range 520 {
		j := &Join{From: cluster.Identity{Name: fmt.Sprint("n", i), Role: cluster.Gateway}, Join: wire.Join{Boot: 1}}
		if i < 400 {
			j.From.Role, j.Rack, j.Capacity = cluster.Server, fmt.Sprint("r", i%20), 64<<40
		}
		if apply(&Command{Join: j}); j.Rack == "r0" {
			rack = append(rack, s.Named(j.From.Name).ID)
		}
	}
	for i := range 9000 {
		c := &Command{CreateVolume: &CreateVolume{Name: fmt.Sprint("v", i), Size: 44 << 30, UnitSize: 1 << 30}}
		c.Placed = s.NewAllocator(nil).Place(c)
		apply(c)
	}
	spent := map[string]time.Duration{}
	timed := func(name string, work func()) {
		began := time.Now()
		work()
		spent[name] += time.Since(began)
	}
	// changeAll makes an entry for each of the rack's servers, with all its partners' requests.
	changeAll := func(name string, kind wire.ChangeKind) {
		for _, lost := range rack {
			byAsker := map[cluster.NodeID][]wire.Claim{}
			for _, u := range s.Held(lost) {
				byAsker[u.Other(lost)] = append(byAsker[u.Other(lost)], wire.Claim{Unit: u.ID, Epoch: u.Epoch})
			}
			c, before := &Command{}, s.Epoch()
			for asker, claims := range byAsker {
				c.Changes = append(c.Changes, Change{From: asker, Change: wire.Change{Joined: s.Node(asker).Joined, Kind: kind, Partner: lost, Claims: claims}})
			}
			timed(name, func() { apply(c) })
			timed("gateway's-deltas", func() { s.Delta(520, before) })
		}
	}
	for b.Loop() {
		var down, lift Command
		for _, id := range rack {
			down.Reactions = append(down.Reactions, Reaction{Action: ActionDown, Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{id}}})
		}
		timed("verdicts", func() { apply(&down) })
		down.Changes = []Change{{From: rack[0] + 1}} // askers that waited for the verdicts bring them again
		timed("verdicts-again", func() { apply(&down) })
		changeAll("drops", wire.Degrade)
		for _, id := range rack {
			n := s.Node(id)
			join := wire.Join{Rack: n.Rack, Capacity: n.Capacity, Boot: n.Boot + 1, Earlier: []cluster.Nonce{n.Boot}, Stopped: n.Boot}
			timed("joins", func() { apply(&Command{Join: &Join{From: n.Identity, Join: join}}) })
			timed("servers'-first-deltas", func() { s.Delta(id, 0) })
		}
		for _, v := range slices.Clone(s.Verdicts()) {
			lift.Reactions = append(lift.Reactions, Reaction{Action: ActionLift, Lift: []cluster.Epoch{v.Epoch}})
		}
		timed("lifts", func() { apply(&lift) })
		changeAll("rejoins", wire.Rejoin)
		if behind := s.Counts().Behind; behind > 0 {
			b.Fatal(behind, " units have not rejoined")
		}
	}
	for name, all := range spent {
		b.ReportMetric(all.Seconds()*1000/float64(b.N), "ms/"+name)
	}
}
