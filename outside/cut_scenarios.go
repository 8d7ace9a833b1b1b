package main

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

var cutScenarios = []scenario{
	{"p5-flapping-link", flappingLink},
	{"p4-errors-then-recovery", errorsThenRecovery},
	{"p4-ambiguous-cut-stays", ambiguousCutStays},
	{"p1-one-copy-needs-the-log", oneCopyNeedsTheLog},
	{"p2-deposed-primary", deposedPrimary},
	{"p3-gateway-sleeps-through-a-move", gatewaySleepsThroughAMove},
}

// A flapping fault follows the data from server to server, and the leader changes.
func flappingLink(t *trial) {
	t.up(6, 3)
	t.do("settings", "set", "evacuate-after=1s")
	v := t.create("v", 12, mib)
	l := v.plainLoad(alice, habits{writes: true}, "g1")
	moves, last := map[int]int{}, v.units()
	for _, server := range []string{"s1", "s4", "s1"} { // s4 is in s1's rack, and so takes its units
		t.do("lab", "cut", server, "gateways", "--flap", "4s/500ms")
		for end := t.now() + 22*time.Second; t.now() < end; t.sleep(300 * time.Millisecond) {
			for i, u := range v.units() {
				if slices.ContainsFunc(u.Copies, func(s string) bool { return !slices.Contains(last[i].Copies, s) }) {
					moves[i]++
					t.expect(moves[i] == 1, "unit %d moved again, from %v to %v", i, last[i].Copies, u.Copies)
				}
				last[i] = u
			}
		}
		t.do("lab", "heal")
		t.restart(t.leader())
		t.leader()
	}
	if t.note("moves: %v", moves); len(moves) == 0 {
		t.must(errors.New("nothing moved, so the cooldown was not tried"))
	}
	t.expectService("after the flapping", l)
	v.audit("g2")
}

func errorsThenRecovery(t *trial) {
	t.up(4, 2)
	v := t.create("v", 1, mib)
	c := v.own(alice, "g1")
	primary, secondary := v.copies()
	t.isolate(primary, secondary)
	err := c.write(0, 1)
	t.expect(errors.Is(err, syscall.EIO), "with both copies cut off, a write gave %v, not EIO", err)
	t.do("lab", "heal")
	t.expect(t.within(recovery, func() bool { return c.write(0, 1) == nil }), "the connection did not recover")
	t.sleep(3 * time.Second) // for the failed write to land, if it can
	v.audit("g2")
}

func ambiguousCutStays(t *trial) {
	t.up(6, 4)
	v := t.create("v", 12, mib, "--shared")
	loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(bob, habits{writes: true}, "g2"), v.plainLoad(carol, habits{writes: true}, "g3")}
	t.expectService("at the start", loads...)
	t.do("lab", "cut", "s1-3", "g1-2")
	t.sleep(12 * time.Second)
	t.expectService("under the cut", loads...)
	v.audit("g1")
	t.expect(t.status().Moved == 0, "an ambiguous cut moved data")
}

func oneCopyNeedsTheLog(t *trial) {
	t.up(3, 1)
	v := t.create("v", 1, mib)
	c := v.own(alice, "g1")
	primary, secondary := v.copies()
	t.expect(t.node(primary).Rack != t.node(secondary).Rack, "both copies are in one rack")
	t.inflict("kill", "managers")
	c.works("with two copies and no manager")
	t.inflict("kill", secondary)
	c.shutOut("with one copy and no manager")
	t.inflict("start", "managers", secondary)
	v.audit("g1")
}

func deposedPrimary(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib, "--shared")
	behind, ahead := v.own(alice, "g1"), v.own(bob, "g2")
	large := v.connect(auditor, "g1")
	primary, _ := v.copies()
	t.isolate(primary, "g1")
	ahead.works("after the primary was cut off")
	behind.look()
	_, _ = large.briefly().read(0, 64)
	t.do("lab", "heal")
	v.audit("g1")
}

// The gateway wakes with a write, and a placement in which both copies have since moved away.
func gatewaySleepsThroughAMove(t *trial) {
	t.up(6, 2)
	v := t.create("v", 1, mib, "--shared")
	sleeper, other := v.own(alice, "g1"), v.own(bob, "g2")
	primary, secondary := v.copies()
	t.inflict("pause", "g1")
	p := sleeper.post(1, 1)
	p.send()
	t.do("node", "drain", primary)
	t.do("node", "drain", secondary)
	other.put(0)
	t.do("lab", "cut", "g1", "managers")
	t.inflict("resume", "g1")
	p.end(sleeper.await(p.reply).Err == nil)
	sleeper.look()
	t.inflict("wipe", primary, secondary)
	v.audit("g2")
}
