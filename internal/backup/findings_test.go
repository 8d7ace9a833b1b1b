package backup

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/backup/place"
	"causeway/internal/cluster"
)

// packsOf returns the keys of the packs that a backup stored itself.
func (r rig) packsOf(b Backup) []string {
	return slices.DeleteFunc(r.keys(packSuffix), func(key string) bool { return !strings.Contains(key, b.ID) })
}

func (r rig) verified() []Backup {
	r.Helper()
	checked, err := r.Verify(r.Context(), r.all())
	r.must(err)
	return checked
}

func (r rig) listsAs(want ...State) {
	r.Helper()
	listed, err := r.WithFindings(r.Context(), r.all())
	r.must(err)
	if !slices.EqualFunc(listed, want, func(b Backup, s State) bool { return b.State == s }) {
		r.Fatalf("the backups are %+v, want %v", listed, want)
	}
}

func (r rig) canRestoreAny() bool {
	return slices.ContainsFunc(r.all(), func(b Backup) bool { return b.State == Whole && r.Restore(r.Context(), b, newImage()) == nil })
}

func TestTheBackupAfterAVerificationReplacesOnlyTheBadPack(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8).write(perSegment, 100))
	rotten := r.packsOf(r.create(v.write(0, 8)))[0]
	r.objects[rotten][0] ^= 1
	r.verified()
	r.listsAs(Whole, Damaged)
	_, err := r.Choose(t.Context(), "", "a")
	r.refused(err, "name it as VOLUME@ID")
	_, err = r.Choose(t.Context(), r.all()[1].ID, "a")
	r.must(err)

	b := r.create(v)
	if r.restores(b, v.live); b.Added != 8*block {
		t.Errorf("it added %d blocks", b.Added/block)
	}
	r.must(r.prune(2))
	r.listsAs(Whole, Damaged, Whole)
	if s, err := r.Survey(t.Context(), v.origin); err != nil || s.Damaged != 1 {
		t.Errorf("the survey is %+v, %v", s, err)
	}
	r.create(v)
	r.must(r.prune(2))
	r.listsAs(Whole, Whole)
	if left := r.under("findings"); len(left) > 0 || r.objects[rotten] != nil {
		t.Errorf("the pack or its findings are left: %v", left)
	}
}

func TestABackupThatRanBesideTheVerificationIsDamagedToo(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	first := r.create(v.write(0, 8))
	r.objects[r.packsOf(first)[0]][0] ^= 1
	r.create(v)
	_, err := r.Verify(t.Context(), []Backup{first})
	r.must(err)
	r.listsAs(Damaged, Damaged)
}

func TestASoundCopyTakesBackAFinding(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	key := r.packsOf(r.create(v.write(0, 8)))[0]
	r.objects[key][0] ^= 1
	r.verified()
	r.objects[key][0] ^= 1
	if checked, err := r.VerifyListing(t.Context(), r.all()); err != nil || checked[0].State != Damaged {
		t.Errorf("a listing has cleared it: %+v, %v", checked, err)
	}
	if checked := r.verified(); checked[0].State != Whole || len(r.under("findings")) > 0 {
		t.Errorf("got %+v, and the findings %v", checked, r.under("findings"))
	}
}

func TestAPackThatIsNeverServedIsReplaced(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8))
	b := r.create(v.write(0, 8))
	busy := r.refusing(r.packsOf(b)[0])
	if _, hasHoles := errors.AsType[*Incomplete](busy.Restore(t.Context(), b, newImage())); hasHoles {
		t.Error("one refusal has made a hole")
	}
	busy.verified()
	if _, hasHoles := errors.AsType[*Incomplete](busy.Restore(t.Context(), b, newImage())); !hasHoles {
		t.Error("a restore cannot get past the pack")
	}
	busy.restores(busy.create(v), v.live)
	busy.must(busy.prune(2))
	busy.listsAs(Whole, Unreadable, Whole)
	busy.create(v)
	busy.must(busy.prune(2))
	busy.listsAs(Whole, Whole)
}

func TestAPassingOutageLeavesNoFindingAfterTheNextCommand(t *testing.T) {
	for name, next := range map[string]func(rig, *volume){
		"prune": func(r rig, _ *volume) { r.must(r.prune(2)) },
		"create": func(r rig, v *volume) {
			if b := r.create(v); b.Added > 0 {
				r.Errorf("it stored %d bytes again", b.Added)
			}
		},
	} {
		r, v := newRig(t), newVolume("a", 1)
		for range 3 {
			r.create(v.write(0, 8))
		}
		r.refused(r.refusing(packSuffix).prune(2), "could not be checked")
		r.refusing(packSuffix).verified()
		if next(r, v); len(r.under("findings")) > 0 {
			t.Errorf("%s has left %v", name, r.under("findings"))
		}
	}
}

func TestAPassingOutageLeavesNoFindingAgainstAnArchivedPack(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	for range 3 {
		r.create(v.write(0, 8))
	}
	r.refused(r.refusing(packSuffix).prune(2), "could not be checked")
	cold := r.with(func(call, key string) error {
		return map[bool]error{true: place.ErrArchived}[call == "get" && strings.HasSuffix(key, packSuffix)]
	})
	cold.must(cold.prune(2))
	cold.listsAs(Whole, Whole)
}

func TestAVerificationCountsNoPackThatWasNotServed(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8))
	away := r.refusing(packSuffix)
	before := away.Done.Load()
	if away.verified(); away.Done.Load() != before {
		t.Errorf("it claims to have read %d bytes", away.Done.Load()-before)
	}
}

