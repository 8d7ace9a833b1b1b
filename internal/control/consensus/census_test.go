package consensus

import (
	"context"
	"testing"
	"time"

	"causeway/internal/storage/disk"
)

// The group grows to five while m3 is away. Two of the other four then forget that, and are the first to start beside m3.
func TestAnOldRosterElectsNoStaleLog(t *testing.T) {
	eachLoss(t, 3, func(g *group, lose func(string)) {
		g.kill("m3")
		for _, name := range []string{"m4", "m5"} {
			g.disks[name] = disk.NewMem(4)
			g.start(name)
			leader := g.commit(1)
			if err := leader.Add(context.Background(), leader.Status().Term, address(name)); err != nil {
				g.t.Fatal(err)
			}
		}
		g.founders = append(g.founders, address("m4"), address("m5"))
		g.converge()
		g.kill("m1", "m2", "m4", "m5")
		g.start("m3")
		lose("m1")
		lose("m2")
		g.staysLeaderless("m1", "m4, m5")
		g.start("m4", "m5")
		g.converge()
	})
}

func TestAManagerThatNeverAnsweredHoldsUpNoRestart(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		leader := g.converge()
		soon, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		if err := leader.Add(soon, leader.Status().Term, address("m4")); err == nil {
			t.Fatal("a manager that does not run was added")
		}
		g.kill(g.names...)
		g.start(g.names...)
		g.converge()
	})
}
