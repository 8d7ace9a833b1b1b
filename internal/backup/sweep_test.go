package backup

import (
	"context"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
)

// denying is a place that answers some calls as if it had nothing.
type denying struct {
	memory
	denies func(call, key string) bool
}

func (d denying) Get(ctx context.Context, key string, into []byte) ([]byte, error) {
	if d.denies("get", key) {
		return nil, fs.ErrNotExist
	}
	return d.memory.Get(ctx, key, into)
}

func (d denying) List(ctx context.Context, dir string) (map[string]int64, error) {
	if d.denies("list", dir) {
		return map[string]int64{}, nil
	}
	return d.memory.List(ctx, dir)
}

func (d denying) Delete(ctx context.Context, key string) error {
	if d.denies("delete", key) {
		return nil
	}
	return d.memory.Delete(ctx, key)
}

func (r rig) denying(denies func(call, key string) bool) rig {
	return rigAt(r.T, denying{r.place.(memory), denies})
}

// failing fails every call of one kind whose key has a word.
func (r rig) failing(kind, word string) rig {
	return r.with(func(call, key string) error {
		if call == kind && strings.Contains(key, word) {
			return errStaged
		}
		return nil
	})
}

// chain makes three backups, each of which shares the packs of those before it.
func (r rig) chain(v *volume) (made []Backup) {
	for i := range int64(3) {
		made = append(made, r.create(v.write(10*i, 2)))
	}
	return made
}

// The outage begins at each call in turn, and has each length.
func TestNoOutageMakesAPruneHarmWhatItKeeps(t *testing.T) {
	for _, kinds := range []string{"get", "list", "get list delete"} {
		t.Run(kinds, func(t *testing.T) {
			for from, reached := int64(1), true; reached; from++ {
				for length := int64(1); length <= 16; length++ {
					r, v := newRig(t), newVolume("a", 1)
					kept := r.chain(v)[1:]
					var calls atomic.Int64
					_ = r.denying(func(call, _ string) bool {
						n := calls.Add(1)
						return n >= from && n < from+length && strings.Contains(kinds, call)
					}).prune(2)
					reached = calls.Load() >= from
					r.check(v)
					r.must(r.prune(2))
					r.has(kept...)
				}
			}
		})
	}
}

func TestASweepAsksByNameForRecordsThatNoListingHas(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.chain(v)
	_, err := r.denying(func(_, key string) bool { return key == r.recordsDir() }).Delete(t.Context(), nil)
	r.check(v)
	r.refused(err, "does not list backup")
}

func TestADeletionThatDidNotHappenIsNoSuccess(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	_, err := r.denying(func(call, _ string) bool { return call == "delete" }).Delete(t.Context(), r.chain(v)[:1])
	r.refused(err, "still has a record")
}

func TestAListedRecordThatIsNotFoundIsNeitherPassedOverNorPruned(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	made := r.chain(v)
	without := func(word string) rig {
		return r.denying(func(call, key string) bool { return call == "get" && strings.Contains(key, word) })
	}
	_, err := without(made[2].ID).Choose(t.Context(), "", "a")
	r.refused(err, made[2].Ref()+" may be the latest backup")
	r.refused(without(made[1].ID+manifestSuffix).prune(3), "is listed, but was not found")
	r.has(made...)
	r.check(v)
}

func TestABackupThatIsFinishedWhileAPruneAsksStays(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	_, _ = v.write(0, 1).Take(t.Context(), "monday")
	r.interrupt(v, Options{Snapshot: "monday"})
	_, _ = v.Take(t.Context(), "tuesday")
	latest := r.createOf(v, "tuesday")
	doomed, err := r.Surplus(t.Context(), Retention{Keep: 5})
	r.must(err)
	monday := r.createOf(v, "monday")
	_, err = r.Delete(t.Context(), doomed)
	r.refused(err, "finished meanwhile")
	r.has(monday, latest)
}

func TestARecordThatIsNotServedHarmsOnlyItsOwnBackup(t *testing.T) {
	for _, suffix := range []string{manifestSuffix, "."} {
		r, v := newRig(t), newVolume("a", 1)
		rotten := r.chain(v)[0]
		sound := r.place
		r = r.with(func(call, key string) error {
			_, err := sound.Get(t.Context(), key, nil)
			if call == "get" && err == nil && strings.Contains(key, rotten.ID+suffix) {
				return errStaged
			}
			return nil
		})
		b, err := r.Choose(t.Context(), "", "a")
		r.must(err)
		r.restores(b, v.live)
		r.restores(r.create(v.write(1, 1)), v.live)
		_, err = r.Delete(t.Context(), nil)
		r.refused(err, rotten.ID+manifestSuffix+" cannot be read")
		doomed, err := r.Named(t.Context(), rotten.ID)
		r.must(err)
		_, err = r.Delete(t.Context(), doomed)
		r.must(err)
		r.check(v)
	}
}

func TestAnUnreadableBackupMayBeOfAnySnapshot(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	var latest Backup
	for range 2 {
		v.write(0, 1).snapshots = nil
		_, _ = v.Take(t.Context(), "nightly")
		latest = r.createOf(v, "nightly")
	}
	for _, suffix := range []string{begunSuffix, manifestSuffix} {
		r.objects[r.recordKey(latest.ID, suffix)] = []byte("rot")
	}
	_, err := r.Choose(t.Context(), "nightly", "a")
	r.refused(err, "the latest backup is not whole")
}

func TestABackupDoesWithoutAnIndexThatIsNotServed(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8))
	r = r.failing("get", r.keys(indexSuffix)[0])
	r.restores(r.create(v.write(1, 1)), v.live)
}

func TestAPlaceThatServesNoRecordCausesNoFullCopy(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	first := r.create(v.write(0, 8))
	r = r.failing("get", first.ID)
	_, err := r.Create(t.Context(), v, Options{})
	r.refused(err, "--full")
	r.has(first)
	r.restores(r.createWith(v, Options{Full: true}), v.live)
}

func TestALostManifestIsDamageIfALaterBackupSawIt(t *testing.T) {
	for _, full := range []bool{false, true} {
		r, v := newRig(t), newVolume("a", 1)
		first, second := r.create(v.write(0, 1)), r.createWith(v, Options{Full: full})
		delete(r.objects, r.recordKey(first.ID, manifestSuffix))
		checked, err := r.Verify(t.Context(), r.all())
		if err != nil || checked[0].State != Damaged || checked[1].State != Whole {
			t.Fatalf("got %+v (%v)", checked, err)
		}
		r.refused(r.prune(2), manifestSuffix+" is missing")
		r.has(first, second)
	}
}

func TestAVerificationLeavesOutWhatIsPrunedMeanwhile(t *testing.T) {
	for n := int64(1); ; n++ {
		r, v := newRig(t), newVolume("a", 1)
		all := []Backup{r.create(v.write(0, 8)), r.create(v.write(0, 8))}
		held, reached := r.pausingAt(n, func() { r.must(r.prune(1)) })
		checked, err := held.Verify(t.Context(), all)
		r.must(err)
		if checked[0].State != Whole || checked[len(checked)-1].ID != all[1].ID {
			t.Fatalf("with a prune at call %d, it found %+v", n, checked)
		}
		if !reached() {
			return
		}
	}
}
