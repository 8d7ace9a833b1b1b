package main

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"causeway/outside/history"
)

var powerScenarios = []scenario{
	{"power-server-stays-away", func(t *trial) { serverStaysAway(t, false) }},
	{"power-server-returns", func(t *trial) { serverStaysAway(t, true) }},
	{"power-survivor-is-old", func(t *trial) { oldSurvivor(t, func(string) {}) }},
	{"power-survivor-is-old-wrong-disk", func(t *trial) {
		oldSurvivor(t, func(away string) {
			t.save("right", away)
			t.inflict("wipe", away)
			t.inflict("start", away)
			t.sleep(3 * time.Second)
			t.inflict("kill", away)
			t.revert("right", away)
		})
	}},
	{"power-survivor-is-empty", emptySurvivor},
	{"power-unlogged-writes-are-kept", func(t *trial) { unloggedWritesAreKept(t, true) }},
	{"power-hasty-operator", func(t *trial) { unloggedWritesAreKept(t, false) }},
	{"power-both-copies-away", bothCopiesAway},
	{"power-manager-stays-away", managerStaysAway},
}

// powerCut kills every node, and starts all but some.
func (t *trial) powerCut(meanwhile func(), away ...string) {
	t.inflict("kill", "all")
	meanwhile()
	t.inflict("start", slices.DeleteFunc(t.named(""), func(n string) bool { return slices.Contains(away, n) })...)
}

// offers returns the commands that `status` prints for units that wait.
func (t *trial) offers() (commands []string) {
	for _, w := range t.status().Waits {
		if w.Command != "" {
			commands = append(commands, strings.TrimPrefix(w.Command, "causeway "))
		}
	}
	slices.Sort(commands)
	return slices.Compact(commands)
}

// follow runs a command once `status` offers it and no other.
func (t *trial) follow(command string) {
	t.expect(t.within(recovery, func() bool { return slices.Equal(t.offers(), []string{command}) }), "status offers %q, not just %q", t.offers(), command)
	t.do(append(strings.Fields(command), "--yes")...)
}

// vouchForTheDisks releases the units of which a server that has returned has writes that were under way at the
// power cut. No disk was put back, so `status` says that this loses nothing, and the audit holds it to that.
// The command names only the units that had such a write by the clients' own record. If any other has stopped, it fails.
func (v *volume) vouchForTheDisks(returned string, cut time.Duration) {
	t, only := v.t, []string{"--yes", "--volume", v.name}
	v.change(func(h *history.History) {
		for _, op := range h.Ops {
			if op.Write && !op.OK && op.Start < cut {
				only = append(only, "--units", strconv.FormatInt(op.Block/h.UnitBlocks, 10))
			}
		}
	})
	accepted := false
	for calm := 0; calm < 5; calm++ { // the count of units that wait lags by some seconds
		t.sleep(time.Second)
		for _, w := range t.status().Waits {
			if strings.Contains(w.Reason, "A disk of "+returned+", which the cluster went on without") {
				t.note("status offers %q", w.Command)
				t.expect(slices.Contains(only, "--units"), "units have stopped, though no write was under way at the power cut")
				t.do(append(strings.Fields(w.Command)[1:], only...)...)
				calm, accepted = 0, true
				break
			}
		}
	}
	if accepted { // that outdates every client
		v.readmit(alice)
	}
}

func serverStaysAway(t *trial, returns bool) {
	t.up(5, 2)
	v := t.create("v", 10, mib, "--shared")
	v.connect(alice, "g1").fill()
	l := v.plainLoad(bob, habits{writes: true}, "g1", "g2")
	t.expectService("at the start", l)
	var cut time.Duration
	t.powerCut(func() { cut = t.now() }, "s1")
	t.leader()
	t.expect(t.status().Units.Unavailable > 0, "units wait, and status shows none unavailable")
	t.follow("node disk-lost s1")
	v.expectEveryRoute("after disk-lost")
	if returns {
		t.inflict("start", "s1")
		v.vouchForTheDisks("s1", cut)
		v.connect(alice, "g1").fill()
	}
	t.expectWhole("after disk-lost")
	if returns {
		t.do("node", "discard-aside", "s1", "--yes")
		t.do("rebalance")
		auditEachCopy(t)
	} else {
		t.do("node", "remove", "s1")
	}
	v.audit("g2")
}

