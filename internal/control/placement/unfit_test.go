package placement

import (
	"fmt"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

func TestAnUnfitServerIsDrainedWhileTwoRacksAreFit(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	start := func(name, rack string, unfit bool) {
		c := f.startAt(name, rack, "127.0.0.1:1")
		c.Join.Unfit = unfit
		f.must(c)
	}
	expect := func(when, want string) {
		t.Helper()
		f.reload()
		var draining []string
		for _, n := range f.servers() {
			if n.Draining {
				draining = append(draining, n.Name)
			}
		}
		if got := strings.Join(draining, " "); got != want {
			t.Errorf("%s, %q are drained, want %q", when, got, want)
		}
	}
	start("s1", "r1", false)
	start("s2", "r2", false)
	start("s3", "r3", true)
	expect("with two fit racks", "s3")
	f.must(create("v", 8))
	if held := f.Held(f.Named("s3").ID); len(held) > 0 {
		t.Errorf("s3 is given %d copies", len(held))
	}
	start("s2", "r2", true)
	expect("with one fit rack, as when the rest of an upgraded cluster starts", "")
	start("s4", "r4", false)
	expect("once another is added", "s2 s3")
	f.must(Command{Drain: &Switch{Name: "s3"}})
	start("s3", "r3", true)
	expect("after an undrain and a restart", "s2")
	start("s2", "r2", false)
	expect("once s2 has a fit disk", "")
	f.must(Command{Drain: &Switch{Name: "s3", On: true}})
	start("s3", "r3", false)
	expect("after an operator's drain", "s3")
}

// Otherwise units would stay on one copy, and no volume could be made, beside servers that work.
func TestAnUnfitServerTakesCopiesWhileAFitRackIsOut(t *testing.T) {
	down := &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{2}}
	for name, fault := range map[string]func(f *fixture) Command{
		"down":          func(*fixture) Command { return react(Reaction{Settle: down}) },
		"disk failed":   func(f *fixture) Command { return react(Reaction{DiskFailed: 2, Joined: f.Node(2).Joined}) },
		"declared lost": func(*fixture) Command { return Command{DiskLost: "s2"} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 0, 0)
			for i := 1; i <= 4; i++ {
				c := f.startAt(fmt.Sprint("s", i), fmt.Sprint("r", i), "127.0.0.1:1")
				c.Join.Unfit = i > 2
				f.must(c)
			}
			f.must(Command{Drain: &Switch{Name: "s4"}})

			began := f.must(fault(f)).Epoch
			f.reload()
			if !f.Named("s3").Takes() {
				t.Error("s3 takes no copies, though only one rack has a fit server that works")
			}

			f.must(f.startAt("s2", "r2", "127.0.0.1:1"))
			f.must(react(Reaction{Lift: []cluster.Epoch{began}}))
			f.reload()
			if !f.Named("s3").Draining {
				t.Error("s3 is not drained again once s2 is back")
			}
			if f.Named("s4").Draining {
				t.Error("the operator's undrain of s4 has not lasted")
			}
		})
	}
}
