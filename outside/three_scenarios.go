package main

import (
	"slices"
	"strings"
	"time"
)

// Volumes of three copies, beside volumes of two.
var threeScenarios = []scenario{
	{"three-random-processes", func(t *trial) { underMixedLoad(t, killSome, pauseSome, killAll, cutSome, isolateSome) }},
	{"three-random-disks", func(t *trial) { underMixedLoad(t, wipeOne, putOneBack, drainOne, recount, killSome) }},
	{"three-faults", threeCopiesGiveNoError},
}

func underMixedLoad(t *trial, mishaps ...mishap) {
	t.withThree = []string{"owned", "shared"}
	underLoad(t, mishaps...)
	auditEachOfThree(t)
}

// auditEachOfThree reads the volumes of three copies with each two servers gone in turn, so that every copy answers alone.
func auditEachOfThree(t *trial) {
	audit := func() {
		for _, v := range t.volumes {
			if slices.Contains(t.withThree, v.name) {
				v.audit("g1")
			}
		}
	}
	servers := t.named("server")
	for i, a := range servers {
		for _, b := range servers[:i] {
			audit() // a copy that has restarted is current, but may answer alone only once it has met its partners
			t.awaitWhole()
			t.inflict("kill", a, b)
			audit()
			t.inflict("start", a, b)
		}
	}
}

// excuseNeedlessDrop allows for a known issue: a healthy server has been dropped, with no verdict, just as the other two were lost.
func excuseNeedlessDrop(t *trial, survivor string) {
	var decisions []struct{ Action, Verdict, Reason string }
	t.must(t.lab.Ask(&decisions, "decisions"))
	for _, d := range slices.Backward(decisions) {
		if d.Action == "rejoin" {
			return
		}
		if d.Action == "drop-copy" && d.Verdict == "" && strings.Contains(d.Reason, "without "+survivor+",") {
			t.limit = limit{"With three copies, brief delays cost healthy copies", []string{"s during the fault", "though no fault came near the deadline"}}
		}
	}
}

func recount(s stage) func() {
	volume := s.pick(s.withThree)
	set := func(copies string) {
		s.await("the change of copies", func() bool { // a rack that has just returned may not count yet
			_, err := s.try("volume", "set", volume, "--copies", copies)
			return err == nil
		})
	}
	set("2")
	return func() { set("3") }
}

// One lost server never leaves a unit on one copy, and two give no error.
func threeCopiesGiveNoError(t *trial) {
	t.up(3, 2)
	t.withThree = []string{"v"}
	v := t.create("v", 6, mib, "--shared")
	loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(bob, habits{writes: true}, "g2")}
	t.expectService("at the start", loads...)
	faults := []func(servers ...string) (end func()){
		func(servers ...string) func() { return t.between("kill", "start", servers...) },
		func(servers ...string) func() { return t.between("pause", "resume", servers...) },
		func(servers ...string) func() { t.isolate(servers...); return t.heal },
	}
	for lost := 1; lost <= 2; lost++ {
		for i, inflict := range faults {
			t.awaitWhole()
			end := inflict([]string{"s1", "s2", "s3", "s1"}[i : i+lost]...)
			t.sleep(2 * time.Second)
			if lost == 2 {
				excuseNeedlessDrop(t, []string{"s3", "s1", "s2"}[i])
			}
			t.expectService("during the fault", loads...)
			units := t.status().Units
			t.expect(lost > 1 || units.Degraded == units.TwoOfThree, "one lost server left units on one copy: %+v", units)
			end()
		}
	}
	t.finish(false, loads...)
	auditEachOfThree(t)
}
