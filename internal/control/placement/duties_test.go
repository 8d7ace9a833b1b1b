package placement

import (
	"reflect"
	"slices"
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
	var fill func(v reflect.Value, path string)
	fill = func(v reflect.Value, path string) {
		switch {
		case !v.CanSet(), path == ".Unit.Leaving", path == ".StandIns": // these two name some of the copies again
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
