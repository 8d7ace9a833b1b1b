package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/backup/place"
	"causeway/internal/base/words"
)

// Surplus returns the backups that are known to be older than so many whole ones, and the unfinished ones that a whole one
// has superseded. So a volume's backups never push out those of another with its name, or any that may be newer.
// It fails if one that may be the latest lacks an object, since an older one may then be all that can be restored.
func (a *Archive) Surplus(ctx context.Context, keep int) (surplus []Backup, _ error) {
	all, err := a.Named(ctx, "")
	if err != nil {
		return nil, err
	}
	var kept, latest []Backup
	for _, b := range slices.Backward(all) {
		newer := filter(kept, b.precedes)
		tooOld := b.State != Unfinished && len(newer) >= keep // a deletion that was interrupted leaves a damaged one
		superseded := b.State == Unfinished && slices.ContainsFunc(newer, func(o Backup) bool { return b.number() < o.number() })
		if tooOld || superseded {
			surplus = append(surplus, b)
		} else if b.State == Whole {
			if len(newer) == 0 {
				latest = append(latest, b)
			}
			kept = append(kept, b)
		}
	}
	for _, b := range latest {
		if !slices.ContainsFunc(surplus, func(old Backup) bool { return old.Origin == b.Origin }) {
			continue
		}
		if err := a.checkPresent(ctx, b); err != nil {
			return nil, fmt.Errorf("nothing was deleted, since %s may not be whole: %w: make a new backup first", b.Ref(), err)
		}
	}
	slices.Reverse(surplus)
	return surplus, nil
}

// checkPresent fails unless every object of a backup is there, at its size. It reads no pack.
func (a *Archive) checkPresent(ctx context.Context, b Backup) error {
	used := slices.Sorted(maps.Keys(b.record.Indexes))
	return each(ctx, len(used), questionsAtOnce, func(ctx context.Context, i int) error {
		x, err := a.readIndex(ctx, used[i], b.record.Indexes[used[i]])
		if err != nil {
			return err
		}
		present, err := list(ctx, a.place, a.segmentDir(used[i]))
		if err != nil {
			return err
		}
		for _, p := range x {
			if present[p.Name] != p.Size {
				return fmt.Errorf("%s is missing, or has another size", a.place.Name(a.objectKey(used[i], p.Name)))
			}
		}
		return nil
	})
}

// Delete removes some backups, and then every object that no other needs, even those that earlier deletions left.
// It returns how many bytes that freed.
func (a *Archive) Delete(ctx context.Context, doomed []Backup) (freed int64, _ error) {
	for _, b := range doomed {
		for _, suffix := range []string{begunSuffix, manifestSuffix} { // rule 1
			if err := a.remove(ctx, a.recordKey(b.ID, suffix)); err != nil {
				return 0, err
			}
		}
	}
	folders, err := list(ctx, a.place, a.dataDir())
	if err != nil {
		return 0, err
	}
	var known catalog
	for folder := range folders {
		segment, err := strconv.ParseInt(strings.TrimSuffix(folder, "/"), 10, 64)
		if err != nil {
			continue
		}
		unused, err := a.unused(ctx, segment, &known)
		if isDamage(err) {
			a.Notef("%v, so nothing beside it is freed. Delete the backups that `causeway backup verify` names.", err)
			continue
		} else if err != nil {
			return freed, err
		}
		names := slices.Collect(maps.Keys(unused))
		err = each(ctx, len(names), questionsAtOnce, func(ctx context.Context, i int) error {
			a.Done.Add(unused[names[i]])
			return a.remove(ctx, a.objectKey(segment, names[i]))
		})
		if err != nil {
			return freed, err
		}
		for _, size := range unused {
			freed += size
		}
	}
	return freed, nil
}

// ErrNotFreed means that backups were deleted, but that their objects stay, since a damaged one may need any.
var ErrNotFreed = errors.New("no room can be freed")

// unused returns the objects of a segment that rule 3 lets a sweep delete. A file with a foreign name is never among them.
func (a *Archive) unused(ctx context.Context, segment int64, known *catalog) (map[string]int64, error) {
	objects, err := list(ctx, a.place, a.segmentDir(segment))
	if err != nil {
		return nil, err
	}
	if err := a.refresh(ctx, known); err != nil {
		return nil, err
	}
	states, indexes := map[string]State{}, map[string]bool{}
	for _, b := range known.backups {
		if b.State == Damaged {
			return nil, fmt.Errorf("%w, since %s: put that back, or run `causeway backup delete %s`",
				ErrNotFreed, words.And(b.Faults), b.Ref())
		}
		states[b.ID], indexes[b.record.Indexes[segment]] = b.State, true
	}
	maps.DeleteFunc(objects, func(name string, _ int64) bool {
		maker, _ := splitName(name)
		leftOver := states[maker] == Whole && strings.HasSuffix(name, place.Partial)
		return maker == "" || indexes[name] || states[maker] != "" && !leftOver
	})
	for name := range indexes {
		if len(objects) == 0 {
			break
		}
		x, err := a.readIndex(ctx, segment, name)
		if err != nil {
			return nil, err
		}
		for _, p := range x {
			delete(objects, p.Name)
		}
	}
	return objects, nil
}
