package placement

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
)

// beginArchive archives volume v as 8+3. Its first set is on the first 11 of the fixture's servers, and each later one starts a server further on.
func (f *fixture) beginArchive(servers int) []*cluster.ShardSet {
	v := f.VolumeNamed("v")
	c := &NewArchive{Volume: v.ID, Snapshot: f.takeOfV("final"), Code: 8, Key: 1}
	for i := range c.Code.Sets(v.Size) {
		set := &cluster.ShardSet{Data: 8 << 35, Stored: 11 << 35}
		for shard := range c.Code.Shards() {
			set.Servers = append(set.Servers, f.Named(fmt.Sprint("s", (i+shard)%servers+1)).ID)
		}
		c.Sets = append(c.Sets, set)
	}
	archived := f.must(Command{Archive: &ArchiveCommand{Create: c}}).Volume
	a, _ := archived.LiveArchive()
	return slices.Clone(f.SetsOf(a.ID))
}

// changeSet applies a change to a set's current record, and returns the next.
func (f *fixture) changeSet(id cluster.SetID, c plan.Change) *cluster.ShardSet {
	c.Set, c.Epoch = id, f.ShardSet(id).Epoch
	f.must(Command{Archive: &ArchiveCommand{Sets: []plan.Change{c}}})
	return f.ShardSet(id)
}

func encoded() plan.Change {
	c := plan.Change{Data: 8 << 35, Stored: 11 << 35}
	for range 11 {
		c.Digests = append(c.Digests, cluster.Digest(rand.Uint64()))
	}
	return c
}

// oneSet has 16 servers in four racks. Racks r1 to r3 have three shards each, and r4 has two.
func oneSet(t *testing.T) (*fixture, cluster.SetID) {
	f := newFixture(t, 4, 16, 1)
	f.must(create("v", 1))
	return f, f.beginArchive(16)[0].ID
}

func (f *fixture) startsShardMove(id cluster.SetID, shard int, to string, cause cluster.ShardCause) bool {
	m := cluster.ShardMove{ShardAt: cluster.ShardAt{Shard: shard, Server: f.Named(to).ID}, Cause: cause}
	return slices.Contains(f.changeSet(id, plan.Change{Start: []cluster.ShardMove{m}}).Moves, m)
}

func TestASetsDigestsNeverChange(t *testing.T) {
	f, id := oneSet(t)
	if f.changeSet(id, plan.Change{Checked: true}).Checked {
		t.Error("a set was checked before it was encoded")
	}
	first := encoded()
	f.changeSet(id, first)
	if got := f.changeSet(id, encoded()).Digests; !slices.Equal(got, first.Digests) {
		t.Errorf("digests are %v, want %v", got, first.Digests)
	}
}

func TestAChangeToAnOlderRecordOfASetIsSkipped(t *testing.T) {
	f, id := oneSet(t)
	late := plan.ChangeOf(f.changeSet(id, encoded()))
	late.Checked = true
	f.startsShardMove(id, 3, "s12", cluster.ShardDrain)
	f.must(Command{Archive: &ArchiveCommand{Sets: []plan.Change{late}}})
	if f.ShardSet(id).Checked {
		t.Error("it was applied")
	}
}

func TestShardMovesKeepASetSpread(t *testing.T) {
	f, id := oneSet(t)
	for _, c := range []struct {
		what   string
		shard  int
		to     string
		cause  cluster.ShardCause
		starts bool
	}{
		{"to a server with another shard", 0, "s4", cluster.ShardLost, false},
		{"to a rack with three", 0, "s14", cluster.ShardLost, false},
		{"to a gateway", 0, "g1", cluster.ShardLost, false},
		{"of no shard", 11, "s12", cluster.ShardLost, false},
		{"to a rack with two", 0, "s12", cluster.ShardDrain, true},
		{"to a rack that a move will fill", 1, "s16", cluster.ShardLost, false},
		{"beside another", 1, "s14", cluster.ShardDrain, false},
		{"of a lost shard, beside another", 1, "s14", cluster.ShardLost, true},
	} {
		if got := f.startsShardMove(id, c.shard, c.to, c.cause); got != c.starts {
			t.Errorf("a move %s: started is %v", c.what, got)
		}
	}
	f.must(Command{}) // any entry marks the last move
	f.refuse(Command{Remove: "s12"}, "still holds 1 shard")
	before := f.Snapshot()
	if f.reload(); !bytes.Equal(before, f.Snapshot()) || f.ShardsOn(f.Named("s12").ID) != 1 || f.Check() != nil {
		t.Errorf("a reload changed the state, or broke it: %v", f.Check())
	}
}

func TestASetCoolsDownAfterAMove(t *testing.T) {
	f, id := oneSet(t)
	f.startsShardMove(id, 0, "s13", cluster.ShardRebalance)
	f.changeSet(id, plan.Change{Finish: []int{0}})
	f.stamp.Elapsed += f.Settings().Cooldown // that entry took so long to commit
	if f.startsShardMove(id, 0, "s1", cluster.ShardRebalance) {
		t.Fatal("a shard moved back at once")
	}
	if f.tick(f.Settings().Cooldown); !f.startsShardMove(id, 0, "s1", cluster.ShardRebalance) {
		t.Error("the cooldown did not end")
	}
}

// BenchmarkArchivedFleet measures what 45,000 sets, or 11 PiB of archives, add to a manager.
func BenchmarkArchivedFleet(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // the first leaves what pools hold
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc) / (1 << 20)
	}
	const servers, volumes, sets = 1600, 4500, 10
	f := newFixture(b, 20, servers, 1)
	for i := range volumes {
		f.must(Command{CreateVolume: &CreateVolume{Name: fmt.Sprint("v", i), Size: sets << 38, UnitSize: 1 << 36}})
	}
	f.reload()
	heapBefore, savedBefore := heap(), len(f.Snapshot())
	for i := range volumes {
		f.rename(fmt.Sprint("v", i), "v")
		for _, set := range f.beginArchive(servers) {
			f.changeSet(set.ID, encoded())
			f.changeSet(set.ID, plan.Change{Checked: true})
		}
		f.rename("v", fmt.Sprint("v", i))
	}
	for b.Loop() {
		f.reload()
	}
	b.ReportMetric(heap()-heapBefore, "MiB-of-heap")
	b.ReportMetric(float64(len(f.Snapshot())-savedBefore)/(1<<20), "MiB-saved")
}
