package placement

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An earlier release gave its volumes no series.
func TestTwoVolumesThatAnEarlierReleaseGaveOneIDAreToldApart(t *testing.T) {
	c := newClash(t, func(*fixture) {})
	for _, in := range c.d {
		for i := range in.Catalog.Volumes {
			in.Catalog.Volumes[i].Series = 0
		}
	}
	c.refuse(c.beginRestore(c.backup["an older backup"], c.d), "gave one ID to")
	c.restore(c.backup["an older backup"], c.d, "s3", "s4")
	c.expectMasters()
}

func TestAVolumeOfAnEarlierReleaseMayHaveAnotherNameThanInTheBackup(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	f.volumeNames["v"].Series = 0
	backup := f.Snapshot()
	f.must(trash("v"))
	f.must(Command{Undelete: &Undelete{Name: "v", As: "w"}})
	notes := f.restore(backup, f.disks()).Details
	if f.VolumeNamed("w") == nil || f.Unit(u.ID).Lost || len(notes) > 0 {
		t.Errorf("the volume is %+v, and the notes %v", f.Volume(u.ID.Volume()), notes)
	}
}

// An earlier release kept no list of destroyed volumes, and its restores skipped IDs.
func TestAVolumeThatAnEarlierReleaseDestroyedBeforeARestoreStaysDestroyed(t *testing.T) {
	f, _ := withOneUnit(t, 2, 4)
	backup := f.Snapshot()
	f.must(destroy("v"))
	f.restore(f.Snapshot(), f.disks())
	f.p.Format, f.p.Destroyed, f.p.DestroyedIn = 0, nil, nil
	f.must(Command{})
	f.restore(backup, f.disks())
	if f.VolumeNamed("v") != nil {
		t.Error("the volume is listed again")
	}
	if f.Destroyed(1) {
		t.Error("its copies would be deleted, though the first restore may only have missed them")
	}
}

