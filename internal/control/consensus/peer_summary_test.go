package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/disk"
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
			g.t.Fatal("a manager that does not run was added")
		}
		g.kill(g.names...)
		g.start(g.names...)
		g.converge()
	})
}

func TestAMemberIsGivenNoAddressThatItDenies(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		leader := g.converge()
		move := func(name string) (recorded bool) {
			soon, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			a := address(name)
			a.Addr = "elsewhere:1"
			_ = leader.Add(soon, leader.Status().Term, a) // it fails either way, since nobody is there
			return slices.Contains(leader.Status().Members, Member{Address: a})
		}
		for _, name := range g.names {
			if move(name) {
				g.t.Fatalf("%s was given an address at which it does not run", name)
			}
		}
		moved := g.others(leader.name)[0]
		g.kill(moved)
		time.Sleep(time.Second)
		if !move(moved) {
			g.t.Error("a member that is out of reach was not given its new address")
		}
	})
}

func TestANewManagerIsGivenNoAddressThatItDenies(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		g.disks["m4"] = disk.NewMem(4)
		g.start("m4")
		leader := g.commit(1)
		time.Sleep(time.Second) // it has dialled the leader
		soon, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		mistyped := address("m4")
		mistyped.Addr = "elsewhere:1"
		if err := leader.Add(soon, leader.Status().Term, mistyped); err == nil || len(leader.Status().Members) != 3 {
			g.t.Fatalf("the answer was %v, and the members are %v", err, leader.Status().Members)
		}
		if err := leader.Add(context.Background(), leader.Status().Term, address("m4")); err != nil {
			g.t.Fatal(err)
		}
	})
}
