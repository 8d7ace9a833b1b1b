package backup

import (
	"context"
	"maps"
	"strings"
	"sync"
	"testing"
)

func (r rig) createWith(v *volume, o Options) Backup {
	r.Helper()
	b, err := r.Create(r.Context(), v, o)
	r.must(err)
	return b
}

// interrupt leaves a backup that lacks only its manifest.
func (r rig) interrupt(v *volume, o Options) {
	r.Helper()
	_, err := r.failing("put", manifestSuffix).Create(r.Context(), v, o)
	r.refused(err, "run the command again")
}

// beforeStoring runs f once, just before the first object with a suffix is stored.
func (r rig) beforeStoring(suffix string, f func()) rig {
	var once sync.Once
	return r.with(func(call, key string) error {
		if call == "put" && strings.HasSuffix(key, suffix) {
			once.Do(f)
		}
		return nil
	})
}

func TestABackupWhosePackWentAstrayIsNotWhole(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1).write(0, 8)
	_, err := r.beforeStoring(indexSuffix, func() { delete(r.objects, r.keys(packSuffix)[0]) }).Create(t.Context(), v, Options{})
	r.refused(err, "is missing")
	r.restores(r.create(v), v.live)
	r.check(v)
}

func TestABackupThatIsCalledFullSharesNothing(t *testing.T) {
	for _, full := range []bool{true, false} {
		r, v := newRig(t), newVolume("a", 1)
		base := r.create(v.write(0, 8))
		rotten := r.keys(packSuffix)[0]
		_, _ = v.write(20, 1).Take(t.Context(), "monday")
		r.interrupt(v, Options{Snapshot: "monday"})
		r.objects[rotten][0] ^= 1
		_, err := r.Delete(t.Context(), []Backup{base})
		r.must(err)
		r.restores(r.createWith(v, Options{Snapshot: "monday", Full: full}), v.live)
	}
}

// unconditional is a place in which every write replaces what is there.
type unconditional struct{ memory }

func (u unconditional) PutNew(ctx context.Context, key string, data []byte) error {
	return u.Put(ctx, key, data)
}

func TestALateManifestHarmsNothing(t *testing.T) {
	for _, conditional := range []bool{true, false} {
		r, v := newRig(t), newVolume("a", 1)
		base := r.create(v.write(0, 8))
		_, _ = v.write(perSegment, 1).Take(t.Context(), "monday")
		slow := r.beforeStoring(manifestSuffix, func() {
			_, err := r.Delete(t.Context(), []Backup{base})
			r.must(err)
			r.createOf(v, "monday")
			r.must(r.prune(1))
		})
		if !conditional {
			slow = rigAt(t, unconditional{slow.place.(memory)})
		}
		r.restores(slow.createOf(v, "monday"), v.live)
		r.check(v)
		_, err := r.Delete(t.Context(), r.all())
		if err != nil || len(r.contents()) > 0 {
			t.Fatalf("deleting it left %v (%v)", r.contents(), err)
		}
	}
}

// overtaken is a volume on which something happens just before a snapshot is opened.
type overtaken struct {
	*volume
	by func()
}

func (o overtaken) Open(ctx context.Context, s Snapshot) (Device, error) {
	o.by()
	return o.volume.Open(ctx, s)
}

func TestAFullBackupThatAPlainOneFinishesSucceeds(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1).write(0, 8)
	b, err := r.Create(t.Context(), overtaken{v, func() { r.create(v) }}, Options{Full: true})
	r.must(err)
	if b.Base != "" {
		t.Fatalf("it reports %+v", b)
	}
	r.restores(b, v.live)
}

func TestAnInterruptedFullBackupCopiesOnce(t *testing.T) {
	for _, wasFull := range []bool{true, false} {
		r, v := newRig(t), newVolume("a", 1)
		r.create(v.write(0, 8))
		r.objects[r.keys(packSuffix)[0]][0] ^= 1
		r.interrupt(v, Options{Full: wasFull})
		r.restores(r.createWith(v.write(20, 1), Options{Full: true}), v.live)
		if got := r.stored(packSuffix) / block; got != 8+8+1 {
			t.Fatalf("the place has %d blocks", got)
		}
	}
}

func TestACopiedPlaceAndItsOriginalKeepTheirOwnBases(t *testing.T) {
	here, there, v := newRig(t), newRig(t), newVolume("a", 1)
	here.create(v.write(0, 8))
	maps.Copy(there.objects, here.objects)
	for round := range 3 {
		for _, r := range []rig{here, there} {
			b := r.create(v.write(0, 1))
			if round > 0 && b.Base == "" {
				t.Fatal("one place's backup cost the other its base")
			}
		}
	}
	if len(v.snapshots) != 2 {
		t.Fatalf("the volume has %v", v.snapshots)
	}
}

func TestTheSnapshotOfADeletedBackupGoesWithTheNext(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1).write(0, 8)
	hasOne := func() {
		t.Helper()
		claims := len(r.under("snapshots"))
		if len(v.snapshots) != 1 || claims != 1 {
			t.Fatalf("the volume has %v, and the place %v", v.snapshots, r.keys(""))
		}
	}
	r.interrupt(v, Options{})
	for range 2 {
		_, err := r.Delete(t.Context(), r.all())
		r.must(err)
		r.create(v)
		hasOne()
	}
	v.snapshots = nil
	r.create(v)
	hasOne()
}

// relisted is a volume whose access lists have changed.
type relisted struct{ *volume }

func (r relisted) Describe() (Origin, Shape) { return r.origin, Shape{Writers: []string{"edit2"}} }

func TestABackupThatGoesOnHasThePresentAccessLists(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	_, _ = v.write(0, 1).Take(t.Context(), "monday")
	r.interrupt(v, Options{Snapshot: "monday"})
	b, err := r.Create(t.Context(), relisted{v}, Options{Snapshot: "monday"})
	if err != nil || b.Writers[0] != "edit2" {
		t.Fatalf("got %+v (%v)", b, err)
	}
}