func TestAPlaceThatCannotBeWrittenCanBeVerified(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8))
	r.objects[r.packsOf(r.create(v.write(0, 8)))[0]][0] ^= 1
	checked := r.with(func(call, _ string) error { return map[string]error{"put": errStaged, "delete": errStaged}[call] }).verified()
	if checked[0].State != Whole || checked[1].State != Damaged {
		t.Errorf("got %+v", checked)
	}
}

// Objects rot or vanish at random, and a verification is rare.
func TestNoPruneDeletesTheLastBackupThatRestores(t *testing.T) {
	for seed := range uint64(100) {
		r, v, random := newRig(t), newVolume("a", 1), rand.New(rand.NewPCG(seed, 2))
		r.Note = func(string) {}
		for night := range 12 {
			v.write(random.Int64N(2)*perSegment+4*random.Int64N(2), 4)
			r.createWith(v, Options{Full: random.IntN(10) == 0})
			if objects := r.under("data"); random.IntN(3) == 0 {
				if key := objects[random.IntN(len(objects))]; random.IntN(4) == 0 {
					delete(r.objects, key)
				} else {
					r.objects[key][0]++
				}
			}
			if random.IntN(6) == 0 {
				r.verified()
			}
			could := r.canRestoreAny()
			_ = r.prune(1 + random.IntN(3))
			if could && !r.canRestoreAny() {
				t.Fatalf("seed %d: the prune of night %d has left no backup that restores", seed, night)
			}
		}
		r.verified()
		r.restores(r.create(v), v.live)
		r.must(r.prune(1))
		r.listsAs(Whole)
		if left := r.under("findings"); len(left) > 0 {
			t.Fatalf("seed %d: %v are left", seed, left)
		}
	}
}

func TestAPruneReadsOneIncremental(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	r.create(v.write(0, 8).write(perSegment, 8).write(2*perSegment, 8))
	for night := range int64(5) {
		r.create(v.write(100+night, 1))
		var packs atomic.Int64
		r.must(r.with(func(call, key string) error {
			if call == "get" && strings.HasSuffix(key, packSuffix) {
				packs.Add(1)
			}
			return nil
		}).prune(2))
		if packs.Load() != min(night, 1) {
			t.Fatalf("night %d read %d packs", night, packs.Load())
		}
	}
}

func TestARestoreGetsAllButTheBadObjectsAndNamesTheHoles(t *testing.T) {
	r, v, got := newRig(t), newVolume("a", 1), newImage()
	b := r.create(v.write(5, 3*perPack).write(perSegment, 4).write(2*perSegment, 4))
	middle := fmt.Sprint("-", (5+perPack)*block, "-")
	rotten := r.keys(packSuffix)[slices.IndexFunc(r.keys(packSuffix), func(key string) bool { return strings.Contains(key, middle) })]
	r.objects[rotten][0] ^= 1
	delete(r.objects, r.keys(indexSuffix)[1])

	left, hasHoles := errors.AsType[*Incomplete](r.Restore(t.Context(), b, got))
	holes := Ranges{{(5 + perPack) * block, packSize}, {segmentSize, segmentSize}}
	if !hasHoles || !slices.Equal(left.Ranges(), holes) || !strings.Contains(left.Holes[0].Fault, rotten) {
		t.Fatalf("got %+v", left)
	}
	if !maps.Equal(got.words, v.trim(5+perPack, perPack).trim(perSegment, 4).live.words) {
		t.Errorf("it has restored %d blocks, and not %d", len(got.words), len(v.live.words))
	}

	clear(r.objects) // the disk is unmounted
	if _, hasHoles := errors.AsType[*Incomplete](r.Restore(t.Context(), b, newImage())); hasHoles {
		t.Error("an absent place passes for a backup with holes")
	}
}

func TestADailyTimerVerifiesOnceInEachPeriod(t *testing.T) {
	const day = 24 * time.Hour
	r, start := newRig(t), time.Unix(1.8e9, 0)
	r.must(r.NoteVerified(t.Context(), start.Add(1000*day))) // by a clock that was wrong
	var days []int
	for today := range 365 {
		now := start.Add(time.Duration(today) * day)
		due, err := r.NextVerification(t.Context(), 30*day, now)
		if r.must(err); !now.Before(due) {
			days = append(days, today)
			r.must(r.NoteVerified(t.Context(), now))
		}
	}
	if len(days) < 13 || len(days) > 14 || days[0] != 0 || days[1] > 30 || len(r.under("verified")) != 1 {
		t.Errorf("it verified on the days %v, and left %v", days, r.under("verified"))
	}
}

func TestAnEmptyNamesakeIsNotRestoredUnasked(t *testing.T) {
	r := newRig(t)
	r.create(newVolume("a", 1).write(0, 100))
	r.create(newVolume("b", 1).write(0, 1))
	_, err := r.Choose(t.Context(), "", "b")
	r.refused(err, "name it as VOLUME@ID")
}

func TestAnUnreadableSnapshotIsNotTakenForAnotherRunsWork(t *testing.T) {
	r, v := newRig(t), unreadable{newVolume("a", 1).write(0, 8), func(id cluster.SnapshotID) bool { return id == 1 }}
	for night := range 3 {
		_, err := r.Create(t.Context(), v, Options{Resumed: func(b Backup) { t.Errorf("night %d claims to have finished %s", night, b.Ref()) }})
		if (err != nil) != (night == 0) {
			t.Fatalf("night %d gives %v", night, err)
		}
	}
}
