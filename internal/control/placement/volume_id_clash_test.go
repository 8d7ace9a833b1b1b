package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// clash is a log with two histories, whose gaps differ and yet skip as many volume IDs.
// s1 and s2 have the first history's volume, masters. s3 and s4 have the second's, trial.
type clash struct {
	*fixture
	id     cluster.VolumeID
	d      disks
	backup map[string][]byte
}

func newClash(t *testing.T, afterTrial func(*fixture)) *clash {
	c := &clash{fixture: newFixture(t, 2, 4, 1), d: disks{}}
	c.backup = map[string][]byte{"an older backup": c.Snapshot()}
	history := func(name string, extra uint64, then func(*fixture), holders, others []string) {
		if err := c.Restore(c.backup["an older backup"]); err != nil {
			t.Fatal(err)
		}
		c.restartManagers(extra)
		for _, other := range others {
			c.findDown(other)
		}
		c.must(create(name, 1))
		u := c.UnitsOf(c.VolumeNamed(name).ID)[0]
		if c.id != 0 && c.id != u.ID.Volume() {
			t.Fatal("the IDs differ")
		}
		c.id = u.ID.Volume()
		then(c.fixture)
		c.backup["a backup with "+name] = c.Snapshot()
		for _, server := range holders {
			if c.d[server] = c.disks()[server]; c.Unit(u.ID) != nil {
				c.d.write(server, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
			}
		}
	}
	history("masters", 0, func(*fixture) {}, []string{"s1", "s2"}, []string{"s3", "s4"})
	history("trial", volumeGapSpread, afterTrial, []string{"s3", "s4"}, []string{"s1", "s2"})
	return c
}

func (c *clash) expectMasters() {
	c.t.Helper()
	v, u := c.VolumeNamed("masters"), c.Unit(cluster.UnitOf(c.id, 0))
	if v == nil || v.ID != c.id || c.Destroyed(c.id) || !slices.Contains([]string{"s1", "s2"}, c.Name(u.Primary)) && !u.Lost {
		c.t.Fatalf("the volume is %+v, and its unit %+v", v, u)
	}
}

func destroyTrial(f *fixture) { f.must(Command{DeleteVolume: "trial"}) }

func TestARestoreNeverTakesTwoVolumesWithOneIDForOne(t *testing.T) {
	c := newClash(t, func(*fixture) {})
	for _, backup := range c.backup {
		c.refuse(c.beginRestore(backup, c.d), "gave one ID to trial (on s3,s4) and to masters (on s1,s2)")
		c.restore(backup, c.d, "s3", "s4")
		c.expectMasters()
	}
}

func TestADestroyedVolumeTakesNoOtherWithItsIDAlong(t *testing.T) {
	c := newClash(t, destroyTrial)
	for name, backup := range c.backup {
		t.Log(name)
		c.refuse(c.beginRestore(backup, c.d), "masters (on s1,s2) and to a volume that was destroyed")
		c.restore(backup, c.d, "s3", "s4")
		c.expectMasters()
	}
}

func TestWhatIsLeftOfADestroyedVolumeIsNoCopyOfAnotherWithItsID(t *testing.T) {
	c := newClash(t, destroyTrial)
	c.d.write("s3", cluster.UnitOf(c.id, 0), cluster.Head{Epoch: c.Epoch(), Seq: 1})
	c.refuse(c.beginRestore(c.backup["an older backup"], c.d), "a volume that was destroyed")
	c.restore(c.backup["an older backup"], c.d, "s3", "s4")
	c.expectMasters()
}

func TestAVolumeWhoseIDOnceClashedStaysDestroyed(t *testing.T) {
	for _, backup := range []string{"an older backup", "a backup with masters"} {
		t.Run(backup, func(t *testing.T) {
			c := newClash(t, destroyTrial)
			c.restore(c.backup["an older backup"], c.d, "s3", "s4")
			c.must(Command{DeleteVolume: "masters"})
			c.restore(c.backup[backup], c.disks())
			if v := c.VolumeNamed("masters"); v != nil || !c.Destroyed(c.id) {
				t.Errorf("the volume is back: %+v", v)
			}
		})
	}
}

func TestAVolumeIsSparedThoughItsNeighboursWereDestroyed(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	backup := f.Snapshot()
	history := func(extra uint64, destroyed ...string) disks {
		if err := f.Restore(backup); err != nil {
			t.Fatal(err)
		}
		f.restartManagers(extra)
		for _, name := range []string{"a", "b", "c"} {
			f.must(create(name, 1))
		}
		for _, name := range destroyed {
			f.must(Command{DeleteVolume: name})
		}
		return f.disks()
	}
	d, kept := history(0, "c", "a"), *f.UnitsOf(f.VolumeNamed("b").ID)[0]
	for server, in := range history(volumeGapSpread, "a", "b", "c") {
		if !kept.Holds(f.Named(server).ID) {
			d[server] = in
		}
	}
	f.refuse(f.beginRestore(backup, d), "gave one ID to b ")
}
