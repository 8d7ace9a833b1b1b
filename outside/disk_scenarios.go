package main

import (
	"path/filepath"
	"slices"
	"time"

	"causeway/outside/lab"
)

// Every current copy is put back to an old disk. In each scenario one witness is left, and no read may
// give old data. Then the right disks return, and every write must be there.
var diskScenarios = []scenario{
	{"old-pair-gateway-knows", func(t *trial) {
		r := newRollback(t, false)
		r.writeUnlogged()
		r.swapDisks()
		r.v.look("g2")
		r.c.look()
		r.mend()
	}},
	{"old-pair-log-knows", func(t *trial) { newRollback(t, false).onlyTheLogKnows(func() {}) }},
	{"old-pair-log-knows-after-a-rest", func(t *trial) { // the servers have stopped reporting on the unit
		r := newRollback(t, false)
		t.sleep(2 * floorWindow)
		r.onlyTheLogKnows(func() {})
	}},
	{"old-copy-log-knows-after-election", func(t *trial) {
		r := newRollback(t, true)
		t.restart(t.leader())
		r.c.put(0)
		t.sleep(1200 * time.Millisecond)
		t.leader()
		r.onlyTheLogKnows(func() {})
	}},
	{"old-pair-log-knows-after-swap", func(t *trial) {
		r := newRollback(t, false)
		r.onlyTheLogKnows(func() {
			t.do("lab", "cut", r.servers[0], "gateways")
			t.await("a swap of roles", func() bool { r.c.look(); primary, _ := r.v.copies(); return primary != r.servers[0] })
			t.do("lab", "heal")
		})
	}},
	{"old-pair-log-knows-by-detour", func(t *trial) {
		r := newRollback(t, false)
		t.do("lab", "cut", r.servers[0], "managers")
		t.sleep(3 * time.Second)
		r.onlyTheLogKnows(func() {})
	}},
	{"old-pair-late-gateway-knows", func(t *trial) {
		r := newRollback(t, false)
		r.whileTheWitnessSleeps(func() {})
		r.mend()
	}},
	{"old-copy-restarts-twice", func(t *trial) {
		r := newRollback(t, true)
		r.whileTheWitnessSleeps(func() {
			t.restart(r.servers...)
			t.sleep(5 * time.Second)
		})
	}},
	{"old-pair-written-then-restarted", func(t *trial) {
		r := newRollback(t, false)
		r.whileTheWitnessSleeps(func() {
			other := r.v.connect(bob, "g2").briefly()
			for i := 0; i < 10 && other.write(1, 1) == nil; i++ {
			}
			t.restart(r.servers...)
			t.sleep(5 * time.Second)
		})
	}},
	{"old-pair-witness-away", func(t *trial) {
		r := newRollback(t, false)
		r.whileTheWitnessSleeps(func() { r.v.look("g2") })
	}},
	{"old-pair-attach-knows", func(t *trial) { attachKnows(t, false) }},
	{"old-pair-idle-attach-knows", func(t *trial) { attachKnows(t, true) }},
	{"old-disk-partner-away", oldDiskWhilePartnerAway},
	{"second-process-in-one-name", secondProcess},
}

// rollback is a shared volume of one unit, written through g1, and the servers of its current copies.
type rollback struct {
	*trial
	v       *volume
	c       *client
	servers []string
	// wasDropped is set if a hiccup had dropped one of a pair as the managers were paused. A deputy may then have the later writes.
	wasDropped bool
}

func newRollback(t *trial, oneCopy bool) *rollback {
	t.up(3, 2)
	return rollbackIn(t, oneCopy)
}

// rollbackIn is newRollback for a lab that is up.
func rollbackIn(t *trial, oneCopy bool) *rollback {
	r := &rollback{trial: t, v: t.create("v", 1, mib, "--shared")}
	r.c = r.v.own(alice, "g1")
	primary, secondary := r.v.copies()
	if r.servers = []string{primary, secondary}; oneCopy {
		t.do("settings", "set", "deputy-log=off") // or a deputy would give an old disk what it lacks
		t.inflict("kill", secondary)
		r.c.put(0)
		r.servers = r.servers[:1]
	}
	return r
}

