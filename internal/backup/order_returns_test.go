package backup

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
)

// The cluster is reverted, backed up, and put forward again. Then a snapshot from before all that is copied.
func TestAnOldSnapshotIsNotTheLatestAfterTheClusterReturns(t *testing.T) {
	for _, evidence := range []string{"snapshot", "epoch", "time"} {
		r, v := newRig(t), newVolume("a", 1)
		for _, name := range []string{"sunday", "monday"} {
			_, _ = v.write(0, 1).Take(t.Context(), name)
		}
		friday := r.create(v.write(0, 1))
		putBack := r.create(newVolume("a", 1))
		if evidence != "snapshot" {
			r.must(v.Drop(t.Context(), friday.Snapshot))
		}
		if evidence == "time" { // it has come forward only as far as Monday
			v.history = v.history[:2]
			v.snapshots[1].Taken = friday.Snapshot.Taken.Add(-time.Hour)
		}
		monday := r.createOf(v, "monday")
		_, err := r.Choose(t.Context(), "", "a")
		r.refused(err, "nothing shows which")
		r.must(r.prune(1))
		if evidence == "snapshot" {
			r.has(friday, putBack, monday)
		} else {
			r.has(friday, monday)
		}
		fresh := r.create(v)
		r.must(r.prune(1))
		r.has(fresh)
	}
}

// The cluster comes forward only as far as Monday, and its clock ran backwards. So it looks like one that never returned.
func TestAnOldSnapshotWithAWrongTimeIsNotTheLatestAfterTheClusterPartlyReturns(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	for _, name := range []string{"sunday", "monday"} {
		_, _ = v.write(0, 1).Take(t.Context(), name)
	}
	friday := r.create(v.write(0, 1))
	r.create(newVolume("a", 1))
	v.snapshots, v.history = v.snapshots[:2], v.history[:2]
	monday := r.createOf(v, "monday")
	_, err := r.Choose(t.Context(), "", "a")
	r.refused(err, "nothing shows which")
	r.must(r.prune(1))
	r.has(friday, monday)
}

func TestAVolumeThatGetsItsNameBackPassesNoLaterBackup(t *testing.T) {
	r, first, second := newRig(t), newVolume("a", 1), newVolume("a", 2)
	chooses := func(want *volume) {
		t.Helper()
		b, err := r.Choose(t.Context(), "", "a")
		r.must(err)
		r.restores(b, want.live)
	}
	r.create(first.write(0, 1))
	_, _ = first.Take(t.Context(), "january")
	r.create(second.write(0, 1))
	r.interrupt(first, Options{})
	chooses(second)
	r.createOf(first, "january")
	_, err := r.Choose(t.Context(), "", "a")
	r.refused(err, "nothing shows which")
	r.create(first)
	chooses(first)
}

func TestABackupIsNotRankedBelowOneThatItCouldNotRead(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(newVolume("a", 1))
	unread := r.create(v) // the cluster has gone back
	latest := r.failing("get", unread.ID).create(v.write(0, 1))
	r.must(r.prune(1))
	r.has(latest, unread)
}

func TestAnOldSnapshotPassesNoLaterBackupOfAStandIn(t *testing.T) {
	for _, standIn := range []cluster.VolumeID{1, 3} {
		for _, rotten := range []bool{false, true} {
			r, v, spare := newRig(t), newVolume("a", 2), newVolume("a", standIn)
			_, _ = v.write(0, 1).Take(t.Context(), "monday")
			spare.history = slices.Clone(v.history) // a cluster numbers all its snapshots in one series
			friday := r.create(spare.write(0, 1))
			r.createOf(v, "monday")
			if rotten {
				r.objects[r.recordKey(friday.ID, begunSuffix)] = []byte("rot")
			}
			_, err := r.Choose(t.Context(), "", "a")
			r.refused(err, "VOLUME@ID")
		}
	}
}
