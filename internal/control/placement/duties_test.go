package placement

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// deputised is a unit whose secondary has been dropped for a deputy in the third rack.
type deputised struct {
	*fixture
	u                        *Unit
	primary, dropped, deputy cluster.NodeID
}

func newDeputised(t *testing.T) deputised {
	f := newFixture(t, 3, 6, 1)
	u := f.Unit(cluster.UnitOf(f.must(create("v", 1)).Volume.ID, 0))
	d := deputised{fixture: f, u: u, primary: u.Primary, dropped: u.Secondary}
	d.deputy = f.Nodes()[slices.IndexFunc(f.Nodes(), func(n *Node) bool { return !f.InRack(u.Copies(), n.Rack) })].ID
	drop := f.ask(d.primary, wire.Degrade, u, 1)
	drop.Changes[0].Claims[0].Deputy = d.deputy
	if f.must(drop); !u.DeputyIs(d.deputy) {
		t.Fatal("no deputy was named")
	}
	return d
}

func (f *fixture) markDown(id cluster.NodeID) {
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{id}}}))
}

// A new field that names a server must get a duty, or every guard misses it.
func TestEveryServerInAUnitsRecordHasADuty(t *testing.T) {
	var u Unit
	var last cluster.NodeID
	fields := map[cluster.NodeID]string{}
	// These name some of the copies, the deputy or a keeper again.
	namedAgain := []string{".Unit.Leaving", ".StandIns", ".Unit.FormerDeputy", ".Unit.Unconfirmed.Dropped", ".Deferred.Holder", ".Deferred.Partner"}
	var fill func(v reflect.Value, path string)
	fill = func(v reflect.Value, path string) {
		switch {
		case !v.CanSet(), slices.Contains(namedAgain, path):
		case v.Type() == reflect.TypeFor[cluster.NodeID]():
			last++
			v.SetUint(uint64(last))
			fields[last] = path
		case v.Kind() == reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem(), path)
		case v.Kind() == reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			fill(v.Index(0), path)
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				fill(v.Field(i), path+"."+v.Type().Field(i).Name)
			}
		}
	}
	fill(reflect.ValueOf(&u).Elem(), "")
	if len(fields) < 8 {
		t.Fatalf("only %v were found", fields)
	}
	for id, path := range fields {
		if u.DutyOf(id) == 0 {
			t.Errorf("the server in %s has no duty", path)
		}
	}
}

func TestWhatIsLeftOfAUnitWithADeputy(t *testing.T) {
	d := newDeputised(t)
	for _, c := range []struct {
		without []cluster.NodeID
		want    Left
	}{
		{[]cluster.NodeID{d.dropped, d.deputy}, CurrentCopyLeft},
		{[]cluster.NodeID{d.primary}, LogLeft},
		{[]cluster.NodeID{d.primary, d.deputy}, OldCopyLeft},
		{[]cluster.NodeID{d.primary, d.dropped}, NothingLeft},
	} {
		if got := d.u.LeftWithout(d.NotWorking(c.without...)); got != c.want {
			t.Errorf("without %s, %d is left, and not %d", d.List(c.without), got, c.want)
		}
	}
	if units := d.Endangered(d.deputy); len(units) != 0 {
		t.Error("the deputy may have the last writes of a unit whose primary works")
	}
	d.markDown(d.primary)
	if units := d.Endangered(d.deputy); len(units) != 1 {
		t.Error("the deputy is not needed while its primary is down")
	}
}

func TestAnArchiveIsEndangeredByItsFourthShard(t *testing.T) {
	f, id := oneSet(t)
	f.changeSet(id, encoded())
	servers := f.changeSet(id, plan.Change{Checked: true}).Servers
	f.must(Command{Archive: &ArchiveCommand{Ready: &ArchiveRef{f.VolumeNamed("v").ID, id.Archive()}}})
	f.markDown(servers[0])
	if got := f.EndangeredArchives(servers[1:3]...); len(got) != 0 {
		t.Errorf("three servers endanger %v", got)
	}
	if got := f.EndangeredArchives(servers[1:4]...); len(got) != 1 {
		t.Errorf("four servers endanger %v", got)
	}
}

