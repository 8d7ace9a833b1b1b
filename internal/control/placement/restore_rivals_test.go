package placement

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Each of two restores of one backup gives up the servers that the other has, and the unit is written after both.
func TestAUnitThatWasWrittenAfterTwoOppositeRestoresWaits(t *testing.T) {
	for _, leaps := range [][2]cluster.Epoch{{0, MaxLeap / 2}, {MaxLeap / 2, 0}, {0, 1}} {
		for _, from := range []string{"the same backup", "a backup of the first", "a backup of the second"} {
			t.Run(fmt.Sprint(leaps, from), func(t *testing.T) {
				f, u := withOneUnit(t, 2, 4)
				pair := []cluster.NodeID{u.Primary, u.Secondary}
				halves := [][]string{f.Names([]cluster.NodeID{pair[0], f.neighbour(pair[1]).ID}), f.Names([]cluster.NodeID{pair[1], f.neighbour(pair[0]).ID})}
				backups, before, after := map[string][]byte{"the same backup": f.Snapshot()}, f.disks(), disks{}
				for _, half := range halves {
					before.write(half[0], u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
				}
				for i, name := range []string{"a backup of the first", "a backup of the second"} {
					finish := f.beginRestore(backups["the same backup"], before, halves[1-i]...)
					finish.Rebuild.Leap = leaps[i]
					f.must(finish)
					f.must(Command{Accept: &Accept{Server: halves[i][0], Units: []Ref{f.Unit(u.ID).Ref()}}})
					backups[name] = f.Snapshot()
					for _, server := range halves[i] {
						after[server] = f.disks()[server]
						after.write(server, u.ID, cluster.Head{Epoch: f.Epoch(), Seq: 5})
					}
				}
				f.restore(backups[from], after)
				now := f.Unit(u.ID)
				if !now.Lost {
					t.Errorf("one history is served unasked: %+v", now)
				}
				for _, half := range halves {
					if !now.Holds(f.Named(half[0]).ID) {
						t.Errorf("%s's copy is not kept: %+v", half[0], now)
					}
				}
			})
		}
	}
}

func TestADiskFromAnEarlierRestoreOfTheSameLineIsNoRival(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, away := f.Snapshot(), f.neighbour(u.Primary).Name
	f.restore(backup, f.disks())
	first := f.disks()
	f.restore(backup, first, away)
	f.restore(backup, f.disks(), away)
	d := f.disks()
	d[away] = first[away]
	if rivals := f.beginRestore(backup, d).Rebuild.Catalog.Rivals; rivals != nil {
		t.Errorf("the rivals are %v", rivals)
	}
}

// One side has both copies and writes. The other has none, and destroys what is left of the volume.
func TestADeletionAfterOneOfTwoOppositeRestoresSparesTheOthersData(t *testing.T) {
	for _, leaps := range [][2]cluster.Epoch{{0, MaxLeap / 2}, {MaxLeap / 2, 0}} {
		for _, from := range []string{"before the volume", "before both", "the user's", "the destroyer's"} {
			t.Run(fmt.Sprint(leaps, from), func(t *testing.T) {
				f := newFixture(t, 2, 4, 0)
				backups := map[string][]byte{"before the volume": f.Snapshot()}
				u := *f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
				holders := f.Names([]cluster.NodeID{u.Primary, u.Secondary})
				others := []string{f.neighbour(u.Primary).Name, f.neighbour(u.Secondary).Name}
				backups["before both"] = f.Snapshot()
				before, after := f.disks(), disks{}
				side := func(leap cluster.Epoch, gone []string) {
					finish := f.beginRestore(backups["before both"], before, gone...)
					finish.Rebuild.Leap = leap
					f.must(finish)
				}
				side(leaps[0], others)
				backups["the user's"] = f.Snapshot()
				for _, server := range holders {
					after[server] = f.disks()[server]
					after.write(server, u.ID, cluster.Head{Epoch: f.Epoch(), Seq: 5})
				}
				side(leaps[1], holders)
				f.must(Command{DeleteVolume: "v"})
				f.must(Command{Drain: &Switch{Name: others[0], On: true}})
				backups["the destroyer's"] = f.Snapshot()
				for _, server := range others {
					after[server] = f.disks()[server]
				}

				f.restore(backups[from], after)
				if f.VolumeNamed("v") == nil || f.Destroyed(u.ID.Volume()) {
					t.Fatal("the volume is destroyed")
				}
				if !f.Unit(u.ID).Lost {
					t.Error("the volume is served unasked")
				}
				if !f.Named(others[0]).Draining {
					t.Error("the drain is undone")
				}
				for _, server := range holders {
					if now := f.Unit(u.ID); !now.Holds(f.Named(server).ID) {
						t.Errorf("%s's copy is not kept: %+v", server, now)
					}
				}
			})
		}
	}
}

func TestACopyStaysWholeThoughTheOtherSideAcceptedAnEmptyOne(t *testing.T) {
	for _, leaps := range [][2]cluster.Epoch{{0, MaxLeap / 2}, {MaxLeap / 2, 0}} {
		t.Run(fmt.Sprint(leaps), func(t *testing.T) {
			f, u := withOneUnit(t, 2, 4)
			holders := f.Names([]cluster.NodeID{u.Primary, u.Secondary})
			others := []string{f.neighbour(u.Primary).Name, f.neighbour(u.Secondary).Name}
			backup, before, after := f.Snapshot(), f.disks(), disks{}
			accept := func(server string, h wire.Holding) {
				f.must(Command{Accept: &Accept{Server: server, Units: []Ref{f.Unit(u.ID).Ref()}, Copies: []wire.Holding{h}}})
			}
			for i, side := range [][]string{holders, others} {
				finish := f.beginRestore(backup, before, [][]string{others, holders}[i]...)
				finish.Rebuild.Leap = leaps[i]
				f.must(finish)
				if i == 1 {
					accept(others[0], wire.Holding{Unit: u.ID, Empty: true})
				}
				for _, server := range side {
					after[server] = f.disks()[server]
					for _, h := range after[server].Holdings {
						h.Standing.Incomplete = f.Unit(u.ID).Incomplete
						after.write(server, u.ID, cluster.Head{Epoch: f.Unit(u.ID).Epoch, Seq: 5})
					}
				}
			}
			f.restore(backup, after)
			for _, server := range []string{holders[0], others[0]} {
				decided := f.Snapshot()
				accept(server, after[server].Holdings[0])
				if got := f.Unit(u.ID).Incomplete; got != (server == others[0]) {
					t.Errorf("with %s's copy, incomplete is %v", server, got)
				}
				if err := f.Restore(decided); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