// afterOppositeRestores returns a unit whose copies were written after two restores of an earlier release, and have met in a third.
// Those had no Leap, so two of one backup skipped to the same epoch. The second side's head is ahead by so many writes.
func afterOppositeRestores(t *testing.T, ahead int, age func(*wire.Catalog)) *Unit {
	f, u := withOneUnit(t, 2, 4)
	halves := [][]string{f.Names([]cluster.NodeID{u.Primary, f.neighbour(u.Secondary).ID}), f.Names([]cluster.NodeID{u.Secondary, f.neighbour(u.Primary).ID})}
	backup, before, after := f.Snapshot(), f.disks(), disks{}
	for _, half := range halves {
		before.write(half[0], u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	}
	for i, half := range halves {
		f.restore(backup, before, halves[1-i]...)
		f.must(Command{Accept: &Accept{Server: half[0], Units: []Ref{f.Unit(u.ID).Ref()}}})
		for _, server := range half {
			after[server] = f.disks()[server]
			after[server].Catalog.Members, after[server].Catalog.Destroyed.RestoreHistories = nil, nil
			age(after[server].Catalog)
			after.write(server, u.ID, cluster.Head{Epoch: f.Epoch(), Seq: uint64(5 + i*ahead)})
		}
	}
	f.restore(backup, after)
	return f.Unit(u.ID)
}

func TestOppositeRestoresOfAnEarlierReleaseAreToldApart(t *testing.T) {
	for ahead := range 2 {
		if !afterOppositeRestores(t, ahead, func(*wire.Catalog) {}).Lost {
			t.Errorf("with heads %d apart, one side is served unasked", ahead)
		}
	}
}

func TestOppositeRestoresAreToldApartByTheFirstCatalogs(t *testing.T) {
	for ahead := range 2 {
		if !afterOppositeRestores(t, ahead, func(c *wire.Catalog) { c.Processes, c.Destroyed = nil, nil }).Lost {
			t.Errorf("with heads %d apart, one side is served unasked", ahead)
		}
	}
}

func TestOneRestoreOfAnEarlierReleaseIsNotTakenForTwo(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup := f.Snapshot()
	f.restore(backup, f.disks())
	d := f.disks()
	for _, in := range d {
		in.Catalog.Members, in.Catalog.Destroyed.RestoreHistories = nil, nil
	}
	for _, server := range f.Names(f.Unit(u.ID).Copies()) {
		d.write(server, u.ID, cluster.Head{Epoch: f.Epoch(), Seq: 5})
		d[server].Holdings[0].Standing.Current = true
	}
	f.restore(backup, d)
	if f.Unit(u.ID).Lost {
		t.Error("the unit waits")
	}
}

func TestNamesakesThatAnEarlierReleaseGaveOneIDAreToldApart(t *testing.T) {
	refused := func(unitSizes map[string]int64) bool {
		c := newClash(t, func(*fixture) {})
		for _, in := range c.d {
			v := &in.Catalog.Volumes[0]
			v.Series, v.Name, v.UnitSize = 0, "masters", unitSizes[v.Name]
		}
		return strings.Contains(c.beginRestore(c.backup["an older backup"], c.d).Refusal, "gave one ID to")
	}
	if !refused(map[string]int64{"masters": 1 << 30, "trial": 2 << 30}) {
		t.Error("volumes of two layouts are taken for one")
	}
	if !refused(map[string]int64{"masters": 1 << 30, "trial": 1 << 30}) {
		t.Error("volumes of one name and layout are taken for one")
	}
}

// earlyNamesakes is a clash of two volumes called masters, on disks whose catalogs have no series, gaps or commands.
func earlyNamesakes(t *testing.T) *clash {
	c := newClash(t, func(*fixture) {})
	for _, in := range c.d {
		in.Catalog.Members, in.Catalog.Gaps, in.Catalog.Done = nil, nil, nil
		in.Catalog.Volumes[0].Series, in.Catalog.Volumes[0].Name = 0, "masters"
	}
	return c
}

func TestOneDiskOfEachNamesakeIsNoPair(t *testing.T) {
	c := earlyNamesakes(t)
	c.d["s1"].Holdings = c.d["s4"].Holdings // the same epochs and heads
	delete(c.d, "s2")
	delete(c.d, "s3")
	c.restore(c.backup["an older backup"], c.d, "s2", "s3")
	if !c.Unit(cluster.UnitOf(c.id, 0)).Lost {
		t.Error("one of them is served unasked")
	}
}

func TestNamesakesWithTheSameEpochsAreNotMixed(t *testing.T) {
	c := earlyNamesakes(t)
	c.d["s1"].Holdings, c.d["s2"].Holdings = c.d["s3"].Holdings, c.d["s4"].Holdings
	c.restore(c.backup["an older backup"], c.d)
	u := c.Unit(cluster.UnitOf(c.id, 0))
	if !u.Lost || len(u.Quarantined) != 2 {
		t.Errorf("the unit is %+v", u)
	}
}

func TestEitherNamesakeCanBeRestored(t *testing.T) {
	for kept, gone := range map[string][]string{"s1": {"s3", "s4"}, "s3": {"s1", "s2"}} {
		c := earlyNamesakes(t)
		c.refuse(c.beginRestore(c.backup["an older backup"], c.d), "is on s1,s2")
		c.restore(c.backup["an older backup"], c.d, gone...)
		id := cluster.UnitOf(c.id, 0)
		c.must(Command{Accept: &Accept{Server: kept, Units: []Ref{c.Unit(id).Ref()}}})
		if u := c.Unit(id); u.Lost || c.Name(u.Primary) != kept {
			t.Errorf("the unit is %+v", u)
		}
	}
}

func TestAVolumeWithNoSeriesIsServedThoughAServerIsGone(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	f.volumeNames["v"].Series = 0
	f.restore(f.Snapshot(), f.disks(), f.neighbour(u.Primary).Name)
	if f.Unit(u.ID).Lost {
		t.Error("the unit waits")
	}
}

func TestALoneDiskOfANamesakeIsNotServedInPlaceOfAPair(t *testing.T) {
	c := earlyNamesakes(t)
	id := cluster.UnitOf(c.id, 0)
	c.d["s2"].Holdings = nil
	for _, server := range []string{"s3", "s4"} {
		h := &c.d[server].Holdings[0]
		h.Head, h.Empty = cluster.Head{}, true
	}
	c.restore(c.backup["an older backup"], c.d)
	if u := c.Unit(id); !u.Lost && c.Name(u.Primary) == "s1" {
		t.Error("the other volume's data fills a unit that was never written")
	}
}
