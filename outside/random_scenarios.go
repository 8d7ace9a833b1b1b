package main

import (
	"slices"
	"syscall"
	"time"
)

// Random faults under load. The record is held to P1 to P3 and the owners' rules, and each calm to P4.
var randomScenarios = []scenario{
	{"random-processes", func(t *trial) { underLoad(t, killSome, pauseSome, killAll, restartAttach) }},
	{"random-cuts", func(t *trial) { underLoad(t, cutSome, isolateSome, releaseAny) }},
	{"random-disks", func(t *trial) { underLoad(t, wipeOne, putOneBack, drainOne) }},
	{"random-owners", func(t *trial) { underLoad(t, releaseAny, isolateSome, pauseSome, restartAttach) }},
	{"random-everything", func(t *trial) {
		underLoad(t, killSome, pauseSome, cutSome, isolateSome, wipeOne, putOneBack, releaseAny, restartAttach)
	}},
}

// stage is what random faults act on.
type stage struct {
	*trial
	contested *volume
	editor    *workstation
}

// mishap inflicts a fault, and returns what ends it.
type mishap func(stage) (end func())

func underLoad(t *trial, mishaps ...mishap) {
	const length = 75 * time.Second
	t.up(4, 3)
	gateways := t.named("gateway")
	owned, shared := t.createStriped("owned", 2, 2), t.create("shared", 4, mib, "--shared")
	attached, contested := t.createStriped("attached", 1, 4), t.createStriped("contested", 2, 2)
	s := stage{t, contested, attached.workstation("editor")}
	owned.own(alice, "g1").Drop()
	hasty := habits{writes: true, patience: 700 * time.Millisecond}
	loads := []*load{
		owned.plainLoad(alice, hasty, gateways...),
		owned.plainLoad(auditor, habits{stay: 3 * time.Second}, gateways...),
		shared.plainLoad(alice, hasty, gateways...),
		shared.plainLoad(bob, habits{writes: true}, "g2"),
		shared.plainLoad(carol, habits{writes: true, stay: time.Second}, gateways...),
		s.editor.program().load(),
		attached.plainLoad(auditor, habits{}, "g3"),
	}
	var rivals []*load
	for _, identity := range []string{alice, alice, bob, carol} {
		rivals = append(rivals, contested.plainLoad(identity, habits{writes: true, stay: 600 * time.Millisecond}, gateways...))
	}
	t.expectService("at the start", loads...)
	for end := t.now() + length; t.now() < end; {
		undo := mishaps[t.random.IntN(len(mishaps))](s)
		t.sleep(time.Duration(t.random.Int64N(int64(4 * time.Second))))
		if t.random.IntN(2) == 0 {
			releaseAny(s)
			t.sleep(time.Duration(t.random.Int64N(int64(time.Second))))
		}
		undo()
		t.expectService("after the fault ended", loads...)
	}
	t.finish(true, slices.Concat(loads, rivals)...)
	auditEachCopy(t)
}

// auditEachCopy reads everything with each server gone in turn, which shows P1's second copy.
func auditEachCopy(t *trial, mirrors ...*mirror) {
	for _, server := range t.named("server") {
		t.awaitWhole()
		t.inflict("kill", server)
		for _, v := range t.volumes {
			v.audit("g1")
		}
		for _, m := range mirrors {
			m.audit()
		}
		t.inflict("start", server)
	}
}

func (s stage) some() (nodes []string) {
	all := s.named("")
	for _, i := range s.random.Perm(len(all))[:1+s.random.IntN(3)] {
		nodes = append(nodes, all[i])
	}
	return nodes
}

func killSome(s stage) func()  { return s.between("kill", "start", s.some()...) }
func killAll(s stage) func()   { return s.between("kill", "start", "all") }
func pauseSome(s stage) func() { return s.between("pause", "resume", s.some()...) }

func cutSome(s stage) func() {
	kinds := [][]string{nil, {"--one-way"}, {"--loss", "30"}, {"--min-bytes", "1500"}, {"--reject"}, {"--flap", "300ms/300ms"}}
	for _, node := range s.some() {
		s.do(append([]string{"lab", "cut", node, s.pick([]string{"servers", "gateways", "managers"})}, kinds[s.random.IntN(len(kinds))]...)...)
	}
	return s.heal
}

func isolateSome(s stage) func() {
	s.isolate(append(s.some(), s.pick(s.named("gateway")))...)
	return s.heal
}

// Disks are lost only while every unit has two copies, since no promise covers the loss of the last.
func wipeOne(s stage) func() {
	s.awaitWhole()
	return s.between("wipe", "start", s.pick(append(s.named("server"), s.named("manager")...)))
}

func putOneBack(s stage) func() {
	node := s.pick(append(s.named("server"), s.named("manager")...))
	s.snapshot("old", node)
	s.sleep(time.Second)
	s.awaitWhole()
	s.inflict("kill", node)
	s.revert("old", node)
	return func() { s.inflict("start", node) }
}

func drainOne(s stage) func() {
	server := s.pick(s.named("server"))
	s.leader()
	s.do("node", "drain", server, "--no-wait")
	return func() { s.do("node", "undrain", server) }
}

func releaseAny(s stage) func() {
	releasing := make(chan struct{})
	go func() {
		defer close(releasing)
		_ = s.contested.release("") // it may find no leader, or another owner
	}()
	s.atEnd(func() { <-releasing })
	return func() {}
}

func restartAttach(s stage) func() {
	s.editor.stop([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[s.random.IntN(2)])
	return s.editor.start
}
