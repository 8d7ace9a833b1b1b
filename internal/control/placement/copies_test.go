package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// newThree returns a fixture of four racks, and a unit with its three copies.
func newThree(t *testing.T) (f *fixture, u *Unit, a, b, c cluster.NodeID) {
	f = newFixture(t, 4, 8, 1)
	command := create("v", 1)
	command.CreateVolume.Copies = 3
	u = f.UnitsOf(f.must(command).Volume.ID)[0]
	return f, u, u.Primary, u.Secondary, u.Further[0]
}

// request applies a server's request about a partner, and returns the action that it led to, if any.
func (f *fixture) request(from cluster.NodeID, kind wire.ChangeKind, cause wire.Cause, partner cluster.NodeID, u *Unit) Action {
	c := f.ask(from, kind, u, 9)
	c.Changes[0].Cause, c.Changes[0].Partner = cause, partner
	if r := f.must(c); len(r.Decisions) > 0 {
		return r.Decisions[0].Action
	}
	return ""
}

func (f *fixture) expectCurrent(u *Unit, want ...cluster.NodeID) {
	f.t.Helper()
	if err := f.Check(); err != nil || !slices.Equal(u.CurrentCopies(), want) {
		f.t.Fatalf("the current copies are %v, want %v (%v)", u.CurrentCopies(), want, err)
	}
}

func TestASpareIsDroppedOnLittleEvidenceAndTheLastPartnerIsNot(t *testing.T) {
	f, u, a, b, c := newThree(t)
	if action := f.request(c, wire.Degrade, wire.Overdue, a, u); action != ActionDrop || u.Floor != (cluster.Head{}) {
		t.Fatalf("the action is %q, and the floor %v", action, u.Floor)
	}
	f.expectCurrent(u, c, b)
	f.request(c, wire.Degrade, wire.Overdue, b, u)
	f.request(c, wire.Degrade, wire.Differs, c, u)
	f.request(c, wire.Degrade, wire.Unreachable, a, u)
	f.request(a, wire.Degrade, wire.Unreachable, c, u)
	f.request(a, wire.Lead, 0, c, u)
	f.expectCurrent(u, c, b)
	if action := f.request(b, wire.Degrade, wire.Unreachable, c, u); action != ActionDegrade || u.Floor.Seq != 9 {
		t.Fatalf("the action is %q, and the floor %v", action, u.Floor)
	}
	f.expectCurrent(u, b)
	f.request(b, wire.Rejoin, 0, a, u)
	f.expectCurrent(u, b, a)
	f.request(a, wire.Rejoin, 0, c, u)
	f.expectCurrent(u, b, a)
	f.request(b, wire.Rejoin, 0, c, u)
	f.expectCurrent(u, b, a, c)
}

func TestACopyLeadsOrResignsAndNoOtherIsDropped(t *testing.T) {
	f, u, a, b, c := newThree(t)
	f.request(c, wire.Lead, 0, a, u)
	f.expectCurrent(u, c, a, b)
	f.request(c, wire.Degrade, wire.Overdue, c, u)
	f.expectCurrent(u, a, b)
	if urgency := f.Urgency(&f.Node(a).Node, f.Epoch()-1); urgency != Urgent {
		t.Errorf("the new primary asked for nothing, and is told with urgency %d", urgency)
	}
}

func TestNoCopyIsDroppedWhileOneIsUnheard(t *testing.T) {
	f, u, a, b, c := newThree(t)
	f.must(Command{Resume: &Resume{Skip: MinSkip, Await: true}})
	f.must(Command{Heard: &Heard{Servers: []cluster.NodeID{b}, GapEnd: f.GapEnd()}})
	f.request(b, wire.Degrade, wire.Unreachable, a, u)
	f.expectCurrent(u, a, b, c)
	f.must(Command{Heard: &Heard{Servers: []cluster.NodeID{c}, GapEnd: f.GapEnd()}})
	for _, dropped := range []cluster.NodeID{a, b, c} {
		f.request(b, wire.Degrade, wire.Differs, dropped, u)
		f.expectCurrent(u, a, b, c)
	}
	f.must(Command{Heard: &Heard{Servers: []cluster.NodeID{a}, GapEnd: f.GapEnd()}})
	f.request(b, wire.Degrade, wire.Unreachable, a, u)
	f.expectCurrent(u, b, c)
}

