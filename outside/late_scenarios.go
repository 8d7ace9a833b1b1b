package main

import (
	"syscall"
	"time"
)

// A client gives a write up, and writes the block again on another connection. Then the first write arrives.
var lateScenarios = []scenario{
	{"late-write", func(t *trial) { lateWrites(t) }},
	{"late-write-shared", func(t *trial) { lateWrites(t, "--shared") }},
	{"late-write-two-connections", func(t *trial) { lateWriteOnOneOfTwo(t, false) }},
	{"late-write-two-busy-connections", func(t *trial) { lateWriteOnOneOfTwo(t, true) }},
	{"late-write-ended-connection", lateWriteOfAnEndedConnection},
	{"late-write-ended-behind-attach", lateWriteBehindAttach},
	{"late-write-proxy", func(t *trial) { lateWriteInAProxy(t) }},
	{"late-write-proxy-shared", func(t *trial) { lateWriteInAProxy(t, "--shared") }},
}

// holdWrite gives up a write to block 0 that the network holds. From then on the connection answers nothing.
func (c *client) holdWrite() *posted {
	c.v.t.sleep(100 * time.Millisecond) // for its TCP to acknowledge the last reply
	c.v.t.must(c.Deafen())
	p := c.post(0, 1)
	p.end(false)
	return p
}

// arrive delivers a held write, and reads the block before and after.
func (p *posted) arrive() {
	v := p.c.v
	v.look("g2")
	v.look("g2")
	p.send()
	v.t.sleep(1500 * time.Millisecond)
	v.audit("g2")
}

func lateWrites(t *trial, flags ...string) {
	t.up(3, 2)
	for _, gateway := range t.named("gateway") {
		v := t.create("held-"+gateway, 1, mib, flags...)
		held := v.own(alice, "g1").holdWrite()
		v.resume(v.connect(alice, gateway), alice, gateway, "after it gave a connection up")
		held.arrive()
	}

	v := t.create("both", 1, mib, flags...) // it reconnects to both gateways before it writes
	held := v.own(alice, "g1").holdWrite()
	there, here := v.connect(alice, "g2"), v.connect(alice, "g1")
	v.resume(there, alice, "g2", "after it gave a connection up").Drop()
	_ = here.write(8, 1)
	held.arrive()

	v = t.create("paused", 1, mib, flags...)
	old := v.own(alice, "g1")
	t.inflict("pause", "g1")
	held = old.post(0, 1)
	held.send()
	old.Drop()
	held.end(false)
	v.takeOver(v.connect(alice, "g2"), alice, "g2", "after its gateway was paused")
	held.send = func() { t.inflict("resume", "g1") }
	held.arrive()
}

// Linux, with several connections to one gateway, repeats a request that timed out on another of them.
func lateWriteOnOneOfTwo(t *trial, bothBusy bool) {
	t.up(3, 2)
	v := t.create("v", 1, mib, "--shared")
	one, two := v.own(alice, "g1"), v.connect(alice, "g1")
	if bothBusy {
		two.put(0)
	}
	held := one.holdWrite()
	two.works("on its other connection")
	held.arrive()
}

// A proxy holds the write and the client's close. To the gateway its own connection is alive, and idle.
func lateWriteInAProxy(t *trial, flags ...string) {
	t.up(3, 2)
	v := t.create("v", 1, mib, flags...)
	held := v.own(alice, "g1").post(0, 1)
	held.end(false)
	t.note("the write after the return: %v", v.connect(alice, "g1").write(0, 1))
	held.arrive()
}

// The gateway is cut off when it sees the connection end. Another machine then takes over the work on a shared volume.
func lateWriteOfAnEndedConnection(t *trial) {
	t.up(3, 2)
	for _, name := range []string{"brief", "long"} {
		v := t.create(name, 1, mib, "--shared")
		old, heir := v.own(alice, "g1"), v.own(bob, "g2")
		heir.writer.Client = old.writer.Client
		t.isolate("g1")
		held := old.post(0, 1)
		if held.send(); name == "long" {
			t.sleep(2 * time.Second)
		}
		old.Drop()
		held.end(false)
		t.sleep(time.Second)
		heir.works("after the other had gone")
		held.send = t.heal
		held.arrive()
		t.sleep(4 * time.Second) // for TCP to send again whatever it still holds
		v.audit("g2")
	}
}

// attach has no gateway when it sees the connection end, and finds one only after another machine has written.
func lateWriteBehindAttach(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib, "--shared")
	w := v.workstation("editor")
	old := w.program().own()
	t.inflict("kill", "gateways")
	held := old.post(0, 1)
	held.send()
	t.sleep(time.Second)
	old.Drop()
	held.end(false)
	t.sleep(time.Second)
	w.signal(syscall.SIGSTOP)
	t.inflict("start", "gateways")
	heir := v.connect(bob, "g2")
	heir.writer.Client = old.writer.Client
	heir.works("after the other had gone")
	held.send = func() { w.signal(syscall.SIGCONT); t.sleep(3 * time.Second) }
	held.arrive()
}
