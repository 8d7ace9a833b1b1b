package main

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

var ownerScenarios = []scenario{
	{"owner-and-rivals", ownerAndRivals},
	{"owner-first-writes-race", firstWritesRace},
	{"owner-returns", ownerReturns},
	{"owner-returns-after-many-probes", ownerReturnsAfterManyProbes},
	{"owner-alive-behind-a-cut", ownerAliveBehindACut},
	{"owner-leaves-a-write-in-flight", ownerLeavesAWriteInFlight},
	{"owner-without-a-leader", ownerWithoutALeader},
	{"owner-released-and-barred", func(t *trial) { releasedAndBarred(t) }},
	{"sharers-released-and-barred", func(t *trial) { releasedAndBarred(t, "--shared") }},
	{"owner-release-waits", releaseWaits},
	{"fence-without-the-log", func(t *trial) { fenceWithoutTheLog(t, false) }},
	{"fence-outlasts-restarts", func(t *trial) { fenceWithoutTheLog(t, true) }},
}

func ownerAndRivals(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	early := v.connect(carol, "g2")
	early.look()
	owner := v.own(alice, "g1")
	for range 4 { // an idle owner is asked again and again
		for _, identity := range []string{bob, alice} {
			for _, gateway := range t.named("gateway") {
				rival := v.connect(identity, gateway)
				t.expect(rival.ReadOnly, "%s got a writable export beside a live owner", rival.writer.Name)
				rival.shutOut("beside a live owner")
				rival.look()
				rival.goodbye()
			}
		}
	}
	owner.works("after rivals had come and gone")
	t.expect(v.owner() == listed(alice), "volume show does not name the owner")
	owner.goodbye()
	early.shutOut("on the strength of a read from before the last owner")
	next := v.connect(bob, "g2")
	next.works("after the owner's goodbye")
	next.Drop()
	looker := v.connect(bob, "g1")
	looker.look()
	looker.goodbye()
	v.connect(alice, "g1").shutOut("after the owner had only lost its connection")
	v.audit("g2")
}

func firstWritesRace(t *trial) {
	t.up(3, 2)
	v := t.create("v", 4, mib)
	for round := range 30 {
		one, other := fmt.Sprint(alice, "/a", round), fmt.Sprint(bob, "/b", round)
		racers := []*client{v.connect(one, "g1"), v.connect(one, "g1"), v.connect(one, "g2"), v.connect(other, "g2")}
		var racing sync.WaitGroup
		results := make([]error, len(racers))
		for i, c := range racers {
			racing.Go(func() { results[i] = c.write(int64(i)*v.record.UnitBlocks, 1) })
		}
		racing.Wait()
		winners := 0
		for i, c := range racers {
			if c.goodbye(); results[i] == nil {
				winners++
			}
		}
		t.expect(winners == 1, "%d of four first writes succeeded: %v", winners, results)
	}
	v.audit("g1")
}

func ownerReturns(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	old := v.own(alice, "g1")
	for _, loss := range []struct {
		how        string
		begin, end func()
	}{
		{"closed its socket", func() { old.Drop() }, func() {}},
		{"vanished", func() { t.must(old.Deafen()) }, func() {}},
		{"lost its gateway", func() { t.inflict("kill", "g1") }, func() { t.inflict("start", "g1") }},
		{"had its gateway stopped", func() { t.inflict("stop", "g1") }, func() { t.inflict("start", "g1") }},
		{"had its gateway paused", func() { t.inflict("pause", "g1") }, func() { t.inflict("resume", "g1") }},
		{"had its gateway cut off", func() { t.isolate("g1") }, func() { t.do("lab", "heal") }},
	} {
		loss.begin()
		v.connect(bob, "g2").shutOut("after the owner " + loss.how)
		back := v.connect(alice, "g2")
		back.works("after it " + loss.how)
		loss.end()
		old.shutOut("on its old connection, after it " + loss.how)
		back.goodbye()
		old = v.own(alice, "g1")
	}
	v.audit("g2")
}

func ownerReturnsAfterManyProbes(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	old := v.own(alice, "g1")
	for range 7 {
		v.connect(alice, "g2").goodbye()
	}
	held := old.holdWrite()
	v.connect(alice, "g2").works("after it had been probed seven times and then vanished")
	held.arrive()
}

