package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"
)

var readScenarios = []scenario{
	{"unreadable-during-a-drain", unreadableDuringADrain},
	{"unreadable-source-put-back", unreadableSourceReverted},
	{"unreadable-during-a-resync", func(t *trial) { unreadableOnlyCopy(t, false) }},
	{"unreadable-during-a-rebuild", func(t *trial) { unreadableOnlyCopy(t, true) }},
	{"unreadable-during-a-scrub", unreadableDuringAScrub},
	{"unreadable-under-load", unreadableUnderLoad},
}

// retrying is longer than a copy job retries a read.
const retrying = 14 * time.Second

// settle restarts a server in order, so that its data is neither in its journal nor in its memory.
func (t *trial) settle(server string) {
	t.inflict("stop", server)
	t.inflict("start", server)
	t.sleep(time.Second)
}

// spoil makes reads of a server's data files fail, until mend is called.
func (t *trial) spoil(server string) (mend func()) {
	t.note("emptying %s's data files", server)
	files, err := filepath.Glob(filepath.Join(t.node(server).Dir, "data-*"))
	t.must(err)
	saved := map[string][]byte{}
	for _, file := range files {
		saved[file], err = os.ReadFile(file)
		t.must(errors.Join(err, os.Truncate(file, 0)))
	}
	return func() {
		_, _ = t.try("status")
		for file, data := range saved {
			t.must(os.WriteFile(file, data, 0o600))
		}
	}
}

// onlyCopy returns a full volume whose secondary is dead and empty.
func onlyCopy(t *trial) (c *client, source string) {
	t.up(4, 1)
	v := t.create("v", 1, 8*mib)
	source, secondary := v.copies()
	c = v.connect(alice, "g1")
	t.inflict("kill", secondary)
	c.fill()
	t.settle(source)
	v.audit("g1")
	return c, source
}

func unreadableDuringADrain(t *trial) {
	c, source := onlyCopy(t)
	mend := t.spoil(source)
	t.do("node", "drain", source, "--no-wait")
	t.sleep(retrying)
	mend()
	c.v.audit("g1")
}

// The source is kept for the blocks that it could not read, and comes back on a disk that has older ones.
func unreadableSourceReverted(t *trial) {
	c, source := onlyCopy(t)
	t.snapshot("old", source)
	c.fill()
	t.settle(source)
	t.spoil(source)
	t.do("node", "drain", source, "--no-wait")
	t.sleep(retrying)
	_, _ = t.try("status")
	t.inflict("kill", source)
	t.revert("old", source)
	t.inflict("start", source)
	t.sleep(5 * time.Second)
	c.look()
}

// The only copy is unreadable for good. The stale one has every block but the first, and must be asked for those alone.
func unreadableOnlyCopy(t *trial, rebuiltElsewhere bool) {
	t.up(4, 1)
	v := t.create("v", 1, 4*mib)
	only, stale := v.copies()
	c := v.connect(alice, "g1")
	c.fill()
	t.inflict("kill", stale)
	c.put(0)
	t.settle(only)
	t.spoil(only)
	if rebuiltElsewhere {
		t.do("settings", "set", "rebuild-after=1s")
		t.await("the rebuild", func() bool { return !slices.Contains(v.units()[0].Copies, stale) })
	}
	t.inflict("start", stale)
	t.sleep(retrying)
	_, _ = t.try("status")
	readable := func() bool { _, err := c.read(1, 2*mib/blockSize); return err == nil }
	t.expect(t.within(recovery, readable), "blocks cannot be read, though %s has them", stale)
	c.look()
}

func unreadableDuringAScrub(t *trial) {
	t.up(3, 1)
	v := t.create("v", 1, 4*mib)
	v.connect(alice, "g1").fill()
	primary, secondary := v.copies()
	for _, server := range []string{primary, secondary} {
		t.settle(server)
		t.awaitWhole()
	}
	mendPrimary, mendSecondary := t.spoil(primary), t.spoil(secondary)
	t.do("settings", "set", "scrub-every=1s")
	t.sleep(retrying)
	mendPrimary()
	mendSecondary()
	v.audit("g1")
}

// One server's disk fails again and again, while its partners are drained.
func unreadableUnderLoad(t *trial) {
	t.up(4, 2)
	v := t.create("v", 8, mib, "--shared")
	v.connect(alice, "g1").fill()
	loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(bob, habits{writes: true}, "g2")}
	for _, drained := range []string{"s2", "s3", "s1"} {
		t.spoil("s1")
		t.sleep(time.Second)
		t.do("node", "drain", drained)
		t.do("node", "undrain", drained)
	}
	t.expectService("after the drains", loads...)
	for _, l := range loads {
		t.expect(l.failures.Load() == 0, "%s saw %d errors, though one copy was always good", l.name, l.failures.Load())
	}
	v.audit("g1")
}
