package main

import (
	"fmt"
	"slices"
	"time"

	"causeway/outside/nbd"
)

var cloneScenarios = []scenario{
	{"clone-through-faults", clonesThroughFaults},
	{"rollback-beside-a-stale-copy", rollbackBesideAStaleCopy},
	{"rollback-and-old-disks", rollbackAndOldDisks},
}

const familySize = 2 * stripe

// remount opens a volume or a snapshot as a new client, which must find these bytes.
func (t *trial) remount(export string, want []byte) *mirror {
	identity := fmt.Sprint(alice, "/mount-", t.values.Add(1))
	return &mirror{client: (&volume{t: t, name: export}).connect(identity, t.pick(t.named("gateway"))), want: slices.Clone(want)}
}

// rework writes and trims a volume for a moment, and returns what it must then hold.
func (t *trial) rework(name string, had []byte, meanwhile func()) []byte {
	m := t.remount(name, had)
	defer m.Disconnect()
	stop := m.churn()
	meanwhile()
	t.await("some writes", func() bool { return m.written.Load() > mib })
	stop()
	m.audit()
	return m.want
}

func (t *trial) expectBytes(export string, want []byte) {
	m := t.remount(export, want)
	defer m.Disconnect()
	m.audit()
}

// original fills volume a, and takes the snapshot a@first.
func (t *trial) original() (v *volume, first []byte) {
	t.up(4, 2)
	m := t.mirror("a", familySize)
	m.fill(familySize - mib)
	m.Disconnect()
	t.do("snapshot", "create", "a", "first")
	return m.v, m.want
}

func nothing() {}

// A clone and its clone are written while their parents' servers fail. The last is flattened, and outlives both.
func clonesThroughFaults(t *trial) {
	a, first := t.original()
	t.do("volume", "clone", "a@first", "b")
	inA := t.rework("a", first, nothing)
	parent, _ := a.copies()
	inB := t.rework("b", first, func() { t.inflict("kill", parent) })
	t.do("snapshot", "create", "b", "second")
	t.do("volume", "clone", "b@second", "c")
	inC := t.rework("c", inB, func() { t.inflict("start", parent) })
	t.awaitWhole()
	t.refused("it has a clone", "snapshot", "delete", "a", "first", "--yes")
	t.refused("its snapshot has a clone", "volume", "delete", "b", "--force", "--now", "--yes")

	primary, _ := (&volume{t: t, name: "c"}).copies()
	t.isolate(primary)
	m := t.remount("c", inC)
	t.must(m.scribble(t.random, 512, blockSize))
	t.heal()
	t.awaitWhole()
	flattened := make(chan error, 1)
	go func() {
		_, err := t.try("volume", "flatten", "c")
		flattened <- err
	}()
	for len(flattened) == 0 { // small writes, which leave most blocks to be inherited
		t.must(m.scribble(t.random, t.random.Int64N(familySize-512), 512))
		t.sleep(time.Millisecond)
	}
	t.must(<-flattened)
	m.Disconnect()

	for export, want := range map[string][]byte{"a": inA, "a@first": first, "b": inB, "b@second": inB} {
		t.expectBytes(export, want)
	}
	t.do("volume", "delete", "b", "--force", "--now", "--yes")
	t.do("volume", "delete", "a", "--force", "--now", "--yes")
	t.expectOnEitherCopy("c", m.want)
}

func (t *trial) expectOnEitherCopy(name string, want []byte) {
	t.awaitWhole()
	for _, server := range (&volume{t: t, name: name}).units()[0].Copies {
		start := t.between("kill", "start", server)
		t.expectBytes(name, want)
		start()
		t.awaitWhole()
	}
}

// A copy misses a rollback, which destroys a later snapshot, and the writes after it.
func rollbackBesideAStaleCopy(t *trial) {
	a, first := t.original()
	second := t.rework("a", first, func() { t.refused("the volume is open", "volume", "rollback", "a@first", "--yes") })
	t.do("snapshot", "create", "a", "second")
	t.rework("a", second, nothing)
	t.do("volume", "clone", "a@second", "b")
	t.refused("a later snapshot has a clone", "volume", "rollback", "a@first", "--yes")
	t.do("volume", "delete", "b", "--force", "--now", "--yes")

	primary, _ := a.copies()
	start := t.between("kill", "start", primary)
	t.expectBytes("a@second", second)
	t.await("the failover", func() bool { now, _ := a.copies(); return now != primary })
	t.do("volume", "rollback", "a@first", "--yes")
	t.expectBytes("a", first)
	t.expectOnEitherCopy("a", t.rework("a", first, start))
	t.expectBytes("a@first", first)
	t.expect(t.within(time.Minute, func() bool { return len(t.snapshotsOf("a")) == 1 }), "the later snapshot is still listed")
}

// Both copies go back to before two rollbacks, which no write has followed. The log has only the second.
func rollbackAndOldDisks(t *trial) {
	a, first := t.original()
	t.rework("a", first, nothing)
	pair := a.units()[0].Copies
	t.snapshot("old", pair...)
	t.do("volume", "rollback", "a@first", "--yes")
	t.do("snapshot", "create", "a", "second")
	t.do("volume", "rollback", "a@second", "--yes")
	t.sleep(floorWindow)
	t.inflict("kill", pair...)
	t.save("right", pair...)
	t.revert("old", pair...)
	t.inflict("start", pair...)

	m := t.remount("a", first)
	r := m.unrecorded(nbd.Read, 0, familySize, nil)
	t.expect(r.Err != nil || slices.Equal(r.Data, first), "the old disks have undone the rollback")
	m.Disconnect()

	t.inflict("kill", pair...)
	t.revert("right", pair...)
	t.inflict("start", pair...)
	t.expectOnEitherCopy("a", first)
}
