package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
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
	d["s1"].Join.Folder = 77
	f.restore(backup, d)
	if n := f.Node(1); n.Failed || n.DiskLost || n.Folder != 77 || !slices.Contains(n.Over, failedProcess) {
		t.Errorf("s1 is %+v", n)
	}
}
