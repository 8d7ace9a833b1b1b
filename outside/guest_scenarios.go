package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"causeway/outside/history"
)

var guestScenarios = []scenario{
	{"guest-outdated", func(t *trial) { outdatedGuests(t, alice+untagged, bob+untagged) }},
	{"guest-outdated-with-tags", func(t *trial) { outdatedGuests(t, alice+"/one", alice+"/two") }},
	{"guest-volume-made-again", guestOfADeletedVolume},
	{"guest-twins-with-tags", func(t *trial) { twins(t, alice+"/one", alice+"/two") }},
	{"guest-twins-without-tags", untaggedTwins},
	{"guest-twins-behind-attach", twinsBehindAttach},
	{"guest-tag-at-a-new-address", tagAtANewAddress},
	{"guest-opens-during-a-release", opensDuringARelease},
	{"guest-random-processes", func(t *trial) { guestsUnder(t, killSome, pauseSome, killAll) }},
	{"guest-random-cuts", func(t *trial) { guestsUnder(t, cutSome, isolateSome, pauseGateways) }},
}

// guest is a plain client that reconnects by itself and keeps its cache, as a virtual machine does.
type guest struct {
	v        *volume
	identity string
	// mount is its first writable connection.
	mount *history.Writer
}

func (g *guest) dial(gateway string) (*client, error) {
	c, err := g.v.dial(g.identity, gateway)
	if err == nil && !c.ReadOnly {
		if c.writer.Mount = g.mount; g.mount == nil {
			g.mount = c.writer
		}
	}
	return c, err
}

func (g *guest) connect(gateway string) *client {
	return g.v.t.insist(func() (*client, error) { return g.dial(gateway) })
}

// A guest only reads, and loses its connection in one way after another. Meanwhile another writes and leaves.
func outdatedGuests(t *trial, sleeper, visitor string) {
	t.up(3, 2)
	for i, lose := range []func(*client) (end func()){
		func(c *client) func() { c.Drop(); return func() {} },
		func(c *client) func() { t.must(c.Deafen()); return func() {} },
		func(*client) func() { return t.between("kill", "start", "g1") },
		func(*client) func() { return t.between("stop", "start", "g1") },
		func(c *client) func() { defer c.Drop(); return t.between("pause", "resume", "g1") },
		func(*client) func() { return func() { t.restart("all") } },
	} {
		g := &guest{v: t.create(fmt.Sprint("v", i), 1, mib), identity: sleeper}
		first := g.connect("g1")
		first.look()
		end := lose(first)
		g.v.own(visitor, "g2").goodbye()
		end()
		for _, gateway := range t.named("gateway") { // a goodbye to a read-only export clears nothing
			c := g.connect(gateway)
			c.shutOut("from an outdated cache")
			c.goodbye()
		}
		first.Drop()
		g.v.readmit(sleeper)
		g.v.connect(sleeper, "g1").works("after it was restarted and readmitted")
		g.v.audit("g2")
	}
}

func guestOfADeletedVolume(t *trial) {
	t.up(3, 2)
	t.create("v", 1, mib).own(alice, "g1").Drop()
	again := func() *volume {
		t.do("volume", "delete", "v", "--yes", "--force")
		t.do("volume", "empty-trash", "--yes")
		return t.create("v", 1, mib)
	}
	blank := again()
	blank.connect(alice, "g1").shutOut("to a new volume that nobody had written, from the old one's cache")
	blank.readmit(alice)
	c := blank.connect(alice, "g1")
	c.works("to a new volume, after it was readmitted")
	c.Drop()
	v := again()
	v.own(bob, "g2").goodbye()
	t.restart("all")
	v.connect(alice, "g1").shutOut("to a new volume of the same name, from the old one's cache")
	v.audit("g2")
}

// Two guests on one host open a volume. The owner's gateway dies, and the other is the first to reconnect.
func twins(t *trial, one, two string) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	owner, twin := &guest{v: v, identity: one}, &guest{v: v, identity: two}
	twin.connect("g1").look()
	owner.connect("g1").put(0)
	t.restart("g1")
	c := twin.connect("g1")
	c.shutOut("in place of the owner")
	c.Drop()
	owner.connect("g2").works("after its gateway had died")
	v.audit("g2")
}

// Nothing tells the owner's return from its twin's, so both can only read until an operator says that neither has a cache.
func untaggedTwins(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	owner, twin := &guest{v: v, identity: alice + untagged}, &guest{v: v, identity: alice + untagged}
	twin.connect("g1").look()
	owner.connect("g1").put(0)
	t.restart("g1")
	twin.connect("g1").shutOut("in place of the owner")
	owner.connect("g2").shutOut("though it could be its twin")
	t.must(v.release(""))
	v.connect(alice+untagged, "g2").works("after a release")
	v.audit("g2")
}

