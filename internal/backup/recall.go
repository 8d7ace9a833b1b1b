package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"causeway/internal/backup/place"
	"causeway/internal/base/wait"
	"causeway/internal/base/words"
)

// An object in an archive class is listed, but cannot be read until it has been recalled, which takes hours. Only a restore and a
// full verification read packs. Every other command reads just records and indexes, so `create` stores only packs in such a class.
//
// A bucket's own rule can only go by prefix, and indexes lie among the packs. So a bucket has a spare of each index, outside data/.
// The spare is stored after its index and deleted before it, and is read only while the index is archived.

func (a *Archive) spareKey(segment int64, index string) string {
	return fmt.Sprint(a.volume, "/indexes/", segment, "-", index)
}

func (a *Archive) isTiered() bool {
	_, tiered := a.place.(place.Tiered)
	return tiered
}

// putSpare follows the storing of an index.
func (a *Archive) putSpare(ctx context.Context, segment int64, name string, index []byte) error {
	if !a.isTiered() {
		return nil
	}
	return a.put(ctx, a.spareKey(segment, name), index)
}

// removeSpare comes before the removal of any object.
func (a *Archive) removeSpare(ctx context.Context, segment int64, name string) error {
	if !a.isTiered() || !strings.HasSuffix(name, indexSuffix) {
		return nil
	}
	return a.remove(ctx, a.spareKey(segment, name))
}

// readIndexObject gives the index's own error if it is archived and has no sound spare.
func (a *Archive) readIndexObject(ctx context.Context, segment int64, name string) ([]byte, error) {
	data, err := a.readObject(ctx, segment, name, nil)
	if !errors.Is(err, place.ErrArchived) {
		return data, err
	}
	spare, spareErr := a.place.Get(ctx, a.spareKey(segment, name), nil)
	switch {
	case spareErr == nil && matches(name, spare):
		return spare, nil
	case spareErr != nil && !errors.Is(spareErr, fs.ErrNotExist):
		return nil, a.bad(a.spareKey(segment, name), spareErr)
	}
	return nil, err
}

// putPack stores a pack, in a storage class if one is given.
func (a *Archive) putPack(ctx context.Context, key string, data []byte, class string) error {
	if class == "" {
		return a.put(ctx, key, data)
	}
	return a.stored(key, a.place.(place.Tiered).PutInClass(ctx, key, data, class))
}

// checkTiers refuses a storage class for a place that has none, and a full backup that only an archived record calls for.
func (c *creation) checkTiers(o Options) error {
	if o.StorageClass != "" && !c.isTiered() {
		return errors.New("a directory has no storage classes: leave out --storage-class")
	}
	archived := filter(c.backups, func(b Backup) bool { return errors.Is(b.doubt, place.ErrArchived) })
	if len(archived) > 0 && len(c.usable(Whole)) == 0 && !o.Full {
		return errArchivedBase(archived[len(archived)-1].doubt)
	}
	return nil
}

func errArchivedBase(cause error) error {
	return fmt.Errorf("%w, or send all the data again with --full. Have the bucket archive only what is under data/", cause)
}

// RecallOptions say how objects are recalled.
type RecallOptions struct {
	place.Recall
	// NoWait returns ErrRecalling in place of waiting for any object.
	NoWait bool
}

// ErrRecalling means that a recall has been asked for, and is not over.
var ErrRecalling = errors.New("the recall is under way")

// RecallRecords makes every backup's records readable, so that one can be chosen.
func (a *Archive) RecallRecords(ctx context.Context, o RecallOptions) error {
	all, err := a.List(ctx)
	if err != nil || !slices.ContainsFunc(all, func(b Backup) bool { return errors.Is(b.doubt, place.ErrArchived) }) {
		return err
	}
	names, err := list(ctx, a.place, a.recordsDir())
	if err != nil {
		return err
	}
	var keys []string
	for name := range names {
		keys = append(keys, a.recordsDir()+"/"+name)
	}
	return a.recall(ctx, keys, "record", o)
}

// Recall makes every object of some backups readable. It asks for none that stays so for long enough.
func (a *Archive) Recall(ctx context.Context, o RecallOptions, backups ...Backup) error {
	packs, archived, err := a.listPacks(ctx, backups)
	if err == nil && len(archived) > 0 {
		if err = a.recall(ctx, archived, "index file", o); err == nil {
			packs, archived, err = a.listPacks(ctx, backups)
		}
	}
	if err == nil && len(archived) > 0 {
		err = a.bad(archived[0], place.ErrArchived)
	}
	if err != nil {
		return err
	}
	return a.recall(ctx, packs, "pack", o)
}

// listPacks returns the keys of some backups' packs, and those of the indexes that are archived.
// It passes over a damaged index, which a restore or a verification then names.
func (a *Archive) listPacks(ctx context.Context, backups []Backup) (packs, archived []string, _ error) {
	var mu sync.Mutex
	distinct := map[string]bool{}
	for _, b := range backups {
		used := slices.Sorted(maps.Keys(b.record.Indexes))
		err := each(ctx, len(used), questionsAtOnce, func(ctx context.Context, i int) error {
			segment, name := used[i], b.record.Indexes[used[i]]
			x, err := a.readIndex(ctx, segment, name)
			mu.Lock()
			defer mu.Unlock()
			for _, p := range x {
				distinct[a.objectKey(segment, p.Name)] = true
			}
			if errors.Is(err, place.ErrArchived) {
				archived = append(archived, a.objectKey(segment, name))
			} else if !isDamage(err) {
				return err
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return slices.Sorted(maps.Keys(distinct)), archived, nil
}

// The pause between two looks at a recall doubles from the first to the last.
const firstRecallPause, lastRecallPause = time.Second, 5 * time.Minute

// recall asks for each object, and then waits for one after another. So a long wait costs one question for each pause.
func (a *Archive) recall(ctx context.Context, keys []string, noun string, o RecallOptions) error {
	tiered, ok := a.place.(place.Tiered)
	if !ok {
		return nil
	}
	for pause := firstRecallPause; len(keys) > 0; {
		ready := make([]bool, len(keys))
		err := each(ctx, len(keys), questionsAtOnce, func(ctx context.Context, i int) (err error) {
			ready[i], err = tiered.Recall(ctx, keys[i], o.Recall)
			if errors.Is(err, fs.ErrNotExist) { // which must not keep the rest from a restore
				a.Notef("%v.", a.bad(keys[i], err))
				ready[i], err = true, nil
			}
			return a.bad(keys[i], err)
		})
		var waiting []string
		for i, key := range keys {
			if !ready[i] {
				waiting = append(waiting, key)
			}
		}
		if keys = waiting; err != nil || len(keys) == 0 {
			return err
		}
		if o.NoWait {
			return fmt.Errorf("%w for %s", ErrRecalling, words.Count(len(keys), noun))
		}
		a.Notef("Waiting for the recall of %s, which can take hours. It goes on if this command ends.", words.Count(len(keys), noun))
		for last := keys[len(keys)-1]; ; pause = min(2*pause, lastRecallPause) {
			if !wait.Sleep(ctx, pause) {
				return context.Cause(ctx)
			}
			if done, err := tiered.Recall(ctx, last, o.Recall); err != nil {
				return a.bad(last, err)
			} else if done {
				break
			}
		}
	}
	return nil
}
