package backup

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func (r rig) createOf(v *volume, snapshot string) Backup {
	r.Helper()
	b, err := r.Create(r.Context(), v, Options{Snapshot: snapshot})
	r.must(err)
	return b
}

func (r rig) has(want ...Backup) {
	r.Helper()
	if got := r.all(); !slices.EqualFunc(got, want, func(x, y Backup) bool { return x.ID == y.ID }) {
		r.Fatalf("the place has %+v, want %+v", got, want)
	}
}

// The snapshot is taken after the cluster was reverted. It is copied at once, or when the IDs have caught up.
func TestBackupsWhoseOrderIsUnknownAreBothKept(t *testing.T) {
	for _, later := range []int{10, 0} {
		r, lost, v := newRig(t), newVolume("a", 1), newVolume("a", 1)
		var theirs Backup
		for i := range int64(5) {
			theirs = r.create(lost.write(i, 1))
		}
		for i := range 2 + later {
			_, _ = v.write(10, 1).Take(t.Context(), strconv.Itoa(i))
		}
		r.createOf(v, "0")
		ours := r.createOf(v, "1")
		_, err := r.Choose(t.Context(), "", "a")
		r.refused(err, ours.Ref()+" and "+theirs.Ref())
		r.must(r.prune(1))
		r.has(ours, theirs)

		fresh := r.create(v.write(11, 1))
		chosen, err := r.Choose(t.Context(), "", "a")
		r.must(err)
		r.restores(chosen, v.live)
		r.must(r.prune(1))
		r.has(fresh)
	}
}

func TestBackupsOfSnapshotsThatAreDeletedInTurnKeepTheirOrder(t *testing.T) {
	r, lost, v := newRig(t), newVolume("a", 1), newVolume("a", 1)
	for range 9 {
		r.create(lost)
	}
	r.create(v)
	r.must(r.prune(1))
	var last Backup
	for range 3 {
		v.write(0, 1).snapshots = nil
		_, _ = v.Take(t.Context(), "nightly")
		last = r.createOf(v, "nightly")
		chosen, err := r.Choose(t.Context(), "", "a")
		r.must(err)
		r.restores(chosen, v.live)
	}
	r.must(r.prune(1))
	r.has(last)
}

// Snapshots are taken, copied and deleted at random, and the cluster is reverted to random points of its past.
func TestTheBackupOfTheLatestSnapshotIsNeverPassedOver(t *testing.T) {
	for seed := range uint64(200) {
		r, v, random := newRig(t), newVolume("a", 1), rand.New(rand.NewPCG(seed, 2))
		r.Note = func(string) {}
		var putBack []func()
		takenAt, latest := map[string]int{}, 0
		for step := range 40 {
			snapshots, history := slices.Clone(v.snapshots), slices.Clone(v.history)
			putBack = append(putBack, func() { v.snapshots, v.history = snapshots, history })
			switch action := random.IntN(10); {
			case action == 0:
				to := random.IntN(len(putBack))
				putBack[to]()
				putBack = putBack[:to]
			case action == 1:
				takenAt[r.create(v).Snapshot.Name], latest = step, step
			case action < 6 || len(v.snapshots) == 0:
				s, _ := v.Take(t.Context(), strconv.Itoa(step))
				takenAt[s.Name] = step
			case action == 6:
				r.must(v.Drop(t.Context(), v.snapshots[random.IntN(len(v.snapshots))]))
			default:
				b := r.createOf(v, v.snapshots[random.IntN(len(v.snapshots))].Name)
				latest = max(latest, takenAt[b.Snapshot.Name])
				r.must(r.prune(1 + random.IntN(5)))
			}
			isLatest := func(b Backup) bool { return takenAt[b.Snapshot.Name] == latest }
			if all := r.all(); len(all) > 0 && !slices.ContainsFunc(all, isLatest) {
				t.Fatalf("seed %d, step %d: the latest was pruned", seed, step)
			}
			chosen, err := r.Choose(t.Context(), "", "a")
			if err == nil && !isLatest(chosen) {
				t.Fatalf("seed %d, step %d: a restore takes %v", seed, step, chosen.Snapshot)
			}
		}
	}
}