// Both have attach's certificate. It is killed, and later one of them writes while the other is away.
func twinsBehindAttach(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	w := v.workstation("host")
	w.moveToAPort()
	restart := func() { w.stop(syscall.SIGKILL); w.start() }
	owner, twin := &guest{v: v, identity: alice + "/one"}, &guest{v: v, identity: alice + "/two"}
	twin.connect("host").look()
	owner.connect("host").put(0)
	restart()
	twin.connect("host").shutOut("in place of the owner")
	back := owner.connect("host")
	back.works("after its attach had restarted")
	back.goodbye()
	twin.connect("host").shutOut("from an outdated cache")
	restart()
	twin.connect("host").shutOut("from an outdated cache, after another restart")
	v.connect(alice+"/three", "host").works("with a new tag")
	v.audit("g2")
}

func tagAtANewAddress(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	owner := v.own(alice+"/one", "g1")
	v.connect(bob+"/one", "g2").shutOut("beside a live owner with the same tag")
	owner.works("after a client with its tag had come")
	owner.Drop()
	v.connect(alice+untagged, "g2").shutOut("without the owner's tag")
	v.connect(bob+"/one", "g2").works("from a new address")
	t.must(v.release("/one"))
	v.connect(carol+"/one", "g1").shutOut("from a new address, though its tag was barred")
	v.connect(bob+"/two", "g1").works("from the address of a barred tag")
	v.audit("g2")
}

// A guest opens the volume once the log has a release, but before the unit has it. So the old owner writes once more.
// That outdates no cache, since the unit has not answered the guest, and it is the last.
func opensDuringARelease(t *trial) {
	t.up(4, 2)
	v := t.create("v", 1, mib)
	old := v.own(alice, "g1")
	primary, secondary := v.copies()
	t.isolate("g1", primary, secondary)
	began := t.now()
	said, err := t.try("volume", "release", v.name, "--yes", "--force")
	t.expect(err != nil && strings.Contains(said, "is committed"), "a release that the unit lacks said %q: %v", said, err)
	g := &guest{v: v, identity: bob}
	first := g.connect("g2")
	t.note("the old owner's write: %v", old.briefly().write(0, 1))
	t.inflict("kill", "managers") // so only the guest's read can bring the fence
	t.heal()
	_, err = first.read(0, 1)
	t.must(err)
	release := history.Span{Start: began, End: t.now()} // the only unit has it now
	v.change(func(h *history.History) { h.Releases = append(h.Releases, release) })
	old.shutOut("on a unit that had answered the next writer")
	t.inflict("start", "managers")
	first.Drop()
	g.connect("g2").works("after it had read the old owner's last write")
	v.audit("g2")
}

// Guests of one host take turns at a volume, and an operator releases it now and then. The record checks their caches.
func guestsUnder(t *trial, mishaps ...mishap) {
	t.up(3, 3)
	v := t.create("v", 3, mib)
	var loads []*load
	for _, tag := range []string{"a%d", "b%d", "c%d/own/1", "d%d/own/1"} {
		loads = append(loads, v.guestLoad(tag))
	}
	served := func() (n int64) {
		for _, l := range loads {
			n += l.served.Load()
		}
		return n
	}
	for end := t.now() + 45*time.Second; t.now() < end; {
		undo := mishaps[t.random.IntN(len(mishaps))](stage{trial: t})
		t.sleep(time.Duration(t.random.Int64N(int64(2 * time.Second))))
		undo()
		before := served()
		t.expect(t.within(recovery, func() bool {
			_ = v.release("whoever owns it") // it may find a unit out of reach
			t.sleep(time.Second)
			return served() > before+20
		}), "no guest could write for %v", recovery)
	}
	t.finish(true, loads...)
	auditEachCopy(t)
}

// guestLoad is a guest that loses connections, and may have only read. It starts afresh with a new tag after it
// has shut down in order, or has had several read-only exports running.
func (v *volume) guestLoad(tagFormat string) *load {
	l, random, gateways := &load{name: "guest " + tagFormat[:1]}, rand.New(rand.NewPCG(v.t.random.Uint64(), 0)), v.t.named("gateway")
	v.t.atEnd(l.stop)
	l.running.Go(func() {
		for boot := 0; !l.stopping.Load(); boot++ {
			g := &guest{v: v, identity: alice + "/" + fmt.Sprintf(tagFormat, boot)}
			for refusals := 0; refusals < 6 && !l.stopping.Load(); time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond) {
				c, err := g.dial(gateways[random.IntN(len(gateways))])
				if err != nil {
					continue
				}
				if c.ReadOnly {
					refusals++
					c.goodbye()
					continue
				}
				c.patience = time.Second
				h := habits{writes: true, traffic: atTheEdges}
				for n := random.IntN(2) * random.IntN(40); n > 0 && err == nil; n-- {
					err = l.request(c, h, random)
				}
				if err == nil && random.IntN(3) == 0 {
					c.goodbye()
					break
				}
				c.Drop()
			}
		}
	})
	return l
}
