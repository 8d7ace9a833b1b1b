package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// withOneUnit returns a fixture with a volume v of one unit, and that unit as it begins.
func withOneUnit(t *testing.T, racks, servers int) (*fixture, Unit) {
	f := newFixture(t, racks, servers, 0)
	return f, *f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
}

// neighbour returns another server of a server's rack.
func (f *fixture) neighbour(id cluster.NodeID) *Node {
	all := f.servers()
	return all[slices.IndexFunc(all, func(n *Node) bool { return n.ID != id && n.Rack == f.Node(id).Rack })]
}

func TestARestoreKeepsBothDivergedCopiesOfOneRack(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	lost := f.Epoch() + 1
	f.must(Command{Resume: &Resume{Skip: MinSkip, Await: true}})
	since, other := f.Epoch(), f.neighbour(u.Primary)
	f.must(Command{Seen: lost})
	d := f.disks()
	d.write(f.Name(u.Primary), u.ID, cluster.Head{Epoch: since, Seq: 1})
	d.write(other.Name, u.ID, cluster.Head{Epoch: lost, Seq: 1})
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); !now.Lost || !now.Holds(u.Primary) || !now.Holds(other.ID) {
		t.Errorf("the unit is %+v", now)
	}
}

// The first restore gives up the primary, and its partner then writes alone.
func TestRestoringTheSameBackupAgainSetsAReturnedCopyAside(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, first, away := f.Snapshot(), f.disks(), f.Name(u.Primary)
	first.write(away, u.ID, cluster.Head{Epoch: u.Epoch + 1, Seq: 9})
	first.write(f.Name(u.Secondary), u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	f.restore(backup, first, away)
	f.must(Command{Accept: &Accept{Server: f.Name(u.Secondary), Units: []Ref{f.Unit(u.ID).Ref()}}})
	second := f.disks()
	second.write(f.Name(u.Secondary), u.ID, cluster.Head{Epoch: f.Epoch(), Seq: 1})
	second[away] = first[away]
	f.restore(backup, second)
	if now := f.Unit(u.ID); now.Primary != u.Secondary || now.QuarantinedOn(u.Primary) == nil {
		t.Errorf("the unit is %+v", now)
	}
}

func TestARestoreKeepsASourceAndACooldown(t *testing.T) {
	for name, backUpFirst := range map[string]bool{"moved after the backup": true, "moved before it": false} {
		t.Run(name, func(t *testing.T) {
			f, u := withOneUnit(t, 2, 4)
			backup := f.Snapshot()
			f.must(f.move(&u, u.Secondary, MoveEvacuate))
			finish := f.ask(u.Primary, wire.FinishMove, f.Unit(u.ID), 1)
			finish.Changes[0].Claims[0].Lacks = true
			f.must(finish)
			moved, d := *f.Unit(u.ID), f.disks()
			for _, id := range []cluster.NodeID{moved.Primary, moved.Secondary, u.Secondary} {
				d.write(f.Name(id), u.ID, moved.Floor)
			}
			if !backUpFirst {
				backup = f.Snapshot()
			}
			f.restore(backup, d)
			now := f.Unit(u.ID)
			if !slices.Equal(now.Sources, []cluster.NodeID{u.Secondary}) || len(now.Quarantined) > 0 || now.Lost || f.Cooling(now, f.stamp) == 0 {
				t.Errorf("the unit is %+v", now)
			}
		})
	}
}

func TestARestoreServesAsZerosNoUnitThatNoDiskLists(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	d := f.disks()
	for _, in := range d {
		in.Holdings, in.Catalog = nil, nil
	}
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); !now.Lost {
		t.Errorf("the unit is %+v", now)
	}
}

// An operator went back to the copy, and a client wrote to it, before any catalog was saved.
func TestARestoreServesASetAsideCopyThatWasWrittenSince(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	f.must(Command{Accept: &Accept{Server: f.Name(u.Secondary), Units: []Ref{u.Ref()}, Copies: []wire.Holding{{Unit: u.ID, Head: cluster.Head{Epoch: u.Epoch, Seq: 1}}}}})
	d := f.disks()
	d.write(f.Name(u.Secondary), u.ID, cluster.Head{Epoch: f.Epoch(), Seq: 1})
	d.write(f.Name(u.Primary), u.ID, cluster.Head{Epoch: f.Epoch() + 1, Seq: 1})
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); now.Lost || now.Primary != u.Primary || now.QuarantinedOn(u.Secondary) == nil {
		t.Errorf("the unit is %+v", now)
	}
}

