package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// movingAlone returns a unit on one copy, whose primary is moving within its rack or to a third.
func movingAlone(t *testing.T, sameRack bool) (*fixture, *Unit) {
	f := newFixture(t, 3, 6, 1)
	f.must(create("v", 1))
	u := f.UnitsOf(1)[0]
	i := slices.IndexFunc(f.Nodes(), func(n *Node) bool {
		return f.Movable(u, u.Primary, n.ID) && (n.Rack == f.Node(u.Primary).Rack) == sameRack
	})
	f.must(react(Reaction{Start: []Move{{u.Ref(), f.Nodes()[i].ID, u.Primary, MoveEvacuate}}}))
	f.must(f.ask(u.Primary, wire.Degrade, u, 1))
	return f, u
}

func (f *fixture) wipe(id cluster.NodeID) {
	delete(f.boots, f.Name(id))
	f.must(f.restart(id))
}

func TestMoveOfAnOnlyCopyReplacesTheStaleOne(t *testing.T) {
	f, u := movingAlone(t, false)
	source, target := u.Primary, u.Target
	f.must(f.ask(source, wire.FinishMove, u, 2))
	if !u.Current(source) || !u.Current(target) {
		t.Fatalf("the move left %+v", u)
	}
	f.wipe(target)
	if !u.Current(source) {
		t.Errorf("the loss of the target left %+v", u)
	}
}

func TestMoveWithinARackKeepsASpare(t *testing.T) {
	begin := func() (*fixture, *Unit, cluster.NodeID) {
		f, u := movingAlone(t, true)
		source, target := u.Primary, u.Target
		f.must(f.ask(source, wire.FinishMove, u, 2))
		if u.Primary != target || !u.Holds(source) {
			t.Fatalf("the move left %+v", u)
		}
		f.must(Command{}) // so that the refusal has no clock to advance
		f.refuse(Command{Remove: f.Name(source)}, "keeps a spare")
		return f, u, source
	}

	f, u, source := begin()
	f.must(f.ask(u.Primary, wire.Rejoin, u, 3))
	if u.Holds(source) {
		t.Errorf("the spare outlasts a rejoin: %+v", u)
	}

	f, u, source = begin()
	f.wipe(u.Primary)
	f.must(Command{Accept: &Accept{Server: f.Name(u.Secondary), Units: []Ref{u.Ref()}, Copies: []wire.Holding{{Unit: u.ID}}}})
	f.must(f.ask(u.Primary, wire.Rejoin, u, 3))
	if u.Degraded || u.QuarantinedOn(source) == nil {
		t.Errorf("the spare was freed for two copies of an older one: %+v", u)
	}
}

func TestEarlierLogsMoveAnOnlyCopyAsTheyDid(t *testing.T) {
	for _, sameRack := range []bool{false, true} {
		f, u := movingAlone(t, sameRack)
		source, target := u.Primary, u.Target
		finish := f.ask(source, wire.FinishMove, u, 2)
		entry := finish.Encode()
		entry[0] = 3
		old, err := Decode(entry)
		if err != nil {
			t.Fatal(err)
		}
		f.must(*old)
		if u.Primary != target || !u.Degraded || u.Holds(source) {
			t.Errorf("format 3 left %+v", u)
		}
	}
}

func TestDiskLostNamesEveryUnitWithNoOtherWorkingCopy(t *testing.T) {
	for name, fault := range map[string]func(*fixture, *Unit){
		"down": func(f *fixture, u *Unit) {
			f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{u.Primary}}}))
		},
		"failed": func(f *fixture, u *Unit) {
			f.must(react(Reaction{DiskFailed: u.Primary, Joined: f.Node(u.Primary).Joined}))
		},
		"lost": func(f *fixture, u *Unit) {
			f.must(f.ask(u.Primary, wire.Degrade, u, 1))
			f.wipe(u.Primary)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, 6, 1)
			f.must(create("v", 1))
			u := f.UnitsOf(1)[0]
			if risks := f.OnlyCopies(u.Secondary, nil); len(risks) != 0 {
				t.Fatalf("a healthy pair has risks %+v", risks)
			}
			fault(f, u)
			f.refuse(Command{DiskLost: f.Name(u.Secondary), Confirmed: &Confirmed{}}, "has changed")
			risks := f.OnlyCopies(u.Secondary, nil)
			if len(risks) != 1 {
				t.Fatalf("the risks are %+v", risks)
			}
			f.must(Command{DiskLost: f.Name(u.Secondary), Confirmed: &Confirmed{Units: []Ref{risks[0].Ref}}})
		})
	}
}
