package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"causeway/internal/cluster"
)

func TestRandomHistoriesRestoreExactly(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, v, random := newRig(t), newVolume("a", 1), rand.New(rand.NewPCG(seed, 1))
			for range 25 {
				for range random.IntN(6) {
					change := []func(int64, int64) *volume{v.write, v.write, v.writeZeros, v.trim}[random.IntN(4)]
					change(max(random.Int64N(4)*perSegment+random.Int64N(60)-30, 0), 1+random.Int64N(20))
				}
				faulty, _ := r.stoppingAt(1 + random.Int64N(120))
				switch all := r.all(); random.IntN(10) {
				case 0:
					v.size += (1 + random.Int64N(20)) * block
				case 1:
					v.snapshots = nil
				case 2:
					_ = faulty.prune(1 + random.IntN(3))
				case 3:
					_, _ = faulty.Delete(t.Context(), filter(all, func(b Backup) bool { return b.State == Damaged || random.IntN(3) == 0 }))
				default:
					if b, err := faulty.Create(t.Context(), v, Options{Full: random.IntN(8) == 0}); err == nil {
						r.restores(b, v.live)
					}
				}
				r.check(v)
			}
			r.restores(r.create(v), v.live)
			_, err := r.Delete(t.Context(), r.all())
			if err != nil || len(r.contents()) > 0 {
				t.Fatalf("deleting every backup left %v (%v)", r.keys(""), err)
			}
		})
	}
}

// Each command is held up before each of its calls in turn, while others run from start to end.
func TestCommandsThatOverlap(t *testing.T) {
	create := func(r rig, v *volume) {
		if b, err := r.Create(r.Context(), v, Options{}); err == nil && b.State != Whole {
			r.Errorf("a backup that is %s was reported as made", b.State)
		}
	}
	deleting := func(state State) func(rig, *volume) {
		return func(r rig, _ *volume) {
			_, _ = r.Delete(r.Context(), filter(r.all(), func(b Backup) bool { return b.State == state }))
		}
	}
	commands := map[string]func(rig, *volume){
		"create": create, "delete the whole": deleting(Whole), "delete the unfinished": deleting(Unfinished),
		"prune": func(r rig, _ *volume) { _ = r.prune(1) },
		"create twice and prune": func(r rig, v *volume) {
			create(r, v.write(30, 2))
			create(r, v.write(40, 2))
			_ = r.prune(1)
		},
	}
	for first, slow := range commands {
		for second, quick := range commands {
			t.Run(first+"/"+second, func(t *testing.T) {
				for n := int64(1); ; n++ {
					r, v := newRig(t), newVolume("a", 1)
					r.create(v.write(0, 8).write(perSegment, 4))
					r.create(v.write(2, 2))
					v.write(6, 4)
					held, reached := r.pausingAt(n, func() { quick(r, v) })
					slow(held, v)
					r.check(v)
					r.restores(r.create(v), v.live)
					if !reached() {
						return
					}
				}
			})
		}
	}
}

// The backup has chosen its base, and runs while a sweep that never saw it has yet to delete that base's objects.
func TestABackupSharesNothingThatASweepHasCondemned(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	base := r.create(v.write(0, 8))
	condemned, made, swept := make(chan struct{}, 2), make(chan struct{}), make(chan error)
	sweeper := r.with(func(call, key string) error {
		if call == "delete" && strings.Contains(key, "/data/") {
			condemned <- struct{}{}
			<-made
		}
		return nil
	})
	b := r.with(func(call, key string) error {
		if call == "put" && strings.HasSuffix(key, begunSuffix) {
			go func() {
				_, err := sweeper.Delete(t.Context(), []Backup{base})
				swept <- err
			}()
			<-condemned
		}
		return nil
	}).create(v)
	close(made)
	r.must(<-swept)
	r.restores(b, v.live)
}

func TestWhatAVolumeGainedDuringItsBasesSnapshotIsCopied(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1).write(0, 8)
	v.size = 5 * block
	r.create(v)
	v.size = 8 * block
	r.restores(r.create(v), v.live)
}

func TestABackupThatGoesOnReplacesWhatItHasLost(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.interrupt(v.write(0, 8), Options{})
	delete(r.objects, r.keys(packSuffix)[0])
	r.create(v)
	r.restores(r.all()[0], v.live)
}

