package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// revert gives the log two histories. Only v's secondary, which was away for the first, hears of the second.
// finish gets the disks, and in turn each log that a restore could start from.
func revert(t *testing.T, lostEnd, since func(*fixture), finish func(f *fixture, log []byte, d disks)) {
	for _, from := range []string{"the exposed log", "a backup of it", "a backup of the lost end", "an older backup"} {
		t.Run(from, func(t *testing.T) {
			f := newFixture(t, 2, 4, 1)
			f.must(create("v", 1))
			f.must(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"10.0.0.0/8", "w1", "w2", "w3"}}})
			away, logs := f.holders()[1], map[string][]byte{"an older backup": f.Snapshot()}
			lostEnd(f)
			d, lost := f.disks(), f.Epoch()
			logs["a backup of the lost end"] = f.Snapshot()
			if err := f.Restore(logs["an older backup"]); err != nil {
				t.Fatal(err)
			}
			f.must(Command{Resume: &Resume{Skip: MinSkip, Await: true}})
			since(f)
			d[away], logs["a backup of it"] = f.disks()[away], f.Snapshot()
			f.must(Command{Seen: lost})
			logs["the exposed log"] = f.Snapshot()
			finish(f, logs[from], d)
		})
	}
}

func TestARestoreWaitsForAServerThatOnlyTheLostEndHad(t *testing.T) {
	revert(t, func(f *fixture) { f.must(f.start("added", "r1")) }, func(*fixture) {}, func(f *fixture, log []byte, d disks) {
		delete(d, "added")
		if awaited, _ := f.Awaited(f.hear(log, d).Servers, nil); !slices.Equal(awaited, []string{"added"}) {
			f.t.Errorf("the restore waits for %v", awaited)
		}
	})
}

