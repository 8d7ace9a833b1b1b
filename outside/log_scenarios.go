package main

import (
	"slices"
	"strings"
	"syscall"
	"time"
)

// The managers lose their disks, or are all put back.
var logScenarios = []scenario{
	{"restore-changed-volumes", restoreChangedVolumes},
	{"restore-stale-copy", func(t *trial) { restoreWithStaleCopy(t, false) }},
	{"restore-newest-copy-gone", func(t *trial) { restoreWithStaleCopy(t, true) }},
	{"restore-just-after-a-creation", restoreJustAfterACreation},
	{"restore-keeps-revocations", func(t *trial) { revocationOutlasts(t, t.backUp, func() { t.restore() }) }},
	{"old-log-keeps-revocations", func(t *trial) { revocationOutlasts(t, t.snapshotLog, func() { t.putLogBack(t.named("")...) }) }},
	{"restore-after-a-handover", func(t *trial) { handoverOutlasts(t, t.backUp, func() { t.restore() }) }},
	{"old-log-after-a-handover", func(t *trial) { handoverOutlasts(t, t.snapshotLog, func() { t.putLogBack(t.named("")...) }) }},
	{"restore-after-a-destruction", restoreAfterADestruction},
	{"restore-only-copy-is-old", restoreOnlyCopyIsOld},
	{"restore-keeps-the-owner", restoreKeepsTheOwner},
	{"restore-keeps-the-bar", func(t *trial) { barOutlasts(t, t.backUp, func() { t.restore() }) }},
	{"old-log-keeps-the-bar", func(t *trial) { barOutlasts(t, t.snapshotLog, func() { t.putLogBack(t.named("")...) }) }},
	{"old-log-unheard-partner", func(t *trial) { oldLogAndUnheardPartner(t, false) }},
	{"old-log-unheard-partner-with-proof", func(t *trial) { oldLogAndUnheardPartner(t, true) }},
	{"old-log-shows-one-copy", func(t *trial) { oldLogShowsOneCopy(t, true) }},
	{"old-log-gateways-know", func(t *trial) { oldLogShowsOneCopy(t, false) }},
	{"old-log-empties-the-trash", oldLogEmptiesTheTrash},
}

func (t *trial) snapshotLog() {
	t.snapshot("log", t.named("manager")...)
	t.leader()
}

// putLogBack kills the managers and some other nodes, and starts them again with the managers' old disks.
func (t *trial) putLogBack(others ...string) {
	t.inflict("kill", append(slices.Clone(others), "managers")...)
	t.revert("log", t.named("manager")...)
	t.inflict("start", append(slices.Clone(others), "managers")...)
	t.leader()
}

// finishIfAsked does what the managers ask for once they have found their log to be old.
func (t *trial) finishIfAsked() {
	t.inflict("start", "all")
	t.sleep(time.Second)
	t.restart("servers", "gateways")
	t.within(5*time.Second, func() bool { _, err := t.try("managers", "finish-restore", "--yes"); return err == nil })
}

func restoreChangedVolumes(t *trial) {
	t.up(4, 2)
	grown, trashed, replaced := t.create("grown", 2, mib), t.create("trashed", 2, mib), t.create("name", 2, mib)
	fill := func(v *volume) {
		c := v.connect(alice, "g1")
		c.fill()
		c.goodbye()
	}
	fill(trashed)
	fill(replaced)
	t.backUp()
	made := t.create("made", 5, 3*mib)
	made.blocks -= mib / blockSize // its end is never written
	fill(made)
	made.blocks += mib / blockSize
	striped := t.createStriped("striped", 2, 3)
	fill(striped)
	t.do("volume", "resize", "grown", "--size", "5MiB")
	grown.blocks = 5 * mib / blockSize
	grown.own(alice, "g1").goodbye()
	t.do("node", "drain", "s1")
	t.do("volume", "delete", "trashed", "--yes")
	t.do("volume", "delete", "name", "--yes")
	successor := t.create("name", 3, 2*mib)
	successor.readmit(alice)
	fill(successor)
	t.sleep(time.Second)
	t.restore()
	for _, v := range []*volume{made, striped, grown, successor} {
		v.audit("g2")
	}
	t.do("volume", "undelete", "trashed")
	trashed.audit("g2")
	replaced.name = "earlier"
	t.do("volume", "undelete", "name", "--as", replaced.name)
	replaced.audit("g2")
}

// One copy fell behind after the backup. It is running again, and has been told so.
func restoreWithStaleCopy(t *trial, newestGone bool) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	c := v.own(alice, "g1")
	t.backUp()
	stale, newest := v.copies()
	t.inflict("kill", stale)
	c.put(0)
	t.sleep(floorWindow)
	t.inflict("kill", newest)
	t.inflict("start", stale)
	if t.sleep(2 * time.Second); newestGone {
		t.restore(newest)
		v.look("g2")
		return
	}
	t.restore()
	v.audit("g2")
}

// The owner still has the volume mounted, and the backup names it.
func restoreKeepsTheOwner(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	v.own(alice, "g1")
	t.backUp()
	t.restore()
	v.audit("g2")
	rival := v.connect(bob, "g2")
	rival.shutOut("after a restore, while its owner had the volume mounted")
}

// The displaced owner reconnects by itself, and is quicker than the new one.
func barOutlasts(t *trial, saveLog, loseLog func()) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	v.own(alice, "g1")
	saveLog()
	t.must(v.release(alice))
	v.own(bob, "g2")
	t.sleep(floorWindow)
	loseLog()
	t.finishIfAsked()
	v.audit("g2")
	v.connect(alice, "g1").shutOut("from its old cache, after the log had lost its bar")
}

