package main

import (
	"errors"
	"syscall"
	"time"
)

var attachScenarios = []scenario{
	{"attach-changes-gateways", attachChangesGateways},
	{"attach-two-programs", attachTwoPrograms},
	{"attach-restarts", attachRestarts},
	{"attach-another-owner-between", attachAnotherOwnerBetween},
	{"attach-sleeps-through-a-takeover", attachSleepsThroughATakeover},
	{"attach-volume-made-again", attachVolumeMadeAgain},
	{"attach-name-passes-on", attachNamePassesOn},
	{"attach-waits-out-an-outage", attachWaitsOutAnOutage},
}

func attachChangesGateways(t *trial) {
	t.up(3, 3)
	v := t.create("v", 4, mib)
	l := v.workstation("editor").program().load()
	t.expectService("at the start", l)
	t.inflict("kill", "managers", "g1")
	t.expectService("with no manager and one gateway dead", l)
	t.inflict("pause", "g2")
	t.expectService("with another gateway paused", l)
	t.inflict("resume", "g2")
	t.inflict("start", "all")
	v.connect(bob, "g1").shutOut("beside an attach")
	t.expect(l.failures.Load() == 0, "the client saw %d errors", l.failures.Load())
	v.audit("g1")
}

func attachTwoPrograms(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	w := v.workstation("editor")
	first, second, early := w.program(), w.program(), w.program().connect()
	early.look()
	c, more := first.own(), first.connect()
	more.works("on its second connection")
	rival := second.connect()
	rival.shutOut("beside another program")
	rival.goodbye()
	early.shutOut("on the strength of a read from before another program wrote")
	v.workstationWith("editor").program().connect().shutOut("through a second attach")
	c.works("after rivals had come and gone")
	c.Drop()
	more.Drop()
	w.program().connect().shutOut("while an owner that had lost its connections still ran")
	t.do("volume", "release", "v", "--no-bar", "--yes")
	w.program().own().goodbye()
	first.connect().shutOut("after another program had owned the volume")
	v.audit("g2")
}

func attachRestarts(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	w := v.workstation("editor")
	p := w.program()
	p.own()
	for _, s := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		w.stop(s)
		v.connect(bob, "g2").shutOut("while the owner's attach was stopped")
		w.start()
		looker := w.program().connect()
		looker.look()
		looker.goodbye()
		v.connect(bob, "g2").shutOut("after a program that only looked had said goodbye")
		p.connect().works("after its attach had restarted")
	}
	v.audit("g2")
}

func attachAnotherOwnerBetween(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	w := v.workstation("editor")
	p := w.program()
	p.own()
	w.stop(syscall.SIGKILL)
	t.must(v.release(""))
	v.own(bob, "g2").goodbye()
	for range 2 { // a client that reconnects by itself may say goodbye to a read-only export, and try again
		w.start()
		c := p.connect()
		c.shutOut("after another owner had come between")
		c.goodbye()
		w.stop(syscall.SIGTERM)
	}
	v.audit("g2")
}

// Two machines share a certificate, so the second may take over from a first that is silent.
func attachSleepsThroughATakeover(t *trial) {
	t.up(3, 2)
	v := t.create("v", 2, mib)
	w := v.workstation("editor")
	p := w.program()
	c := p.own()
	w.signal(syscall.SIGSTOP)
	c.post(0, 1).send()
	t.sleep(time.Second)
	neighbour := v.workstationWith("editor")
	rival := neighbour.program().connect()
	rival.shutOut("through a second socket of the machine where the owner still runs")
	rival.goodbye()
	neighbour.onAnotherMachine().program().own().goodbye()
	w.signal(syscall.SIGCONT)
	c.shutOut("after another machine had owned the volume")
	c.Drop()
	p.connect().shutOut("on a new connection, after another machine had owned the volume")
	v.audit("g2")
}

// The program still has the old volume's file system in its cache.
func attachVolumeMadeAgain(t *trial) {
	t.up(3, 2)
	w := t.create("v", 1, mib).workstation("editor")
	p := w.program()
	c := p.own()
	t.do("volume", "delete", "v", "--yes", "--force")
	v := t.create("v", 1, mib)
	v.own(bob, "g2").goodbye()
	t.sleep(time.Second)
	err := c.briefly().write(0, 1)
	t.expect(err != nil && !errors.Is(err, errUnanswered), "a write to a deleted volume gave %v, not an error at once", err)
	w.stop(syscall.SIGTERM)
	w.v = v
	w.start()
	if c, err := p.dial(); err == nil {
		c.shutOut("to a new volume of the same name, from the old one's cache")
	}
	v.audit("g2")
}

func attachNamePassesOn(t *trial) {
	t.up(3, 2)
	renamed := t.create("v", 1, mib)
	w := renamed.workstation("editor")
	old := w.program().own()
	t.do("volume", "delete", "v", "--yes", "--force")
	renamed.name = "renamed"
	t.do("volume", "undelete", "v", "--as", renamed.name)
	w.v = t.create("v", 1, mib)
	t.sleep(time.Second)
	old.shutOut("after its volume's name had passed to another")
	old.Drop()
	w.program().connect().works("to the volume that has the socket's name now")
	renamed.audit("g2")
	w.v.audit("g2")
}

func attachWaitsOutAnOutage(t *trial) {
	t.up(3, 2)
	v := t.create("v", 4, mib)
	w := v.workstation("editor")
	w.stop(syscall.SIGTERM)
	w.startWith("--deadline", "1h")
	l := w.program().loadWith(habits{writes: true, patience: 3 * recovery})
	t.expectService("at the start", l)
	t.inflict("kill", "all")
	t.sleep(patience)
	t.inflict("start", "all")
	t.expectService("after the outage", l)
	t.finish(false, l)
	v.audit("g2")
}