func TestALogThatWasPutBackDoesNotVouchForACopyThatItsLostEndDoubted(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	old, away, d := f.Snapshot(), f.Name(u.Secondary), f.disks()
	lost := f.Epoch() + 1
	h := &d[f.Name(u.Primary)].Holdings[0]
	h.Standing, h.Doubts = &wire.Standing{Epoch: lost}, &wire.Doubts{Lost: true}
	if err := f.Restore(old); err != nil {
		t.Fatal(err)
	}
	f.must(Command{Resume: &Resume{Skip: MinSkip, Await: true}})
	f.Unit(u.ID).Epoch = f.Epoch() // as when one of its servers starts
	d[away] = f.disks()[away]
	d.write(away, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	f.must(Command{Seen: lost})
	f.restore(f.Snapshot(), d)
	if now := f.Unit(u.ID); !now.Lost {
		t.Errorf("the unit is %+v", now)
	}
}

func TestASecondRestoreKeepsARevocationThatOnlyTheReturnedDisksKnow(t *testing.T) {
	restoreAroundAbsence(t, func(f *fixture) disks {
		d := f.disks()
		f.must(Command{RevokeNames: []string{"ann"}})
		for _, name := range f.holders() {
			d[name] = f.disks()[name]
		}
		return d
	}, func(*fixture) {}, func(f *fixture) {
		if !f.Revoked().Covers(cluster.Credential{Identity: cluster.Identity{Name: "ann"}}) {
			f.t.Error("ann is no longer revoked")
		}
	})
}

// order carries out a command as an operator's, of which the catalogs hear.
func (f *fixture) order(c Command) {
	f.t.Helper()
	f.nonce++
	c.Request = f.nonce
	f.must(c)
}

func (f *fixture) expectRevoked(names ...string) {
	f.t.Helper()
	for _, name := range names {
		if !f.Revoked().Covers(cluster.Credential{Identity: cluster.Identity{Name: name}}) {
			f.t.Errorf("%s is no longer revoked", name)
		}
	}
}

// commands makes a history that expectCommands can tell from any other.
func commands(name string, units int64) func(*fixture) {
	return func(f *fixture) {
		f.order(Command{RevokeNames: []string{"revoked-by-" + name}})
		f.order(Command{SetAccess: &SetAccess{Name: "v", Writers: []string{name}}})
		f.order(Command{ResizeVolume: &ResizeVolume{Name: "v", Size: units * f.VolumeNamed("v").UnitSize}})
		f.order(Command{Drain: &Switch{Name: f.servers()[units].Name, On: true}})
	}
}

func (f *fixture) expectCommands(name string, units int) {
	f.t.Helper()
	if v := f.VolumeNamed("v"); v.Units() != units || !slices.Equal(v.Writers, []string{name}) {
		f.t.Errorf("the volume is %+v", v)
	}
	for i, n := range f.servers() {
		if n.Draining != (i == units) {
			f.t.Errorf("%s is draining: %v", n.Name, n.Draining)
		}
	}
	f.expectRevoked("revoked-by-" + name)
}

func TestARestoreFollowsTheOnlyBranchWithCommands(t *testing.T) {
	idle := func(f *fixture) { f.must(f.start("g1", "")) }
	check := func(f *fixture, log []byte, d disks) {
		f.restore(log, d)
		f.expectCommands("ann", 3)
	}
	t.Run("the lost end", func(t *testing.T) { revert(t, commands("ann", 3), idle, check) })
	t.Run("the other", func(t *testing.T) { revert(t, idle, commands("ann", 3), check) })
}

func TestARestoreHasTheOperatorChooseBetweenBranchesWithCommands(t *testing.T) {
	for _, keepLostEnd := range []bool{false, true} {
		t.Run(fmt.Sprint(keepLostEnd), func(t *testing.T) {
			revert(t, commands("ann", 3), commands("bob", 2), func(f *fixture, log []byte, d disks) {
				away := f.holders()[1]
				others := slices.DeleteFunc(f.Names([]cluster.NodeID{1, 2, 3, 4}), func(name string) bool { return name == away })
				d["spare"] = &Inventory{From: cluster.Identity{Name: "spare", Role: cluster.Server}, Inventory: wire.Inventory{Join: wire.Join{Rack: "r9"}}}
				q := f.hear(log, d)
				f.refuse(f.finish(q), "to keep that of "+away+", use `--gone "+strings.Join(others, ",")+"`")
				f.refuse(f.finish(q), "use `--gone "+away+"`")
				name, units := "bob", 2
				q.Gone = others
				if keepLostEnd {
					name, units, q.Gone = "ann", 3, []string{away}
				}
				f.must(f.finish(q))
				f.expectCommands(name, units)
				f.expectRevoked("revoked-by-ann", "revoked-by-bob")
			})
		})
	}
}

func TestAVolumeThatChangedHandsInBothBranchesHasNoLastWriter(t *testing.T) {
	write := func(tag string) func(*fixture) {
		return func(f *fixture) {
			f.must(Command{SetAccess: &SetAccess{Name: "v"}})
			f.expect("the write", f.session(tag), 0)
		}
	}
	revert(t, write("/a"), write("/b"), func(f *fixture, log []byte, d disks) {
		f.restore(log, f.writtenBy(d, 1))
		f.expect("a's return", f.session("/a"), wire.Unlisted)
		f.expect("b's return", f.session("/b"), wire.Unlisted)
	})
}

func TestCopiesThatWereWrittenInBothBranchesWait(t *testing.T) {
	var heads [2]cluster.Head
	step := func(i int) func(*fixture) {
		return func(f *fixture) {
			f.must(f.start("g1", ""))
			heads[i] = cluster.Head{Epoch: f.Epoch(), Seq: 1}
		}
	}
	revert(t, step(0), step(1), func(f *fixture, log []byte, d disks) {
		id, holders := cluster.UnitOf(f.VolumeNamed("v").ID, 0), f.holders()
		d.write(holders[0], id, heads[0])
		d.write(holders[1], id, heads[1])
		f.restore(log, d)
		if u := f.Unit(id); !u.Lost || !slices.Equal(f.holders(), holders) {
			f.t.Errorf("the unit is %+v", u)
		}
	})
}
