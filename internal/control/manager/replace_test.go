package manager

import (
	"context"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// replaceEveryManager shrinks the managers to the leader, and replaces that by m4 with no pause.
func replaceEveryManager(t *testing.T, f *fleet) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, old, m4 := context.Background(), f.leader(), addressOf("m4", cluster.Manager)
	last := old.Status().Leader
	for _, a := range f.addresses {
		if a.Name != last {
			check(old.RemoveManager(ctx, a.Name))
			f.crash(a.Name)
		}
	}
	f.disks["m4"] = disk.NewMem(4)
	f.startManager(m4)
	time.Sleep(3 * time.Second)
	check(old.AddManager(ctx, m4))
	check(old.RemoveManager(ctx, last))
	time.Sleep(3 * time.Second)
	f.crash(last)
}

func TestNodesFollowTheOnlyManagersSuccessor(t *testing.T) {
	simulate(t, func(f *fleet) {
		replaceEveryManager(t, f)
		time.Sleep(10 * time.Second)
		for name, n := range f.nodes {
			if !n.HearsLeader() {
				t.Errorf("%s has not found m4", name)
			}
		}
	})
}

func TestANodeThatMissedTheReplacementOfEveryManagerFindsTheNewOnes(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.cut("g1", "m1", "m2", "m3", "m4")
		for name := range f.nodes {
			if name != "g1" {
				f.cut("g1", name)
			}
		}
		replaceEveryManager(t, f)
		time.Sleep(time.Minute)
		f.net.HealAll()
		time.Sleep(time.Minute)
		if !f.nodes["s1"].HearsLeader() {
			t.Error("s1 has not found m4")
		}
		if !f.nodes["g1"].HearsLeader() {
			t.Error("g1 has a route to m4, and does not follow it")
		}
	})
}
