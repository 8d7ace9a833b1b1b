package main

import (
	"slices"

	"causeway/outside/lab"
)

// Machines with several disks.
var machineScenarios = []scenario{
	{"machines-random", func(t *trial) {
		t.disks = 2
		underLoad(t, killMachine, pauseMachine, cutMachine, killSome, cutSome, wipeOne, drainMachine)
	}},
	{"machines-judged", aMachineIsJudgedAsOne},
}

func (s stage) machine() string { return s.node(s.pick(s.named("server"))).Machine }

func killMachine(s stage) func()  { return s.between("kill", "start", s.machine()) }
func pauseMachine(s stage) func() { return s.between("pause", "resume", s.machine()) }

func cutMachine(s stage) func() {
	s.do("lab", "cut", s.machine(), s.pick([]string{"g1", "gateways", "servers", "all"}))
	return s.heal
}

func drainMachine(s stage) func() {
	machine := s.machine()
	s.leader()
	s.do("node", "drain", "--machine", machine, "--no-wait")
	return func() { s.do("node", "undrain", "--machine", machine) }
}

func aMachineIsJudgedAsOne(t *trial) {
	t.disks = 4
	t.up(3, 3)
	t.do("settings", "set", "rebuild-after=2s")
	v := t.create("v", 12, mib, "--shared")
	loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(bob, habits{writes: true}, "g2")}
	t.expectService("at the start", loads...)
	awaitVerdicts := func(kind string) {
		t.await("a "+kind+" verdict on each of h1's servers, and no other", func() bool {
			verdicts := t.status().Verdicts
			for _, v := range verdicts {
				t.expect(v.Kind != "gateway" && v.Kind != "ambiguous", "one machine's fault got the verdict %+v", v)
			}
			other := func(v lab.Verdict) bool { return v.Kind != kind || t.node(v.Servers[0]).Machine != "h1" }
			return len(verdicts) == t.disks && !slices.ContainsFunc(verdicts, other)
		})
		t.expectService("under those verdicts", loads...)
	}
	t.do("lab", "cut", "h1", "g1")
	awaitVerdicts("link")
	t.do("lab", "cut", "h1", "gateways")
	awaitVerdicts("server")
	t.inflict("kill", "h1")
	t.await("h1's units to be rebuilt", func() bool {
		var units []lab.Unit
		t.must(t.lab.Ask(&units, "placement"))
		onH1 := func(server string) bool { return t.node(server).Machine == "h1" }
		return !slices.ContainsFunc(units, func(u lab.Unit) bool { return u.Degraded || slices.ContainsFunc(u.Copies, onH1) })
	})
	t.finish(false, loads...)
}