// writeUnlogged takes the snapshots, makes writes that the managers cannot hear of, and kills the servers.
func (r *rollback) writeUnlogged() {
	r.c.put(0)
	r.inflict("pause", "managers")
	r.snapshot("old", r.servers...)
	for range 3 {
		r.c.put(0)
	}
	r.inflict("kill", r.servers...)
	r.inflict("kill", "managers") // or they would wake to the reports that they were sent
	r.inflict("start", "managers")
	r.leader()
	r.wasDropped = len(r.servers) > 1 && r.v.units()[0].Degraded
}

// swapDisks starts the stopped servers on the snapshots.
func (r *rollback) swapDisks() {
	r.save("right", r.servers...)
	r.revert("old", r.servers...)
	r.inflict("start", r.servers...)
}

// mend puts the right disks back, unless a deputy has brought the snapshots up to date. Those have then become the right disks.
func (r *rollback) mend() {
	if r.wasDropped && r.within(recovery/3, func() bool { return r.v.look("g2") }) {
		r.note("the snapshots stay, since a deputy has brought them up to date")
	} else {
		r.inflict("kill", r.servers...)
		r.revert("right", r.servers...)
		r.inflict("start", r.servers...)
	}
	r.v.audit("g2")
}

// onlyTheLogKnows stops the gateways as well, just after the time in which the log must learn of a write.
func (r *rollback) onlyTheLogKnows(meanwhile func()) {
	r.c.put(0)
	r.snapshot("old", r.servers...)
	r.c.put(0)
	meanwhile()
	r.sleep(floorWindow)
	r.inflict("kill", append(slices.Clone(r.servers), "gateways")...)
	r.do("lab", "heal")
	r.inflict("start", "gateways")
	r.swapDisks()
	r.v.look("g2")
	r.mend()
}

// whileTheWitnessSleeps starts the old disks while g1 is paused. Afterwards g1's client reads.
func (r *rollback) whileTheWitnessSleeps(meanwhile func()) {
	r.writeUnlogged()
	r.inflict("pause", "g1")
	r.swapDisks()
	r.sleep(5 * time.Second)
	meanwhile()
	r.inflict("resume", "g1")
	r.c.look()
}

// The gateways restart too, so only the attach has seen the writes. It stays in reach.
func attachKnows(t *trial, anotherReadsFirst bool) {
	r := newRollback(t, false)
	r.c = r.v.workstation("editor").program().own()
	r.writeUnlogged()
	t.restart("gateways")
	r.swapDisks()
	if t.sleep(5 * time.Second); anotherReadsFirst {
		r.v.look("g2")
	}
	r.c.look()
	r.mend()
}

func oldDiskWhilePartnerAway(t *trial) {
	r := newRollback(t, false)
	r.writeUnlogged()
	t.restart("gateways")
	t.revert("old", r.servers[0])
	t.inflict("start", r.servers[0])
	r.v.look("g2")
	t.inflict("start", r.servers[1])
	r.v.audit("g2")
}

// A clone of an only copy's server starts elsewhere, while the original is cut off with a gateway.
func secondProcess(t *trial) {
	r := newRollback(t, true)
	original := r.servers[0]
	_, secondary := r.v.copies()
	clone := t.spare(original, secondary)
	t.inflict("kill", clone)
	t.configure(clone, "credential", filepath.Join(t.lab.Dir, "credentials", original+".pem"))
	t.configure(clone, "rack", t.node(original).Rack)
	other := r.v.own(bob, "g2")
	t.isolate(original, "g1")
	t.snapshot("clone", original)
	t.must(lab.CopyDirectory(filepath.Join(t.dir, "clone", original), t.node(clone).Dir))
	t.inflict("start", clone)
	t.sleep(4 * time.Second)
	t.note("a write to the clone: %v", other.briefly().write(0, 1))
	r.c.look()
	t.note("a write to the original: %v", r.c.briefly().write(0, 1))
	r.v.look("g2")
	t.do("lab", "heal")
	t.sleep(3 * time.Second)
	r.v.look("g2")
}
