package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestARestoreLeavesNoFlagOfADroppedVerdict(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictServer, Servers: []cluster.NodeID{1}}}))
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictAmbiguous, Servers: []cluster.NodeID{2}}}))
	f.must(Command{ApproveRack: &Switch{Name: "r2", On: true}})
	f.restore(f.Snapshot(), f.disks())
	if f.Node(1).Blamed || f.Node(2).Held || len(f.Switches().ApprovedRacks) > 0 {
		t.Errorf("s1 is %+v, s2 is %+v, and the switches are %+v", f.Node(1), f.Node(2), f.Switches())
	}
}

func TestTheFlagsThatAnEarlierRestoreLeftAreMended(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.p.Format, f.Node(1).Blamed, f.Node(2).Held = 0, true, true
	f.must(Command{})
	if f.Node(1).Blamed || f.Node(2).Held {
		t.Errorf("s1 is %+v, and s2 is %+v", f.Node(1), f.Node(2))
	}
}

func TestARestoreRecordsAProcessAsAJoinDoes(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	failedProcess := f.Node(1).Boot
	f.must(react(Reaction{DiskFailed: 1, Joined: f.Node(1).Joined}))
	backup := f.Snapshot()
	f.must(f.restart(1))
	d := f.disks()
	d["s1"].Join.Directory = 77
	f.restore(backup, d)
	if n := f.Node(1); n.Failed || n.DiskLost || n.Directory != 77 || !slices.Contains(n.Over, failedProcess) {
		t.Errorf("s1 is %+v", n)
	}
}

func TestARestoreRevivesNoDrainAndNoRemovedGateway(t *testing.T) {
	f := newFixture(t, 2, 4, 2)
	f.must(Command{Drain: &Switch{Name: "s1", On: true}})
	backup := f.Snapshot()
	f.must(Command{Drain: &Switch{Name: "s1"}})
	f.must(Command{Drain: &Switch{Name: "s2", On: true}})
	f.must(Command{Remove: "g1"})
	f.must(f.start("g1", "r1")) // a server takes its name
	f.restore(backup, f.disks())
	if f.Named("s1").Draining || !f.Named("s2").Draining || f.Named("g1").Role != cluster.Server || len(f.Gateways()) != 1 {
		t.Errorf("s1 is %+v, s2 is %+v, and g1 is %+v", f.Named("s1"), f.Named("s2"), f.Named("g1"))
	}
}

func TestEmptyServersGiveARestoreItsSecondRack(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	u := *f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
	backup, d := f.Snapshot(), f.disks()
	d.write("s1", u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	d["s2"].Inventory = wire.Inventory{Join: wire.Join{Rack: "r2"}}
	f.refuse(f.beginRestore(backup, d), "the disks of s2 have not been seen")
	f.restore(backup, d, "s2") // it may have written alone, so s1's copy is only offered
	if now := f.Unit(u.ID); !now.Lost || now.Primary != 2 || now.Secondary != 1 || f.Node(2).DiskLost {
		t.Errorf("the unit is %+v, and s2 is %+v", now, f.Node(2))
	}
}

func TestAServerThatWasRemovedAfterARestoreJoinsOnTheDiskThatItSaw(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, unseen := f.Snapshot(), f.boots["s2"]
	f.restore(backup, f.disks(), "s2")
	f.must(Command{Remove: "s1"})
	f.must(Command{Remove: "s2"})
	start := func(name, rack string) Command {
		c := f.start(name, rack)
		c.Join.Cluster = f.Cluster()
		return c
	}
	f.must(start("s1", "r1"))
	f.refuse(start("s2", "r2"), "was not seen")

	// Nor does it help the disk that was not seen if its server has run on another.
	f.boots["s2"] = nil
	f.must(f.start("s2", "r2"))
	f.must(Command{Remove: "s2"})
	f.boots["s2"] = unseen
	f.refuse(start("s2", "r2"), "was not seen")
}

func TestARestoreTakesBackNoRemovedServerThatStillRuns(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup, removed := f.Snapshot(), f.disks()["s1"]
	f.must(Command{Remove: "s1"})
	d := f.disks()
	d["s1"] = removed
	d.write("s1", cluster.UnitOf(1, 0), cluster.Head{Epoch: 1, Seq: 1}) // as a disk has that was declared lost
	f.restore(backup, d)
	if n := f.Named("s1"); n != nil {
		t.Errorf("s1 is %+v", n)
	}
}
