package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// mustAtLevel6 applies one command as a cluster does that is still at level 6.
func (f *fixture) mustAtLevel6(c Command) {
	f.t.Helper()
	was := f.p.Format
	f.p.Format, c.format = 6, 6
	f.must(c)
	f.p.Format = was
}

// readySnapshot gives a volume a snapshot, and returns it as a clone's parent.
func (f *fixture) readySnapshot(volume, name string) cluster.Parent {
	v, id := f.volumeNames[volume], cluster.SnapshotID(f.Epoch())
	v.Snapshots.List = append(v.Snapshots.List, cluster.Snapshot{ID: id, Name: name, State: cluster.SnapshotReady, Size: v.Size})
	return cluster.Parent{Volume: v.ID, Snapshot: id}
}

func cloneNamed(name string, of cluster.Parent) Command {
	c := create(name, 1)
	c.CreateVolume.Parent = of
	return c
}

// eachNamesake runs a test for every kind of client, every way for it to part from v, and both kinds of new volume.
// The test begins when v has been destroyed. The backup is from before v was made.
func eachNamesake(t *testing.T, test func(f *fixture, backup []byte, makeAgain Command, old func(*wire.Register))) {
	clients := map[string]func(*wire.Register){"tag": asTool, "guest": asRun(1), "no tag": asUntagged, "mount": asMount(1)}
	partings := map[string]func(*fixture, *plain){
		"lost":     func(f *fixture, c *plain) { f.expect("its write", c.write(), 0); c.end(false) },
		"open":     func(*fixture, *plain) {},
		"outdated": func(f *fixture, c *plain) { c.end(false); f.expect("a later write", f.turn("/other", asTool), 0) },
		"barred": func(f *fixture, c *plain) {
			f.expect("its write", c.write(), 0)
			f.must(Command{Release: &owners.Release{Name: "v"}})
		},
	}
	for client, shape := range clients {
		for parting, part := range partings {
			for _, kind := range []string{"empty", "clone"} {
				t.Run(client+", "+parting+", "+kind, func(t *testing.T) {
					f := newFixture(t, 2, 2, 1)
					f.must(create("golden", 1))
					makeAgain := create("v", 1)
					if kind == "clone" {
						makeAgain = cloneNamed("v", f.readySnapshot("golden", "s"))
					}
					backup := f.Snapshot()
					f.must(create("v", 1))
					part(f, f.arrive("/old", shape))
					f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true, Now: true}})
					test(f, backup, makeAgain, shape)
				})
			}
		}
	}
}

func TestANewVolumeOutdatesTheClientsOfItsName(t *testing.T) {
	eachNamesake(t, func(f *fixture, _ []byte, makeAgain Command, old func(*wire.Register)) {
		f.must(makeAgain)
		f.expect("the old client", f.turn("/old", old), wire.Interrupted)
		f.expect("a new client", f.arrive("/new", asTool).answer.Refusal, 0)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/old"}})
		f.expect("the old client, once readmitted", f.turn("/old", old), 0)
	})
}

func TestARestoreKeepsOldClientsOffAVolumeThatNobodyHasWritten(t *testing.T) {
	eachNamesake(t, func(f *fixture, backup []byte, makeAgain Command, old func(*wire.Register)) {
		f.must(makeAgain)
		for range 2 {
			f.restore(backup, f.disks())
			f.expect("the old client", f.turn("/old", old), wire.Unlisted)
		}
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		f.expect("the old client, once released", f.turn("/old", old), 0)
	})
}

func TestARestoreAtLevel6KeepsOldClientsOffAClone(t *testing.T) {
	f := newFixture(t, 2, 2, 1)
	f.must(create("golden", 1))
	parent, backup := f.readySnapshot("golden", "s"), f.Snapshot()
	f.must(create("v", 1))
	f.expect("a write to the first volume", f.turn("/old", asTool), 0)
	f.must(destroy("v"))
	f.mustAtLevel6(cloneNamed("v", parent))
	f.p.Format = 6
	f.restore(backup, f.disks())
	f.expect("the old client", f.turn("/old", asTool), wire.Unlisted)
}

func TestTheUpgradeOutdatesClientsOnVolumesThatNobodyHasWritten(t *testing.T) {
	for restored, want := range map[bool]wire.Refusal{false: wire.Interrupted, true: wire.Unlisted} {
		eachNamesake(t, func(f *fixture, backup []byte, makeAgain Command, old func(*wire.Register)) {
			if restored {
				f.restore(backup, f.disks())
			}
			f.mustAtLevel6(makeAgain)
			f.p.Format = 6
			f.must(Command{format: 7})
			f.expect("the old client", f.turn("/old", old), want)
		})
	}
}

func TestTheUpgradeLeavesAnEmptyVolumeToItsOwnClients(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("/a").end(false)
	f.restore(f.Snapshot(), f.disks())
	f.p.Format = 6
	f.must(Command{format: 7})
	f.expect("a's write", f.session("/a"), 0)
}

func TestAnEmptyVolumeTakesANewProcessOnAnOldSocket(t *testing.T) {
	for clone, want := range map[bool]wire.Refusal{false: 0, true: wire.Interrupted} {
		f := withVolume(t, false, 1)
		f.must(create("golden", 1))
		process := func(q *wire.Register) { asProcess(q); q.Boot = 1 }
		f.expect("the old process", f.arrive("desk", process).write(), 0)
		f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true}})
		if clone {
			f.must(cloneNamed("v", f.readySnapshot("golden", "s")))
		} else {
			f.must(create("v", 1))
		}
		f.expect("a new process", f.turn("desk", process), want)
	}
}

func TestAnEmptyVolumeTakesANewProcessAfterTheOldOneLeftTheTrash(t *testing.T) {
	f := withVolume(t, false, 1)
	process := func(q *wire.Register) { asProcess(q); q.Boot = 1 }
	f.expect("the old process", f.arrive("desk", process).write(), 0)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true}})
	f.must(Command{Undelete: &Undelete{Name: "v", As: "w"}})
	f.must(create("v", 1))
	f.expect("a new process", f.turn("desk", process), 0)
}

func TestAtLevel6AGuestDoesNotWriteIntoANewVolumeThatItsTwinHasWritten(t *testing.T) {
	f := withVolume(t, false, 1)
	crash := func(start cluster.Nonce) {
		c := f.arrive("/vm", asRun(start))
		f.expect("a run's claim", c.write(), 0)
		c.end(false)
	}
	crash(1)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true}})
	f.mustAtLevel6(create("v", 1))
	crash(2)
	f.expect("the twin", f.turn("/vm", asRun(2)), 0)
	f.expect("the first run", f.turn("/vm", asRun(1)), wire.Interrupted)
}
