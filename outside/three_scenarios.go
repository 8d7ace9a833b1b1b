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

// droppedNeedlessly reports whether a server was dropped with no verdict between two times, and no copy has rejoined since.
func droppedNeedlessly(t *trial, server string, after, before time.Time) bool {
	var decisions []struct {
		Time                    time.Time
		Action, Verdict, Reason string
	}
	t.must(t.lab.Ask(&decisions, "decisions"))
	for _, d := range slices.Backward(decisions) {
		if d.Action == "rejoin" {
			break
		}
		if d.Action == "drop-copy" && d.Verdict == "" && d.Time.After(after) && d.Time.Before(before) && strings.Contains(d.Reason, "without "+server+",") {
			return true
		}
	}
	return false
}

// sitOutNeedlessDrop plays the rest of a fault that has met a known issue: the last server had just been dropped.
// It excuses that fault's waits and errors, and no earlier or later ones.
func sitOutNeedlessDrop(t *trial, end func(), loads []*load) {
	const when = "while only a dropped copy ran"
	t.limit = limit{"A brief delay drops a healthy copy", []string{when}}
	earlier := map[*load]int64{}
	for _, l := range loads {
		earlier[l] = l.failures.Load()
	}
	t.expectService(when, loads...)
	end()
	t.awaitWhole()
	t.expectService("after the fault", loads...)
	for _, l := range loads {
		failed := l.failures.Swap(earlier[l]) - earlier[l]
		t.expect(failed == 0, "%s saw %d errors %s", l.name, failed, when)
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
			var whole time.Time
			t.await("every copy to be current", func() bool { whole = time.Now(); return t.whole() })
			end := inflict([]string{"s1", "s2", "s3", "s1"}[i : i+lost]...)
			inflicted := time.Now()
			t.sleep(2 * time.Second)
			if lost == 2 && droppedNeedlessly(t, []string{"s3", "s1", "s2"}[i], whole, inflicted) {
				sitOutNeedlessDrop(t, end, loads)
				continue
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