// withOldSecondary returns a volume whose secondary has a snapshot that lacks writes, and the copies' servers.
func withOldSecondary(t *trial) (c *client, away, survivor string) {
	t.up(4, 1)
	v := t.create("v", 1, mib)
	away, survivor = v.copies()
	c = v.own(alice, "g1")
	t.sleep(floorWindow)
	t.snapshot("old", survivor)
	t.awaitWhole()
	return c, away, survivor
}

// bringBack starts a server, and gives the cluster time to do whatever it will with its copies.
func (t *trial) bringBack(server string) {
	t.inflict("start", server)
	t.sleep(4 * time.Second)
}

// goBack follows the runbook for a server that is needed after all. Nothing may have been lost.
func (v *volume) goBack(server string) {
	t := v.t
	_, _ = t.try("status")
	var err error
	done := t.within(recovery/2, func() bool {
		if _, err = t.try("node", "use-aside", server, "--yes"); err != nil {
			_, err = t.try("node", "accept-loss", server, "--yes")
		}
		return err == nil
	})
	t.expect(done, "there is no going back to %s's copies: %v", server, err)
	v.audit("g1")
}

// The log knows that the survivor's disk is old, so the harmless command must release nothing.
func oldSurvivor(t *trial, beforeItReturns func(away string)) {
	c, away, survivor := withOldSecondary(t)
	c.fill()
	c.goodbye()
	t.sleep(floorWindow)
	t.powerCut(func() { t.revert("old", survivor) }, away)
	t.follow("node disk-lost " + away)
	c.v.look("g1")
	beforeItReturns(away)
	c.v.returnsWithTheLastCopy(away)
}

// The command is given while the partner is away too, which then returns with no data.
func emptySurvivor(t *trial) {
	c, away, survivor := withOldSecondary(t)
	c.fill()
	c.goodbye()
	t.powerCut(func() { t.inflict("wipe", survivor) }, away, survivor)
	t.leader()
	t.sleep(5 * time.Second)
	t.do("node", "disk-lost", away, "--yes")
	t.inflict("start", survivor)
	c.v.look("g1")
	t.bringBack(away)
	c.v.goBack(away)
}

// Only the absent server knows that the survivor is old, so old data is served meanwhile, and not read here.
// Its writes must outlast the command and the rebuild.
func unloggedWritesAreKept(t *trial, waitForStatus bool) {
	c, away, survivor := withOldSecondary(t)
	t.inflict("kill", "managers")
	c.fill()
	c.goodbye()
	t.powerCut(func() { t.revert("old", survivor) }, away)
	if waitForStatus {
		t.follow("node disk-lost " + away)
	} else {
		t.await("disk-lost", func() bool { _, err := t.try("node", "disk-lost", away, "--yes"); return err == nil })
	}
	t.expectWhole("after disk-lost")
	_ = c.v.release("")
	t.bringBack(away)
	c.v.goBack(away)
}

// returnsWithTheLastCopy follows the runbook for a server that returns with its disk. What only it has must survive that.
func (v *volume) returnsWithTheLastCopy(server string) {
	v.t.bringBack(server)
	_, _ = v.t.try("node", "discard-aside", server, "--yes") // it may be refused
	v.t.sleep(3 * time.Second)
	v.goBack(server)
}

// Two servers that share a unit stay away, and each gets the command that `status` offers. One returns.
func bothCopiesAway(t *trial) {
	t.up(5, 1)
	v := t.create("v", 10, mib)
	c := v.connect(alice, "g1")
	c.fill()
	c.goodbye()
	returns, gone := v.copies()
	t.powerCut(func() {}, returns, gone)
	t.await("two commands on offer", func() bool { return len(t.offers()) == 2 })
	t.note("status offers %q", t.offers())
	t.do("node", "disk-lost", returns, "--yes")
	t.do("node", "disk-lost", gone, "--yes")
	v.returnsWithTheLastCopy(returns)
}

func managerStaysAway(t *trial) {
	t.up(3, 1)
	v := t.create("v", 3, mib)
	v.connect(alice, "g1").fill()
	t.powerCut(func() {}, "m3", "s1")
	t.sleep(time.Second)
	began := t.now()
	_, err := v.dial(alice, "g1")
	t.expect(err != nil && t.now()-began < 15*time.Second, "with no leader, a handshake gave %v after %v", err, t.now()-began)
	t.expect(t.status().Units.Unavailable > 0, "there is no leader, and status shows nothing unavailable")
	t.follow("managers release")
	t.follow("node disk-lost s1")
	v.audit("g1")
	t.expectWhole("after disk-lost")
}