// A second program of the owner's identity comes just as the direct way to the owner fails.
func ownerAliveBehindACut(t *trial) {
	t.up(3, 3)
	plain, attached := t.create("plain", 1, mib), t.create("attached", 1, mib)
	owner, editor, twin := plain.own(alice, "g1"), attached.workstation("editor").program().own(), attached.workstationWith("editor")
	for _, cut := range [][]string{{"g1", "g2"}, {"g1", "g2", "--reject"}, {"g1", "g2,managers", "--reject"}, {"g1", "g2,g3,managers"}} {
		t.do(append([]string{"lab", "cut"}, cut...)...)
		when := "after a second program had come during the cut " + strings.Join(cut, " ")
		rival := plain.connect(alice, "g2")
		owner.works(when)
		rival.goodbye()
		t.do("lab", "heal")
	}
	t.inflict("pause", "g1")
	twin.program().connect().shutOut("beside an attach that had only lost a gateway")
	editor.works("after a second program had come while its gateway was paused")
}

// The goodbye follows a write that both servers have received, and not yet read.
func ownerLeavesAWriteInFlight(t *trial) {
	t.up(2, 2)
	t.do("settings", "set", "deadline=3s")
	v := t.create("v", 1, mib)
	old := v.own(alice, "g1")
	t.inflict("pause", "servers")
	old.post(0, 1).send()
	old.goodbye()
	next := v.connect(bob, "g2")
	t.do("lab", "cut", "g1,managers", "servers")
	t.inflict("resume", "servers")
	next.look()
	next.put(1)
	t.do("lab", "heal")
	t.sleep(2 * time.Second)
	v.audit("g2")
}

func ownerWithoutALeader(t *trial) {
	t.up(3, 2)
	owned, free := t.create("owned", 1, mib), t.create("free", 1, mib)
	owner, claimant := owned.own(alice, "g1"), free.connect(bob, "g1")
	t.inflict("kill", "managers")
	owner.works("with no manager")
	claimant.shutOut("its first write with no manager")
	owner.Drop()
	if back, err := owned.dial(alice, "g2"); err == nil {
		t.expect(!back.ReadOnly, "the owner got a read-only export out of doubt")
		back.Drop()
	}
	t.inflict("start", "managers")
	owned.connect(alice, "g2").works("once the managers were back")
	owned.audit("g1")
}

func releasedAndBarred(t *trial, flags ...string) {
	t.up(3, 2)
	v := t.create("v", 2, mib, flags...)
	old := v.own(alice, "g1")
	t.must(v.release(alice))
	next := v.own(bob, "g2")
	old.shutOut("after a release")
	next.goodbye()
	t.restart("all")
	v.connect(alice, "g1").shutOut("while it was barred")
	v.readmit(alice)
	v.connect(alice, "g1").works("after it was readmitted")
	v.audit("g2")
}

// The new owner only reads, as a journal replay does. The old owner's gateway never hears of the release.
func fenceWithoutTheLog(t *trial, restart bool) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	old := v.own(alice, "g1")
	primary, secondary := v.copies()
	t.inflict("pause", "g1")
	old.post(0, 1).send()
	t.must(v.release(""))
	next := v.connect(bob, "g2")
	next.put(v.record.UnitBlocks)
	next.look()
	if restart {
		t.restart(primary, secondary)
	} else {
		t.inflict("kill", primary)
	}
	next.look()
	t.inflict("kill", "managers")
	t.inflict("resume", "g1")
	old.shutOut("on a unit that had answered the new owner")
	t.sleep(time.Second)
	next.look()
	t.inflict("start", "all")
	v.audit("g2")
}

// The owner's gateway and both copies of a unit are cut off together, and go on working.
func releaseWaits(t *trial) {
	t.up(4, 2)
	v := t.create("v", 1, mib)
	old := v.own(alice, "g1")
	primary, secondary := v.copies()
	t.isolate("g1", primary, secondary)
	t.expect(v.release(alice) != nil, "a release returned while a unit was cut off with the owner")
	t.note("the owner's write: %v", old.briefly().write(0, 1))
	t.heal()
	t.expect(t.within(recovery, func() bool { return v.owner() == "" || v.release(alice) == nil }), "no release after the heal")
	t.isolate("g1", primary, secondary)
	old.shutOut("after a release")
	t.heal()
	v.own(bob, "g2")
	v.audit("g2")
}
