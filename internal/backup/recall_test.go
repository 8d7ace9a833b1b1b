package backup

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/backup/place"
)

const recallTakes = 12 * time.Hour

// glacier is a memory place with an archive class.
type glacier struct {
	memory
	*archived
}

type archived struct {
	mu sync.Mutex
	// readableAt has each archived object, and the zero time until it is recalled.
	readableAt map[string]time.Time
	questions  int
}

func newGlacier(t *testing.T) (rig, *archived) {
	plain := newRig(t)
	g := glacier{plain.place.(memory), &archived{readableAt: map[string]time.Time{}}}
	r := rigAt(t, g)
	r.objects = plain.objects
	return r, g.archived
}

func (a *archived) add(keys ...string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range keys {
		a.readableAt[key] = time.Time{}
	}
}

func (a *archived) readable(key string, recall bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	at, isArchived := a.readableAt[key]
	if recall {
		a.questions++
	}
	if recall && isArchived && at.IsZero() {
		a.readableAt[key] = time.Now().Add(recallTakes)
	}
	return !isArchived || !at.IsZero() && !time.Now().Before(at)
}

func (g glacier) Get(ctx context.Context, key string, into []byte) ([]byte, error) {
	data, err := g.memory.Get(ctx, key, into)
	if err == nil && !g.readable(key, false) {
		return nil, place.ErrArchived
	}
	return data, err
}

func (g glacier) PutInClass(ctx context.Context, key string, data []byte, _ string) error {
	g.add(key)
	return g.Put(ctx, key, data)
}

func (g glacier) Recall(_ context.Context, key string, _ place.Recall) (bool, error) {
	return g.readable(key, true), nil
}

func TestOnlyARestoreNeedsARecall(t *testing.T) {
	for name, c := range map[string]struct {
		options Options
		// byRule is the directory that the bucket archives by itself.
		byRule string
	}{"a storage class": {Options{StorageClass: "DEEP_ARCHIVE"}, "none"}, "a rule for data/": {byRule: "data"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, cold := newGlacier(t)
				v := newVolume("a", 1).write(0, 300).write(perSegment, 200)
				var last Backup
				for night := range int64(4) {
					last = r.createWith(v.write(night, 1), c.options)
					cold.add(r.under(c.byRule)...)
					r.must(r.prune(2))
					if night > 0 && last.Added != block {
						t.Fatalf("night %d sent %d bytes for one block", night, last.Added)
					}
				}
				checked, err := r.VerifyListing(t.Context(), r.all())
				if err != nil || len(filter(checked, func(b Backup) bool { return b.State == Whole })) != 2 || cold.questions > 0 {
					t.Fatalf("after %d recalls, the backups are %+v, %v", cold.questions, checked, err)
				}
				if spares, indexes := r.under("indexes"), r.keys(indexSuffix); 2*len(spares) != len(indexes) || len(spares) != 4 {
					t.Errorf("the indexes and their spares are %q", indexes)
				}
				r.refused(r.Restore(t.Context(), last, newImage()), "causeway backup recall")

				r.refused(r.Recall(t.Context(), RecallOptions{NoWait: true}, last), "under way for 5 packs")
				began := time.Now()
				r.must(r.Recall(t.Context(), RecallOptions{}, last))
				if late := time.Since(began) - recallTakes; late > lastRecallPause || cold.questions > 200 {
					t.Errorf("the wait ended %v late, after %d questions", late, cold.questions)
				}
				r.restores(last, v.live)
			})
		})
	}
}

func TestAWholeArchivedPlaceIsNotSentAgainAndCanBeRecalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, cold := newGlacier(t)
		v := newVolume("a", 1).write(0, 300)
		b := r.create(v)
		cold.add(r.contents()...)
		sent := r.stored(packSuffix)
		for _, stage := range []string{"records", "indexes"} {
			_, err := r.Create(t.Context(), v, Options{})
			if r.refused(err, "--full"); !errors.Is(err, place.ErrArchived) || r.stored(packSuffix) != sent {
				t.Fatalf("with the %s archived, it gave %v", stage, err)
			}
			r.must(r.RecallRecords(t.Context(), RecallOptions{}))
		}
		r.must(r.Recall(t.Context(), RecallOptions{}, b))
		r.restores(b, v.live)
		if next := r.create(v); next.Added != 0 {
			t.Errorf("after the recall, a backup sent %d bytes", next.Added)
		}
	})
}

func TestAnInterruptedFullBackupSendsNoArchivedPackAgain(t *testing.T) {
	r, _ := newGlacier(t)
	v, options := newVolume("a", 1).write(0, 300), Options{Full: true, StorageClass: "GLACIER"}
	g := r.place.(glacier)
	packs := 0
	g.hook = func(call, key string) error {
		if call == "put" && strings.HasSuffix(key, packSuffix) {
			packs++
		}
		if call == "put" && strings.HasSuffix(key, manifestSuffix) && options.Resumed == nil {
			return errStaged
		}
		return nil
	}
	_, err := rigAt(t, g).Create(t.Context(), v, options)
	r.refused(err, errStaged.Error())
	var resumed []Backup
	options.Resumed = func(b Backup) { resumed = append(resumed, b) }
	rigAt(t, g).createWith(v, options)
	if packs != 1 || len(resumed) != 1 || resumed[0].Added != 300*block {
		t.Errorf("it sent %d packs, and finished %+v", packs, resumed)
	}
}

func TestAListingShowsALostPack(t *testing.T) {
	r := newRig(t)
	r.create(newVolume("a", 1).write(0, 3))
	delete(r.objects, r.keys(packSuffix)[0])
	if checked, err := r.VerifyListing(t.Context(), r.all()); err != nil || checked[0].State != Damaged {
		t.Errorf("got %+v, %v", checked, err)
	}
}
