package backup

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// hide takes away the objects whose keys have any of some words, until the result is called.
func (r rig) hide(words ...string) (bringBack func()) {
	hidden := map[string][]byte{}
	for key, data := range r.objects {
		if slices.ContainsFunc(words, func(word string) bool { return strings.Contains(key, word) }) {
			hidden[key] = data
			delete(r.objects, key)
		}
	}
	return func() { maps.Copy(r.objects, hidden) }
}

func (r rig) deleteNamed(name string) error {
	doomed, err := r.Doomed(r.Context(), name)
	if err == nil {
		_, err = r.Delete(r.Context(), doomed)
	}
	return err
}

// Every set of backups is away in turn, with and without the marks.
func TestBackupsWhoseRecordsAreAwayKeepTheirData(t *testing.T) {
	for set := range 1 << 5 {
		r, v := newRig(t), newVolume("a", 1)
		made := append(r.chain(v), r.createWith(v, Options{Full: true}))
		r.must(r.deleteNamed(made[0].ID))
		var away []string
		for i, word := range []string{"backups/" + made[1].ID, "backups/" + made[2].ID, "backups/" + made[3].ID, "finished/", "deleted/"} {
			if set>>i&1 == 1 {
				away = append(away, word)
			}
		}
		bringBack := r.hide(away...)
		_, _, _ = r.prune(30), r.deleteNamed("typo"), r.deleteNamed(made[0].ID)
		bringBack()
		r.must(r.prune(30))
		r.has(made[1:]...)
		r.check(v)
	}
}

func TestABackupThatAddedNothingKeepsItsDataWhileItsRecordsAreAway(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	base, same := r.create(v.write(0, 1)), r.create(v)
	r.createWith(v, Options{Full: true})
	r.must(r.deleteNamed(base.ID))
	bringBack := r.hide("backups/" + same.ID)
	r.refused(r.prune(30), same.ID)
	bringBack()
	r.check(v)
}

func TestABackupThatAddedNothingOutlastsItsBaseWhileItsRecordsAreAway(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	base, same := r.create(v.write(0, 1)), r.create(v)
	bringBack := r.hide("backups/"+same.ID, "finished/")
	_ = r.deleteNamed(base.ID)
	bringBack()
	r.restores(same, v.live)
}

func TestWhatAReleaseWithoutMarksDeletedIsFreed(t *testing.T) {
	for n := int64(1); ; n++ {
		r, v := newRig(t), newVolume("a", 1)
		r.chain(v)
		r.must(r.prune(1))
		r.hide("deleted/")
		r.createWith(v, Options{Full: true})
		stopped, reached := r.stoppingAt(n)
		_ = stopped.prune(1)
		r.must(r.prune(1))
		if left := r.contents(); len(left) != 4 {
			t.Fatalf("after a stop at call %d, %v are left", n, left)
		}
		if !reached() {
			return
		}
	}
}

func TestBackupsWithNoRecordsCanBeDeletedByTheirIDs(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	first, second := r.create(v.write(0, 1)), r.create(v.write(1, 1))
	r.hide("backups/")
	r.refused(r.deleteNamed(first.ID), second.ID)
	r.restores(second, v.live)
	r.must(r.deleteNamed(second.ID))
	if left := append(r.contents(), r.under("finished")...); len(left) > 0 {
		t.Fatalf("%v are left", left)
	}
}

func TestAnInterruptedDeletionOfTheLastBackupGoesOn(t *testing.T) {
	for _, byID := range []bool{true, false} {
		r := newRig(t)
		b := r.create(newVolume("a", 1).write(0, 1))
		name := map[bool]string{true: b.ID, false: b.Snapshot.Name}[byID]
		r.refused(r.failing("delete", packSuffix).deleteNamed(name), "cannot delete")
		r.must(r.deleteNamed(name))
		if left := r.contents(); len(left) > 0 {
			t.Fatalf("%v are left", left)
		}
		r.refused(r.deleteNamed(name), "has no backup of")
	}
}

func TestAFullPlaceCanBePruned(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 1))
	r.create(v.write(0, 1))
	r.must(r.with(func(call, _ string) error {
		if call == "put" && len(r.keys(packSuffix)) > 1 {
			return syscall.ENOSPC
		}
		return nil
	}).prune(1))
	if len(r.contents()) != 4 || len(r.under("deleted")) != 1 {
		t.Fatalf("the place has %v", r.keys(""))
	}
}

func TestAPruneRemovesHalfWrittenRecords(t *testing.T) {
	r := newRig(t)
	b := r.create(newVolume("a", 1).write(0, 1))
	running := "00000002-0123abcd.begun"
	for _, name := range []string{"00000001-0123abcd.begun", b.ID + ".manifest", b.ID + "-0123abcd.proposal", running} {
		r.objects[r.recordKey(name, ".7.partial")] = []byte("{")
	}
	r.must(r.prune(1))
	if left := r.keys(".partial"); len(left) != 1 || !strings.Contains(left[0], running) {
		t.Fatalf("%v are left", left)
	}
}

func TestAVerificationFailsIfThePlaceGoesAway(t *testing.T) {
	r := newRig(t)
	made := r.chain(newVolume("a", 1))
	r.hide("")
	checked, err := r.Verify(t.Context(), made)
	if err != nil || len(filter(checked, func(b Backup) bool { return b.State == Damaged })) != len(made) {
		t.Fatalf("got %+v (%v)", checked, err)
	}
}

func TestADeletionBetweenItsTwoRecordsIsNoDamage(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	made := r.chain(v)
	r.refused(r.failing("delete", manifestSuffix).prune(2), "cannot delete")
	checked, err := r.Verify(t.Context(), r.all())
	if err != nil || len(checked) != 2 || checked[0].State != Whole {
		t.Fatalf("got %+v (%v)", checked, err)
	}
	r.must(r.deleteNamed(made[1].ID))
	r.check(v)
}

func TestALostManifestIsDamageThoughNoRecordNamesItsBackup(t *testing.T) {
	for _, lost := range []int{0, 2} {
		r, v := newRig(t), newVolume("a", 1)
		r.must(r.deleteNamed(r.chain(v)[1].ID))
		r.hide("finished/") // an earlier release made those
		r.create(v)
		r.hide(r.all()[lost].ID + manifestSuffix)
		checked, err := r.Verify(t.Context(), r.all())
		if err != nil || checked[lost].State != Damaged {
			t.Errorf("got %+v (%v)", checked, err)
		}
	}
}
