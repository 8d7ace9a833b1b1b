package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"
)

var routeScenarios = []scenario{
	{"steady-lone-links", func(t *trial) { loneLinks(t, true) }},
	{"steady-lone-links-no-leader", func(t *trial) { loneLinks(t, false) }},
	{"steady-lone-gateway", loneGateway},
	{"p4-errors-come-at-the-deadline", errorsComeAtTheDeadline},
	{"p4-waiting-is-not-failing", waitingIsNotFailing},
	{"p3-news-comes-from-followers", newsComesFromFollowers},
	{"slow-lossy-server", lossyServer},
}

// A unit's only copy is marked down. It then gets one link at a time, in a cluster too large for all to be buddies.
func loneLinks(t *trial, withALeader bool) {
	t.up(14, 2)
	v := t.create("v", 1, mib, "--shared")
	loads := []*load{v.plainLoad(alice, habits{writes: true, traffic: fewBlocks}, "g1"), v.workstation("editor").program().loadWith(habits{writes: true, traffic: fewBlocks})}
	t.expectService("at the start", loads...)
	only, stale := v.copies()
	t.inflict("kill", stale)
	t.expectService("on one copy", loads...)
	t.isolate(only)
	t.sleep(4 * time.Second)
	_, _ = t.try("status")
	if !withALeader {
		t.inflict("kill", "managers")
	}
	for range 4 {
		relay := t.pick(strings.Split(t.others(append(t.named("manager"), "g1", "g2", only, stale)...), ","))
		t.do("lab", "heal", only, relay)
		t.expectService("through "+relay+" alone", loads...)
		t.do("lab", "cut", only, relay)
		t.sleep(3 * time.Second)
	}
	t.heal()
	t.inflict("start", "all")
	t.finish(true, loads...)
	v.audit("g2")
}

// Of many gateways, one at a time reaches the rest of the cluster. A new program must find it.
func loneGateway(t *trial) {
	t.up(3, 12)
	v := t.create("v", 2, mib)
	w := v.workstation("editor")
	for range 3 {
		lone := t.pick(t.named("gateway"))
		t.isolate(strings.Split(t.others(append(append(t.named("server"), t.named("manager")...), lone)...), ",")...)
		began := t.now()
		c := w.program().connect()
		served := t.within(recovery, func() bool { return c.write(0, 1) == nil && c.write(v.record.UnitBlocks, 1) == nil })
		t.note("served through %s after %v", lone, t.now()-began)
		t.expect(served && t.now()-began < recovery, "a new program was not served through %s within %v", lone, recovery)
		c.goodbye()
		t.heal()
		t.sleep(3 * time.Second)
	}
	v.audit("g1")
}

// A unit that has been busy for a whole deadline loses its route. That must neither put the errors off nor bring them forward.
func errorsComeAtTheDeadline(t *trial) {
	const deadline, slack = 6 * time.Second, 3 * time.Second
	t.up(4, 2)
	t.do("settings", "set", "deadline="+deadline.String())
	v := t.create("v", 1, mib, "--shared")
	clients := []*client{v.own(alice, "g1"), v.workstation("editor").program().own()}
	busy := v.plainLoad(bob, habits{writes: true, traffic: fewBlocks}, "g1")
	t.sleep(deadline)
	t.isolate(v.copies())
	var writing sync.WaitGroup
	for range 4 {
		for _, c := range clients {
			writing.Go(func() {
				began := t.now()
				err := c.write(20, 1)
				took := t.now() - began
				t.note("%s: %v after %v", c.writer.Name, err, took)
				t.expect(errors.Is(err, syscall.EIO) && took >= deadline && took < deadline+slack, "with no route, %s got %v after %v", c.writer.Name, err, took)
			})
		}
		t.sleep(2 * time.Second)
	}
	writing.Wait()
	t.heal()
	t.expectService("after the outage", busy)
	t.finish(true, busy)
	v.audit("g2")
}

// Every server's link is slow, and the queue for one unit is three deadlines long.
func waitingIsNotFailing(t *trial) {
	const deadline, step = 4 * time.Second, mib / 4 / blockSize
	t.up(3, 2)
	t.do("settings", "set", "deadline="+deadline.String())
	v := t.create("v", 1, 48*mib, "--shared")
	for _, c := range []*client{v.own(alice, "g1"), v.workstation("editor").program().own()} {
		t.do("lab", "throttle", "servers", "4MiB/s")
		began := t.now()
		c.patience = 2 * recovery
		var writing sync.WaitGroup
		for block := int64(0); block < v.blocks; block += step {
			writing.Go(func() {
				err := c.write(block, step)
				t.expect(err == nil, "%s got %v after %v, for a write that was only waiting its turn", c.writer.Name, err, t.now()-began)
			})
		}
		writing.Wait()
		if t.note("the queue took %v", t.now()-began); t.now()-began < 2*deadline {
			t.must(errors.New("the queue was too short to try the deadline"))
		}
		t.do("lab", "throttle", "servers", "off")
	}
	v.audit("g2")
}

// Managers skip the news that a node has had from another. The one that tells it changes while every unit moves, and none may be missed.
func newsComesFromFollowers(t *trial) {
	t.up(6, 3)
	v := t.create("v", 12, mib, "--shared")
	loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(bob, habits{writes: true}, "g2")} // g3 is idle
	for _, server := range []string{"s1", "s2", "s3"} {
		t.leader()
		t.do("node", "drain", server, "--no-wait")
		t.flicker(4*time.Second, blinks("manager"), pauseGateways, cutAManager)
		t.leader()
		t.do("node", "drain", server)
	}
	for i := range 20 { // no later news repeats a creation
		heal := cutAManager(stage{trial: t})
		t.leader()
		t.create(fmt.Sprint("new", i), 1, mib)
		heal()
	}
	t.sleep(floorWindow)
	t.inflict("kill", "managers") // so each gateway acts on what it has heard
	t.inflict("wipe", "s1", "s2", "s3")
	t.expectService("after the moves", loads...)
	t.inflict("start", "managers")
	t.finish(false, loads...)
	for _, v := range t.volumes {
		v.audit("g3")
	}
}

func cutAManager(s stage) func() {
	s.do("lab", "cut", s.pick(s.named("manager")), s.pick([]string{"gateways", "servers", "g3"}), "--reject")
	return s.heal
}

func lossyServer(t *trial) {
	t.up(6, 2)
	v := t.create("v", 6, mib)
	loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(auditor, habits{}, "g2")}
	for _, loss := range []string{"5", "30", "60"} {
		t.expectService("with no loss", loads...)
		lossy, _ := v.copies()
		t.do("lab", "cut", lossy, t.others(lossy), "--loss", loss)
		t.sleep(6 * time.Second)
		t.note("verdicts: %v", t.status().Verdicts)
		t.expectService("beside a lossy server", loads...)
		t.heal()
		t.expectWhole("after the loss had ended")
	}
	t.finish(false, loads...)
	auditEachCopy(t)
}
