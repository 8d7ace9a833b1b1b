package backup

import "testing"

func TestAFullBackupTrustsNoPackOfAnEarlierRun(t *testing.T) {
	for _, wasFull := range []bool{true, false} {
		r, v := newRig(t), newVolume("a", 1)
		base := r.create(v.write(0, 8))
		r.interrupt(v.write(0, 8), Options{Full: wasFull})
		for _, key := range r.keys(packSuffix) {
			r.objects[key][0] ^= 1
		}
		r.must(r.deleteNamed(base.ID))
		r.restores(r.createWith(v, Options{Full: true}), v.live)
		r.check(v)
	}
}

// One is held up before each of its calls in turn, while the other runs from start to end.
func TestAFullBackupSucceedsWheneverAnotherOvertakesIt(t *testing.T) {
	for _, otherIsFull := range []bool{false, true} {
		for n, more := int64(1), true; more; n++ {
			r, v := newRig(t), newVolume("a", 1)
			first := r.create(v.write(0, 8))
			held, reached := r.pausingAt(n, func() { r.createWith(v, Options{Full: otherIsFull}) })
			b := held.createWith(v, Options{Full: true})
			r.hide("data/0/" + first.ID)
			r.restores(b, v.live)
			more = reached()
		}
	}
}

func TestAnIncrementalSparesTheSnapshotOfAFullBackupThatBeganWithIt(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8))
	r.beforeStoring("", func() { r.interrupt(v, Options{Full: true}) }).create(v)
	r.createWith(v, Options{Full: true})
	if got := r.stored(packSuffix) / block; got != 8+8 || len(v.snapshots) != 1 {
		t.Fatalf("the place has %d blocks, and the volume %v", got, v.snapshots)
	}
}