func TestABadSectorInOneRecordLeavesTheOtherBackups(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	bad := r.recordKey(r.create(v.write(0, 8)).ID, manifestSuffix)
	r.create(v.write(2, 1))
	b, err := r.with(func(_, key string) error { return map[string]error{bad: syscall.EIO}[key] }).Choose(t.Context(), "", "a")
	r.must(err)
	r.restores(b, v.live)
}

func TestTwoBackupsAtOnceBothSucceed(t *testing.T) {
	for n := int64(1); ; n++ {
		r, v := newRig(t), newVolume("a", 1)
		r.create(v.write(0, 8))
		held, reached := r.pausingAt(n, func() { r.restores(r.create(v), v.live) })
		r.restores(held.create(v.write(4, 8)), v.live)
		if len(v.snapshots) != 1 {
			t.Fatalf("they left the snapshots %v", v.snapshots)
		}
		if !reached() {
			return
		}
	}
}

func TestAnIncrementalCostsWhatChanged(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	costs := func(read, added int64) {
		t.Helper()
		b := r.create(v)
		if got := v.blocksRead.Swap(0); got != read || b.Added != added*block || r.Done.Load() != r.Total.Load() {
			t.Fatalf("read %d blocks and added %d, want %d and %d; the progress is %d of %d",
				got, b.Added/block, read, added, r.Done.Load(), r.Total.Load())
		}
		r.restores(b, v.live)
	}
	v.write(0, 2*perPack).writeZeros(perSegment, 10)
	costs(2*perPack+10, 2*perPack)
	costs(0, 0)
	v.write(7, 1).write(perPack+9, 1).trim(100, 5)
	costs(2, 2)
	v.size *= 2
	v.write(5*perSegment, 3)
	costs(3, 3)
	v.trim(2, perPack-2) // the two blocks that are left must not keep their pack
	costs(2, 2)
	r.must(r.prune(1))
	if got := r.stored(packSuffix); got != (perPack+2+3+2)*block {
		t.Fatalf("the last backup alone keeps %d blocks", got/block)
	}
}

func TestAnInterruptedBackupGoesOnAndThenCatchesUp(t *testing.T) {
	for lastStep, readAgain := range map[string]int64{indexSuffix: 20, manifestSuffix: 0} {
		r, v := newRig(t), newVolume("a", 1).write(0, 20)
		_, err := r.with(func(call, key string) error {
			if call == "put" && strings.HasSuffix(key, lastStep) {
				return errStaged
			}
			return nil
		}).Create(t.Context(), v, Options{})
		r.refused(err, "run the command again")
		_, err = r.Choose(t.Context(), "", "a")
		r.refused(err, "no such backup is whole")

		var packs atomic.Int64
		v.blocksRead.Store(0)
		b := r.with(func(call, key string) error {
			if call == "put" && strings.HasSuffix(key, packSuffix) {
				packs.Add(1)
			}
			return nil
		}).create(v.write(50, 1))
		if packs.Load() != 1 || v.blocksRead.Load() != readAgain+1 {
			t.Fatalf("it stored %d packs and read %d blocks", packs.Load(), v.blocksRead.Load())
		}
		r.restores(b, v.live)
	}
}

func TestARestoreFetchesOnlyWhatItsTargetLacks(t *testing.T) {
	r, v, target := newRig(t), newVolume("a", 1), newImage()
	b := r.create(v.write(0, 4).write(perSegment, 4).write(2*perSegment, 4))
	r.must(r.Restore(t.Context(), b, target))
	delete(target.words, perSegment+1)
	target.words[2], target.words[99] = 7, 7
	delete(r.objects, r.keys(packSuffix)[2])
	r.must(r.Restore(t.Context(), b, target))
	if !maps.Equal(target.words, v.live.words) {
		t.Fatalf("got %v", target.words)
	}
}