func TestThreeCopiesNeedThreeRacks(t *testing.T) {
	f := newFixture(t, 2, 6, 1)
	f.must(create("v", 1))
	command := create("w", 1)
	command.CreateVolume.Copies = 3
	f.refuse(command, "needs working servers in three racks")
	f.refuse(Command{SetCopies: &SetCopies{Name: "v", Copies: 3}}, "needs working servers in three racks")
	for _, copies := range []int{-1, 0, 1, 4} {
		f.refuse(Command{SetCopies: &SetCopies{Name: "v", Copies: copies}}, "choose 2 to 3")
	}
}

func TestACopyIsRemovedOnlyWhileTwoOthersAreCurrent(t *testing.T) {
	f, u, a, b, c := newThree(t)
	remove := func(id cluster.NodeID) { f.must(react(Reaction{Remove: []Copy{{u.Ref(), id}}})) }
	remove(c) // the volume asks for three
	f.expectCurrent(u, a, b, c)
	f.must(Command{SetCopies: &SetCopies{Name: "v", Copies: 2}})
	f.request(a, wire.Degrade, wire.Overdue, c, u)
	remove(b)
	f.request(a, wire.Degrade, wire.Unreachable, b, u)
	remove(c)
	if u.CopyCount() != 3 {
		t.Fatalf("the unit is %+v", u)
	}
	f.request(a, wire.Rejoin, 0, b, u)
	remove(c)
	remove(b)
	f.expectCurrent(u, a, b)
	if u.HasCopy(c) || !u.MayDelete(c) {
		t.Errorf("the unit is %+v", u)
	}
}

func TestAnyTwoEarlierProcessesContestAUnit(t *testing.T) {
	f, u, a, _, c := newThree(t)
	f.must(f.restart(c))
	if u.Contested() {
		t.Fatal("one restart has contested the unit")
	}
	f.must(f.restart(a))
	if !u.Contested() {
		t.Error("the earlier processes of the primary and the third copy may still be a pair")
	}
}

func TestAServerCannotJoinInTheThirdCopysRack(t *testing.T) {
	f, _, a, _, c := newThree(t)
	f.refuse(f.start(f.Name(a), f.Node(c).Rack), "would share a rack with "+f.Name(c))
}

func TestTwoOfThreeCopiesAreNeverInMaintenanceTogether(t *testing.T) {
	f, _, a, _, c := newThree(t)
	f.must(Command{Maintain: &Maintain{Servers: []string{f.Name(a)}, On: true}})
	f.refuse(Command{Maintain: &Maintain{Servers: []string{f.Name(c)}, On: true}}, "have two copies of 1 unit")
}

func TestTheThirdCopyCountsWhenADiskIsDeclaredLost(t *testing.T) {
	f, u, a, b, c := newThree(t)
	down := func(id cluster.NodeID) {
		f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{id}}}))
	}
	down(b)
	if risks := f.OnlyCopies(a, nil); len(risks) > 0 {
		t.Errorf("the third copy works, but the risks are %v", risks)
	}
	down(c)
	if len(f.OnlyCopies(a, nil)) != 1 {
		t.Error("no other copy works, but no risk is listed")
	}
	f.must(Command{DiskLost: f.Name(c), Confirmed: &Confirmed{KeepCopies: true}})
	f.expectCurrent(u, a, b)
	if u.QuarantinedOn(c) == nil {
		t.Errorf("the unit is %+v", u)
	}
}

func TestANewVolumeTakesTheClustersNumberOfCopies(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	f.must(Command{Set: map[string]string{"copies": "3"}})
	pair := create("pair", 1)
	pair.CreateVolume.Copies = 2
	for want, c := range map[int]Command{2: pair, 3: create("v", 1)} {
		if got := f.UnitsOf(f.must(c).Volume.ID)[0].CopyCount(); got != want {
			t.Errorf("%s has %d copies", c.CreateVolume.Name, got)
		}
	}
}
