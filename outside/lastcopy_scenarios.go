package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

var lastCopyScenarios = []scenario{
	{"old-copy-gateway-restarted", func(t *trial) { onlyCopyReverted(t, func(*rollback) {}, "kill") }},
	{"old-copy-gateway-paused", func(t *trial) { onlyCopyReverted(t, func(*rollback) {}, "pause") }},
	{"old-copy-witnesses-restarted-before", func(t *trial) {
		onlyCopyReverted(t, func(*rollback) { t.restart("g2", "g3", "g4", "g5"); t.sleep(time.Second) }, "kill")
	}},
	{"old-copy-witnesses-dead-before", func(t *trial) {
		onlyCopyReverted(t, func(r *rollback) {
			t.inflict("kill", "g3", "g4")
			for range 10 { // the server finds them silent
				r.c.put(0)
				t.sleep(100 * time.Millisecond)
			}
		}, "kill", "g3", "g4")
	}},
	{"last-copy-restarts-under-load", onlyCopyRestartsUnderLoad},
	{"last-copy-move-loses-targets", moveLosesTargets},
	{"last-copy-move-within-a-rack", moveWithinARack},
}

// The log has not heard of the last writes, and the gateway that carried them cannot tell.
// The copy waits for the silent gateways, so in the end they start again, knowing nothing.
func onlyCopyReverted(t *trial, before func(*rollback), silence string, dead ...string) {
	t.up(3, 5) // with no managers, an only copy needs most gateways
	r := rollbackIn(t, true)
	before(r)
	r.writeUnlogged()
	t.restart("g5") // so that it is no witness
	t.inflict(silence, "g1")
	r.swapDisks()
	t.sleep(3 * time.Second)
	r.v.look("g2")
	for _, name := range dead {
		t.inflict("start", name)
	}
	t.restart("g1")
	r.v.look("g1")
	r.mend()
}

// Receipts must never hold up the right disk, whatever was in flight when its server died.
func onlyCopyRestartsUnderLoad(t *trial) {
	t.up(2, 3)
	r := rollbackIn(t, true)
	loads := []*load{r.v.plainLoad(bob, habits{writes: true}, "g1"), r.v.plainLoad(carol, habits{writes: true}, "g2")}
	for range 6 {
		t.expectService("on one copy", loads...)
		t.restart(r.servers[0], t.pick(t.named("gateway")))
	}
	t.expectService("on one copy", loads...)
	t.finish(true, loads...)
	r.v.audit("g3")
}

// An only copy is drained, and the servers that receive it lose their disks for as long as it is listed.
func moveLosesTargets(t *trial) {
	t.up(6, 1)
	v := t.create("v", 1, 8*mib)
	source, stale := v.copies()
	t.inflict("kill", stale)
	c := v.connect(alice, "g1")
	c.fill()
	t.do("settings", "set", "copy-rate-server=8MiB")
	t.do("node", "drain", source, "--no-wait")
	var wiped []string
	for wipes := 0; wipes < 5 && slices.Contains(v.units()[0].Copies, source); wipes++ {
		others := slices.DeleteFunc(t.named("server"), func(n string) bool { return n == source || n == stale })
		t.inflict("pause", source) // so that the move cannot end between the look and the wipe
		t.sleep(100 * time.Millisecond)
		if slices.Contains(v.units()[0].Copies, source) {
			wiped = append(wiped, t.pick(others))
			t.between("wipe", "start", wiped[len(wiped)-1])()
		}
		t.inflict("resume", source)
		t.sleep(time.Duration(t.random.Int64N(int64(2 * time.Second))))
	}
	// takeOffer runs the command by which status offers the source's copy, if it does.
	takeOffer := func() bool {
		said := fmt.Sprint(t.status())
		for _, verb := range []string{"accept-loss", "use-aside"} {
			if strings.Contains(said, "node "+verb+" "+source) {
				c.goodbye() // as the commands demand
				t.do("node", verb, source, "--yes")
				return true
			}
		}
		return false
	}
	t.await("the move", func() bool {
		// During a pause the new copy may be let go on alone. If that one is then wiped, the unit rightly waits, and the source must still be whole.
		if u := v.units()[0]; u.Degraded && u.Copies[1] == source && slices.Contains(wiped, u.Copies[0]) && takeOffer() {
			v.audit("g1")
			t.await("two copies", func() bool { return !v.units()[0].Degraded })
			for _, name := range t.named("server") { // a copy that is set aside keeps its server from taking the unit
				if strings.Contains(fmt.Sprint(t.status()), "node discard-aside "+name) {
					t.do("node", "discard-aside", name, "--yes")
				}
			}
		}
		return !slices.Contains(v.units()[0].Copies, source)
	})
	// Either way the data must be on two disks. A move can end while the partner is being refilled, and the source then keeps a spare.
	if u := v.units()[0]; !u.Degraded {
		t.inflict("wipe", source, u.Copies[0])
	} else {
		withinRack := t.node(u.Copies[0]).Rack == t.node(source).Rack // the drain has outrun the verdict on the stale copy
		t.expect(withinRack || slices.Contains(wiped, u.Copies[1]), "the only copy has left, and its partner, which kept its disk, is behind: %v", u)
		t.between("wipe", "start", u.Copies[0])()
		if !t.within(recovery/6, t.whole) { // the copy is a spare, or set aside if the partner was wiped only after the move
			t.expect(t.within(recovery/2, takeOffer), "status does not offer the copy on %s: %+v", source, t.status())
		}
	}
	v.audit("g1")
}

// No other rack is up, so the old server keeps a spare. Then the new copy is lost.
func moveWithinARack(t *trial) {
	t.up(4, 1) // s1 and s4 share a rack
	t.do("node", "drain", "s3")
	t.do("node", "drain", "s4")
	v := t.create("v", 1, 4*mib)
	t.do("node", "undrain", "s4")
	t.inflict("kill", "s2", "s3")
	c := v.connect(alice, "g1")
	c.fill()
	c.goodbye()
	t.do("node", "drain", "s1", "--no-wait")
	t.await("the move", func() bool { return slices.Contains(v.units()[0].Copies, "s4") })
	t.sleep(3 * time.Second) // for s1 to delete its copy, if it would
	t.between("wipe", "start", "s4")()
	v.look("g1")
	v.goBack("s1")
}