func TestEveryDamagedObjectIsNamed(t *testing.T) {
	for kind, damage := range map[string]func([]byte) []byte{
		"lost":    func([]byte) []byte { return nil },
		"cut":     func(b []byte) []byte { return b[:len(b)-1] },
		"flipped": func(b []byte) []byte { return slices.Concat(b[:20], []byte{b[20] ^ 1}, b[21:]) },
	} {
		r, v := newRig(t), newVolume("a", 1)
		base := r.create(v.write(0, 8).write(perSegment, 1))
		b := r.create(v.write(2, 1))
		_, err := r.Delete(t.Context(), []Backup{base})
		r.must(err)
		for _, key := range r.contents() {
			intact := r.objects[key]
			r.objects[key] = damage(intact)
			checked, err := r.Verify(t.Context(), r.all())
			r.must(err)
			if got := checked[0]; got.State == Whole || !strings.Contains(fmt.Sprint(got.Faults), key) {
				t.Errorf("with %s %s, the backup is %s: %v", key, kind, got.State, got.Faults)
			}
			_, err = r.Choose(t.Context(), "", "a")
			if err == nil {
				err = r.Restore(t.Context(), b, newImage())
			}
			if err == nil || !strings.Contains(err.Error(), key) {
				t.Errorf("with %s %s, a restore gives %v", key, kind, err)
			}
			r.objects[key] = intact
		}
	}
}

func TestAnIncrementalInheritsNoMissingObject(t *testing.T) {
	for _, suffix := range []string{packSuffix, indexSuffix} {
		r, v := newRig(t), newVolume("a", 1)
		r.create(v.write(0, 8))
		delete(r.objects, r.keys(suffix)[0])
		r.restores(r.create(v), v.live)
	}
}

func TestNothingIsDeletedThatDamageMayLeaveNeeded(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	first := r.create(v.write(0, 8))
	second := r.create(v.write(20, 1))
	r.objects["masters/data/0/notes.txt"] = []byte("mine")
	intact := maps.Clone(r.objects)

	delete(r.objects, r.keys(packSuffix)[1])
	r.refused(r.prune(1), "nothing was deleted")
	for _, key := range []string{r.keys(manifestSuffix)[1], r.keys(indexSuffix)[1]} {
		maps.Copy(r.objects, intact)
		r.objects[key] = []byte("rot")
		_, _ = r.Delete(t.Context(), []Backup{first})
		r.objects[key] = intact[key]
		r.restores(second, v.live)
	}
	_, err := r.Delete(t.Context(), r.all())
	if left := r.contents(); err != nil || !slices.Equal(left, []string{"masters/data/0/notes.txt"}) {
		t.Fatalf("%v are left (%v)", left, err)
	}
}

func TestVolumesOfOneNameStayApart(t *testing.T) {
	r := newRig(t)
	old, remade, foreign := newVolume("a", 1), newVolume("a", 2), newVolume("b", 1)
	chooses := func(name, into string, want *volume) {
		t.Helper()
		b, err := r.Choose(t.Context(), name, into)
		r.must(err)
		r.restores(b, want.live)
	}
	for i, v := range []*volume{old, remade, foreign} {
		_, _ = v.write(int64(i), 4).Take(t.Context(), "monday") // all have the same ID and time
		_, err := r.Create(t.Context(), v, Options{Snapshot: "monday"})
		r.must(err)
		chooses("", v.origin.Cluster, v)
	}
	for name, into := range map[string]string{"": "a", "monday": "b"} {
		_, err := r.Choose(t.Context(), name, into)
		r.refused(err, "different volumes with one name")
	}
	r.must(r.prune(1))
	chooses(r.all()[0].ID, "c", old)
}

func TestOnlyAPlacesOwnSnapshotsAreDeleted(t *testing.T) {
	here, there, v := newRig(t), newRig(t), newVolume("a", 1)
	_, _ = v.write(0, 8).Take(t.Context(), "backup-monday")
	for round := range int64(3) {
		for _, r := range []rig{here, there} {
			if b := r.create(v.write(round, 1)); round > 0 && b.Base == "" {
				t.Fatal("one place's backup cost the other its base")
			}
		}
	}
	_, err := here.Create(t.Context(), v, Options{Snapshot: "backup-monday"})
	here.must(err)
	if latest, _ := here.Choose(t.Context(), "", "a"); latest.Snapshot.ID != 6 {
		t.Fatalf("the latest backup is of %v", latest.Snapshot)
	}
	here.create(v)
	here.check(v)
	_, err = here.with(func(call, _ string) error { return map[string]error{"put": errStaged}[call] }).Create(t.Context(), v, Options{})
	here.refused(err, "cannot store")
	if len(v.snapshots) != 3 || v.snapshots[0].Name != "backup-monday" {
		t.Fatalf("the volume has %v", v.snapshots)
	}
}