// The log that is left names owners who have since been followed by others.
func handoverOutlasts(t *trial, saveLog, loseLog func()) {
	t.up(3, 2)
	plain, attached := t.create("plain", 1, mib), t.create("attached", 1, mib)
	w := attached.workstation("editor")
	p := w.program()
	p.own()
	first := plain.own(alice, "g1")
	saveLog()
	first.goodbye()
	plain.own(bob, "g2")
	w.stop(syscall.SIGKILL)
	t.must(attached.release(""))
	attached.own(bob, "g2").goodbye()
	t.sleep(floorWindow)
	loseLog()
	t.finishIfAsked()
	plain.audit("g2")
	plain.connect(alice, "g1").shutOut("while a later owner had the volume mounted")
	w.start()
	p.connect().shutOut("after another owner had come between")
}

func revocationOutlasts(t *trial, saveLog, loseLog func()) {
	t.up(3, 2)
	v := t.create("v", 1, mib, "--shared")
	c := v.workstation("editor").program().own()
	saveLog()
	t.do("credential", "revoke", "editor", "--yes")
	t.sleep(floorWindow)
	loseLog()
	t.finishIfAsked()
	v.audit("g2")
	_ = c.write(1, 1) // it may only find that it has been fenced
	c.shutOut("after the log had lost its revocation")
}

// The servers may not have saved its description yet. It must be exact, or not served.
func restoreJustAfterACreation(t *trial) {
	t.up(3, 2)
	t.backUp()
	t.create("first", 1, mib)
	v := t.create("v", 3, 64*blockSize)
	v.connect(alice, "g1").fill()
	t.restore()
	var listed []struct{ Name string }
	t.must(t.lab.Ask(&listed, "volume", "list"))
	for _, found := range listed {
		if v.name = found.Name; v.name == "first" {
			continue
		}
		_, _ = t.try("volume", "access", v.name, "--open")
		if _, err := v.dial(auditor, "g2"); err == nil {
			v.audit("g2")
		}
	}
}

// The stale copy slept through its partner's writes, and its partner is away when the old log starts.
func oldLogAndUnheardPartner(t *trial, timeToSave bool) {
	t.up(2, 2)
	v := t.create("v", 1, mib)
	c := v.own(alice, "g1")
	stale, newest := v.copies()
	t.snapshotLog()
	t.isolate(stale)
	c.put(0) // TCP delivers this one to the stale copy after the heal
	c.put(0)
	if timeToSave {
		t.sleep(2 * floorWindow)
	}
	t.inflict("kill", newest)
	t.putLogBack("gateways")
	t.do("lab", "heal")
	t.sleep(3 * time.Second)
	v.look("g2")
	// A server that was killed before it had saved any proof of the lost end is kept out, and asks for a restore from a new backup.
	if _, err := t.try("lab", "start", "all"); err != nil && strings.Contains(err.Error(), "take a backup and restore it") {
		t.expect(!timeToSave, "a server that had time to save its proof was kept out: %v", err)
		t.backUp()
		t.restore()
	} else {
		t.finishIfAsked()
	}
	v.audit("g2")
}

// The old log has the unit on one copy. That copy saw its partner rejoin, stopped, and has missed writes since.
func oldLogShowsOneCopy(t *trial, gatewaysRestart bool) {
	t.up(2, 2)
	v := t.create("v", 1, mib)
	c := v.own(alice, "g1")
	first, second := v.copies()
	t.inflict("kill", second)
	c.put(0)
	t.snapshotLog()
	t.inflict("start", second)
	t.awaitWhole()
	t.sleep(time.Second)
	t.inflict("kill", first)
	c.put(0)
	t.inflict("kill", second)
	if gatewaysRestart {
		t.putLogBack(first, "gateways")
	} else {
		t.putLogBack(first)
	}
	t.sleep(3 * time.Second)
	v.look("g2")
	c.look()
}

// The old log has a volume in the trash that has since been brought back and written.
func oldLogEmptiesTheTrash(t *trial) {
	const kept = 10 * time.Second
	t.up(3, 2)
	t.do("settings", "set", "trash-for="+kept.String())
	v := t.create("v", 1, mib)
	v.own(alice, "g1").goodbye()
	t.do("volume", "delete", "v", "--yes")
	t.snapshotLog()
	t.do("volume", "undelete", "v")
	v.own(alice, "g1").goodbye()
	t.sleep(floorWindow)
	t.putLogBack(t.named("")...)
	t.sleep(kept + 3*time.Second)
	t.finishIfAsked()
	_, _ = t.try("volume", "undelete", "v")
	v.audit("g2")
}

// The backup has a volume whose data has since been destroyed. It must not return as zeros.
func restoreAfterADestruction(t *trial) {
	t.up(3, 2)
	v := t.create("v", 1, mib)
	v.own(alice, "g1").goodbye()
	t.backUp()
	t.inflict("kill", "s1") // it misses the news
	t.do("volume", "delete", "v", "--yes")
	t.do("volume", "empty-trash", "--yes")
	t.sleep(floorWindow)
	t.inflict("wipe", "s2", "s3")
	t.inflict("start", "servers")
	t.sleep(floorWindow)
	t.restore()
	_, _ = t.try("volume", "undelete", "v")
	t.sleep(time.Second)
	v.look("g2")
}

// The only copy's disk is from before its server's last start, and the partner's copy is stale.
func restoreOnlyCopyIsOld(t *trial) {
	r := newRollback(t, true)
	t.backUp()
	t.snapshot("old", r.servers...)
	t.restart(r.servers...)
	r.c.put(0)
	t.sleep(floorWindow)
	t.inflict("kill", r.servers...)
	t.revert("old", r.servers...)
	t.restore()
	r.v.look("g2")
}