func TestARestoreNeverAdvisesDeletingALiveNamesake(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, away := f.Snapshot(), f.Name(u.Primary)
	before := f.disks()
	before.write(away, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	f.must(destroy("v"))
	live := f.must(create("v", 4)).Volume.ID
	d := f.disks()
	d[away] = before[away]
	notes := f.restore(backup, d).Details
	at := slices.IndexFunc(notes, func(n fact.Fact) bool { return n.Kind == fact.DeletedButStored })
	if at < 0 || f.VolumeNamed(notes[at].Name).ID != u.ID.Volume() || f.VolumeNamed("v").ID != live {
		t.Errorf("the notes are %+v, and the volumes %+v", notes, f.Volumes())
	}
}

func TestRecoveredUnitsThatOnlyAGoneServerMayHaveAreNotZeros(t *testing.T) {
	for _, recorded := range []bool{true, false} { // if no catalog has the first unit's record, that too may have moved to s4
		f := newFixture(t, 2, 4, 0)
		d, first := f.disks(), cluster.UnitOf(1, 0)
		for _, name := range []string{"s1", "s2"} {
			d.write(name, first, cluster.Head{Epoch: f.Epoch() + 1, Seq: 1})
			if recorded {
				d[name].Holdings[0].Standing = &wire.Standing{Epoch: f.Epoch() + 1, Current: true}
			}
		}
		f.restore(f.Snapshot(), d, "s4")
		f.must(Command{StateSizes: &StateSizes{Name: "recovered-1", Size: 2 << 20, UnitSize: 1 << 20}})
		if units := f.UnitsOf(1); units[0].Lost == recorded || !units[1].Lost || f.Check() != nil {
			t.Errorf("recorded is %v, and the units are %+v and %+v", recorded, units[0], units[1])
		}
	}
}

// The secondary was down, and never heard that the primary went on alone. Other servers' catalogs know that it was down.
func TestARestoreServesNoCopyThatWasDownWhileAGoneServerRan(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, stale := f.Snapshot(), f.Name(u.Secondary)
	before := f.disks()
	before.write(stale, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{u.Secondary}}}))
	f.must(f.ask(u.Primary, wire.Degrade, &u, 1))
	d := f.disks()
	d[stale] = before[stale]
	f.restore(backup, d, f.Name(u.Primary))
	if now := f.Unit(u.ID); !now.Lost || now.Secondary != u.Secondary {
		t.Errorf("the unit is %+v", now)
	}
}

// An operator has just gone back to an older copy, and the secondary has heard that it must be refilled from it.
func TestARestoreDoesNotUndoAnAcceptance(t *testing.T) {
	f, u := withOneUnit(t, 2, 2)
	older, newer := cluster.Head{Epoch: u.Epoch, Seq: 1}, cluster.Head{Epoch: u.Epoch, Seq: 2}
	f.must(Command{Accept: &Accept{Server: f.Name(u.Primary), Units: []Ref{u.Ref()}, Copies: []wire.Holding{{Unit: u.ID, Head: older}}}})
	f.must(Command{Discard: &Discard{Server: f.Name(u.Secondary), Units: []Ref{f.Unit(u.ID).Ref()}}})
	d := f.disks()
	d.write(f.Name(u.Primary), u.ID, older)
	d.write(f.Name(u.Secondary), u.ID, newer)
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); now.Lost || now.Primary != u.Primary {
		t.Errorf("the unit is %+v", now)
	}
}

func TestARestoreKeepsTheOrderOfTheTrash(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, trash := f.Snapshot(), Command{TrashVolume: &TrashVolume{Name: "v"}}
	f.must(trash)
	f.must(create("v", 1))
	f.must(trash)
	f.must(Command{Undelete: &Undelete{Name: "v", ID: u.ID.Volume()}})
	f.must(trash)
	f.restore(backup, f.disks())
	if back := f.must(Command{Undelete: &Undelete{Name: "v"}}).Volume; back.ID != u.ID.Volume() {
		t.Errorf("volume %d came back, though %d was deleted last", back.ID, u.ID.Volume())
	}
}

func TestRestoringABackupTwiceIssuesNoGenerationTwice(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, register := f.Snapshot(), Command{Register: &wire.Register{Volume: u.ID.Volume(), Writer: cluster.Writer{Identity: "edit1", Token: 1}}}
	f.restore(backup, f.disks())
	first := f.must(register).Registered.Generation
	f.restore(backup, f.disks())
	if fence := f.Ownership(u.ID.Volume()).Fence; first == 0 || !fence.Refuses(first) {
		t.Errorf("generation %d is not shut out by %+v", first, fence)
	}
}

// A unit's only copy has moved within its rack. The source's catalog has the move's end, and the target's only its start.
func TestARestoreTakesAnotherCatalogsWordForACopyThatHasTheFloor(t *testing.T) {
	for name, c := range map[string]struct {
		head   func(floor cluster.Head, end cluster.Epoch) cluster.Head
		served bool
	}{
		"it has the floor":       {func(floor cluster.Head, _ cluster.Epoch) cluster.Head { return floor }, true},
		"it has written since":   {func(_ cluster.Head, end cluster.Epoch) cluster.Head { return cluster.Head{Epoch: end, Seq: 9} }, true},
		"it is half filled":      {func(cluster.Head, cluster.Epoch) cluster.Head { return cluster.Head{} }, false},
		"it is below the floor":  {func(floor cluster.Head, _ cluster.Epoch) cluster.Head { floor.Seq--; return floor }, false},
		"it knows a later epoch": {func(_ cluster.Head, end cluster.Epoch) cluster.Head { return cluster.Head{Epoch: end + 1, Seq: 9} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, u := withOneUnit(t, 2, 4)
			backup, target := f.Snapshot(), f.neighbour(u.Primary)
			f.must(f.ask(u.Primary, wire.Degrade, &u, 1))
			f.must(react(Reaction{Start: []Move{{f.Unit(u.ID).Ref(), target.ID, u.Primary, MoveEvacuate}}}))
			begun := f.disks()
			f.must(f.ask(u.Primary, wire.FinishMove, f.Unit(u.ID), 5))
			moved, d := *f.Unit(u.ID), f.disks()
			d[target.Name] = begun[target.Name]
			d.write(f.Name(u.Primary), u.ID, moved.Floor)
			d.write(target.Name, u.ID, c.head(moved.Floor, moved.Epoch))
			f.restore(backup, d)
			now := f.Unit(u.ID)
			if now.Lost == c.served || c.served && (now.Primary != target.ID || !slices.Equal(now.Spares(), []cluster.NodeID{u.Primary})) {
				t.Errorf("the unit is %+v", now)
			}
		})
	}
}