// The cluster is reverted, or restored from its rival disks. So its new snapshots have lower IDs than those in the place.
func TestBackupsOfAClusterThatWentBackAreTheLatest(t *testing.T) {
	r, lost, v := newRig(t), newVolume("a", 1), newVolume("a", 1)
	for i := range int64(5) {
		r.create(lost.write(i, 1))
	}
	for i := range int64(2) {
		v.write(10+i, 1).snapshots = nil
		_, _ = v.Take(t.Context(), "mine")
		r.create(v)
		r.must(r.prune(2))
		latest, err := r.Choose(t.Context(), "", "a")
		r.must(err)
		r.restores(latest, v.live)
	}
}

func TestABackupOfAnOldSnapshotHidesNoDamageToTheLatest(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	_, _ = v.write(0, 1).Take(t.Context(), "monday")
	latest := r.create(v.write(1, 1))
	_, err := r.Create(t.Context(), v, Options{Snapshot: "monday"})
	r.must(err)
	r.objects[r.recordKey(latest.ID, manifestSuffix)] = []byte("rot")
	_, err = r.Choose(t.Context(), "", "a")
	r.refused(err, "the latest backup is not whole")
}

func TestAnInterruptedPruneGoesOn(t *testing.T) {
	for n := int64(1); ; n++ {
		r, v := newRig(t), newVolume("a", 1)
		for range 3 {
			r.create(v.write(0, 8))
		}
		stopped, reached := r.stoppingAt(n)
		_ = stopped.prune(1)
		r.must(r.prune(1))
		if left := r.contents(); len(left) != 4 {
			t.Fatalf("after a stop at call %d, %v are left", n, left)
		}
		r.restores(r.all()[0], v.live)
		if !reached() {
			return
		}
	}
}

// unreadable is a volume some of whose snapshots have lost data.
type unreadable struct {
	*volume
	lost func(cluster.SnapshotID) bool
}

func (u unreadable) Open(ctx context.Context, s Snapshot) (Device, error) {
	if u.lost(s.ID) {
		return nil, ErrUnreadable
	}
	return u.volume.Open(ctx, s)
}

func TestAnUnreadableSnapshotHoldsUpNoLaterBackup(t *testing.T) {
	r, v := newRig(t), unreadable{newVolume("a", 1).write(0, 8), func(id cluster.SnapshotID) bool { return id == 2 }}
	r.create(v.volume)
	v.write(1, 1)
	_, err := r.Create(t.Context(), v, Options{})
	r.refused(err, "backup delete "+r.all()[1].Ref())
	v.write(2, 1)
	b, err := r.Create(t.Context(), v, Options{})
	r.must(err)
	r.restores(b, v.live)

	v.blocksRead.Store(0)
	r.create(v.volume) // the data is back
	r.restores(r.all()[1], v.history[1])
	if len(v.snapshots) != 1 || v.blocksRead.Load() != 1 {
		t.Fatalf("it read %d blocks, and left the snapshots %v", v.blocksRead.Load(), v.snapshots)
	}
}

func TestBackupsOfAnUnreadableVolumeDoNotPileUp(t *testing.T) {
	r, v := newRig(t), unreadable{newVolume("a", 1).write(0, 1), func(id cluster.SnapshotID) bool { return id <= 5 }}
	for range 5 {
		_, err := r.Create(t.Context(), v, Options{})
		r.refused(err, "unreadable")
		if len(v.snapshots) > 2 || len(r.all()) > 2 || v.snapshots[0].ID != 1 {
			t.Fatalf("there are %d backups, and the snapshots %v", len(r.all()), v.snapshots)
		}
	}
	for range 2 {
		b, err := r.Create(t.Context(), v, Options{})
		r.must(err)
		r.must(r.prune(1))
		r.has(b)
	}
	if len(v.snapshots) != 1 {
		t.Fatalf("the snapshots %v are left", v.snapshots)
	}
}
