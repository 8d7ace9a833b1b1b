package main

import (
	"maps"
	"slices"
	"strings"
	"time"
)

var steadyScenarios = []scenario{
	{"steady-dense-cut", func(t *trial) { denseCuts(t, pattern{share: 0.75}) }},
	{"steady-dense-cut-one-way", func(t *trial) { denseCuts(t, pattern{share: 0.75, flags: []string{"--one-way"}}) }},
	{"steady-dense-cut-large-packets", func(t *trial) { denseCuts(t, pattern{share: 0.75, flags: []string{"--min-bytes", "1400"}}) }},
	{"steady-dense-cut-server-dies", func(t *trial) { denseCuts(t, pattern{share: 0.7, serverDies: true}) }},
	{"steady-tree", func(t *trial) { denseCuts(t, pattern{share: 1}) }},
	{"steady-cut-gateway-starts", func(t *trial) { startsBehindACut(t, "g1") }},
	{"steady-cut-servers-start", func(t *trial) { startsBehindACut(t, "s1", "s2") }},
	{"steady-leader-out-of-reach", leaderOutOfReach},
	{"unavailable-copies-cut-off", func(t *trial) { outage(t, func(p, s string) func() { t.isolate(p, s); return t.heal }) }},
	{"unavailable-gateways-cut-off", func(t *trial) { outage(t, func(_, _ string) func() { t.isolate("g1", "g2"); return t.heal }) }},
	{"unavailable-gateway-cut-off", func(t *trial) { outage(t, func(_, _ string) func() { t.isolate("g1"); return t.heal }) }},
	{"unavailable-copies-paused", func(t *trial) {
		outage(t, func(p, s string) func() { return t.between("pause", "resume", p, s) })
	}},
	{"unavailable-no-leader", func(t *trial) {
		outage(t, func(_, s string) func() { return t.between("kill", "start", "m1", "m2", s) })
	}},
}

// pattern is a kind of steady cut.
type pattern struct {
	share float64 // of the links that can be spared
	flags []string
	// serverDies once the links are cut.
	serverDies bool
}

func (t *trial) expectAvailable(when string) {
	available := func() bool { s := t.status(); return s.Leader != "" && s.Units.Unavailable == 0 }
	t.expect(t.within(recovery, available), "clients are served %s, but status says %+v", when, t.status())
}

// watchedWrite records a fault if a write waits for its error while `unavailable` is 0 throughout.
func (c *client) watchedWrite() (err error) {
	t, done := c.v.t, make(chan struct{})
	go func() { defer close(done); err = c.write(0, 1) }()
	shown := false
	for {
		select {
		case <-done:
			t.expect(err == nil || shown, "%s got %v, while status showed nothing unavailable", c.writer.Name, err)
			return err
		case <-time.After(time.Second):
			s := t.status()
			shown = s.Units.Unavailable > 0 || s.AnsweredBy == "" // the last look counts
		}
	}
}

// outage inflicts a fault that must give a connected writer an error.
func outage(t *trial, inflict func(primary, secondary string) (end func())) {
	t.up(4, 2)
	v := t.create("v", 1, mib)
	c := v.own(alice, "g1")
	t.expectAvailable("at the start")
	end := inflict(v.copies())
	t.expect(c.watchedWrite() != nil, "a write was acknowledged during the outage")
	_, _ = t.try("status")
	end()
	t.expect(t.within(recovery, func() bool { return c.write(0, 1) == nil }), "the connection did not recover")
	t.expectAvailable("again")
	v.audit("g2")
}

// drawCuts returns whom each node is cut from. Some path joins any two nodes, and one link joins two managers.
func (t *trial) drawCuts(nodes []string, share float64) map[string][]string {
	t.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	cuts := map[string][]string{}
	for i := 1; i < len(nodes); i++ {
		kept := t.pick(nodes[:i])
		for _, other := range nodes[:i] {
			quorum := nodes[i]+other == "m1m2" || nodes[i]+other == "m2m1"
			if other != kept && !quorum && t.random.Float64() < share {
				cuts[nodes[i]] = append(cuts[nodes[i]], other)
			}
		}
	}
	return cuts
}

// Most links are cut and stay so. Since paths remain, P4 promises every unit through every gateway, to new clients too.
func denseCuts(t *trial, p pattern) {
	t.up(5, 3)
	v := t.create("v", 5, mib, "--shared")
	// The new clients are alice's. A load with their tag would shut them out each time that it reconnected, and they it.
	loads := []*load{v.plainLoad(alice+"/load", habits{writes: true}, "g1"), v.plainLoad(bob, habits{writes: true}, "g2"), v.plainLoad(carol, habits{writes: true}, "g3")}
	for began := t.now(); t.now() < began+time.Minute && t.outcome() == held; {
		t.expectService("with no cut", loads...)
		t.awaitWhole()
		dead := ""
		if p.serverDies {
			dead = t.pick(t.named("server"))
		}
		cuts := t.drawCuts(slices.DeleteFunc(t.named(""), func(n string) bool { return n == dead }), p.share)
		for _, node := range slices.Sorted(maps.Keys(cuts)) {
			t.do(append([]string{"lab", "cut", node, strings.Join(cuts[node], ",")}, p.flags...)...)
		}
		if p.serverDies {
			t.inflict("kill", dead)
		}
		v.expectEveryRoute("under a steady cut")
		t.expectAvailable("under a steady cut")
		if t.heal(); p.serverDies {
			t.inflict("start", dead)
		}
	}
	v.audit("g1")
}

// expectEveryRoute records a fault unless a new client of each gateway writes and reads each unit within the time for recovery.
func (v *volume) expectEveryRoute(when string) {
	t, began := v.t, v.t.now()
	for _, gateway := range t.named("gateway") {
		var err error
		served := t.within(began+recovery-t.now(), func() bool {
			var c *client
			if c, err = v.dial(alice, gateway); err != nil {
				return false
			}
			defer c.goodbye()
			for block := int64(100); block < v.blocks && err == nil; block += v.record.UnitBlocks {
				if err = c.write(block, 1); err == nil {
					_, err = c.read(block, 1)
				}
			}
			return err == nil
		})
		took := t.now() - began
		t.note("through %s after %.1f s: %v", gateway, took.Seconds(), err)
		if !served || took > recovery {
			_, _ = t.try("status")
			t.fault("not every unit was served through %s within %v %s: %v after %v", gateway, recovery, when, err, took)
			return
		}
	}
}

// The leader has one link, to a follower that reaches no server or gateway either. A copy then needs its approval.
func leaderOutOfReach(t *trial) {
	t.up(4, 2)
	v := t.create("v", 4, mib, "--shared")
	v.own(alice, "g1")
	leader := t.leader()
	followers := slices.DeleteFunc(t.named("manager"), func(n string) bool { return n == leader })
	t.do("lab", "cut", leader+","+followers[0], "servers,gateways")
	t.do("lab", "cut", leader, followers[1])
	t.isolate("s1")
	v.expectEveryRoute("with the leader out of reach")
	t.expectAvailable("with the leader out of reach")
}

// The nodes reach every other but the managers. They are served so until they restart.
func startsBehindACut(t *trial, nodes ...string) {
	t.up(2, 2)
	v := t.create("v", 1, mib, "--shared")
	v.own(alice, "g1")
	t.do("lab", "cut", strings.Join(nodes, ","), "managers")
	v.expectEveryRoute("before the restart")
	t.restart(nodes...)
	v.expectEveryRoute("after a restart")
}