func TestTheLogKeepsADeputy(t *testing.T) {
	d := newDeputised(t)
	deputy := d.Name(d.deputy)
	d.refuse(Command{Remove: deputy}, "is the deputy of 1 unit")
	d.refuse(d.start(d.Name(d.primary), d.Node(d.deputy).Rack), deputy+", which is the deputy")
	d.markDown(d.primary)
	d.refuse(Command{DiskLost: deputy, Confirmed: &Confirmed{KeepCopies: true}}, "since the risks were listed")
	d.must(Command{DiskLost: deputy, Confirmed: &Confirmed{Units: []Ref{d.u.Ref()}, KeepCopies: true}})
	d.must(Command{Remove: deputy})
}

func TestTheLogEndsNoMoveThatWouldEndADeputysTerm(t *testing.T) {
	d := newDeputised(t)
	neighbour := d.Nodes()[slices.IndexFunc(d.Nodes(), func(n *Node) bool { return n.ID != d.primary && n.Rack == d.Node(d.primary).Rack })]
	d.must(Command{Drain: &Switch{d.Name(d.primary), true}})
	d.must(react(Reaction{Start: []Move{{d.u.Ref(), neighbour.ID, d.primary, MoveDrain}}}))
	if d.must(d.ask(d.primary, wire.FinishMove, d.u, 2)); d.u.Target != neighbour.ID || !d.u.DeputyIs(d.deputy) {
		t.Errorf("the unit is %+v", d.u.Unit)
	}
}

func TestTheUpgradeMendsTheDeclarationsOfLevel8(t *testing.T) {
	d := newDeputised(t)
	d.u.Deputy = &cluster.Deputy{Server: d.deputy, Joined: d.u.Deputy.Joined, Named: d.u.Deputy.Named, PrimaryGivenUp: true}
	d.p.Format = 8
	d.must(Command{Rebalance: &Switch{On: true}, format: 9}) // the first entry at the new level
	if d.u.Deputy.PrimaryGivenUp {
		t.Errorf("the deputy is %+v", d.u.Deputy)
	}
}

func TestAServerMayNotJoinARackThatHasThreeShardsOfItsSet(t *testing.T) {
	f, id := oneSet(t)
	keepers := slices.DeleteFunc(slices.Clone(f.ShardSet(id).Servers), func(id cluster.NodeID) bool {
		return f.Node(id).Rack == "r4" || f.Node(id).Rack == "r1" || f.Load(id).Copies > 0
	})
	name := f.Name(keepers[0])
	f.refuse(f.start(name, "r1"), "as many shards of an archive as it can do without")
	f.must(f.start(name, "r4"))
}

func TestNoShardMovesToAServerThatHasBegunItsMaintenance(t *testing.T) {
	f, id := oneSet(t)
	if !f.startsShardMove(id, 0, "s13", cluster.ShardDrain) {
		t.Fatal("no move began")
	}
	f.must(Command{Maintain: &Maintain{[]string{"s13"}, true}})
	if set := f.changeSet(id, plan.Change{Finish: []int{0}}); set.Servers[0] != f.Named("s1").ID {
		t.Errorf("the set is %+v", set)
	}
}

// An old release takes shards for units, so its disk seems to have some that the log never had.
func TestAServerThatIsTooOldIsToldSoAndNothingElse(t *testing.T) {
	f := newFixture(t, 2, 2, 1)
	j := f.restart(1).Join
	j.Cluster, j.Release = f.Cluster(), cluster.Release{Version: "old", Oldest: cluster.OldestLevel - 1, Newest: cluster.OldestLevel}
	j.Strays = []Stray{{Unit: cluster.SetOf(9, 0).Shard(0)}}
	if err := f.CheckJoin(j.From, &j.Join); err == nil || !strings.Contains(err.Error(), "level") {
		t.Errorf("got %v", err)
	}
}

func TestAFormerDeputyHasTheDutyOfAClosedLog(t *testing.T) {
	d := newDeputised(t)
	dismissal := d.ask(d.primary, wire.Degrade, d.u, 2)
	dismissal.Changes[0].Partner = d.deputy
	if d.must(dismissal); d.u.FormerDeputy == nil || d.u.FormerDeputy.Server != d.deputy || d.u.DutyOf(d.deputy) == 0 {
		t.Errorf("the record is %+v", d.u)
	}
	if d.must(d.ask(d.primary, wire.Rejoin, d.u, 3)); d.u.FormerDeputy != nil {
		t.Errorf("after the rejoin it is %+v", d.u)
	}
}
