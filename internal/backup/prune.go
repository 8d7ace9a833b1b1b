package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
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
		newer := filter(kept, func(o Backup) bool { return b.precedes(o) && !disputed(b, o, kept) })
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
	s, err := a.newSweep(ctx)
	if err != nil {
		return 0, err
	}
	for _, b := range doomed {
		if b.State == Unfinished && s.guarded[b.ID].State == Whole {
			return 0, fmt.Errorf("nothing was deleted, since %s has been finished meanwhile: run the command again", b.Ref())
		}
	}
	for _, b := range doomed {
		for _, suffix := range []string{begunSuffix, manifestSuffix} { // rule 1
			if err := a.remove(ctx, a.recordKey(b.ID, suffix)); err != nil {
				return 0, err
			}
		}
		delete(s.guarded, b.ID)
	}
	if err := s.look(ctx); err != nil {
		return 0, err
	}
	err = s.run(ctx, func(segment int64, unused map[string]int64) error {
		names := slices.Collect(maps.Keys(unused))
		err := each(ctx, len(names), questionsAtOnce, func(ctx context.Context, i int) error {
			a.Done.Add(unused[names[i]])
			return a.remove(ctx, a.objectKey(segment, names[i]))
		})
		if err != nil {
			return err
		}
		for _, size := range unused {
			freed += size
		}
		return nil
	})
	if err != nil {
		return freed, err
	}
	for _, b := range s.guarded {
		if !s.listed.has(b.ID) {
			a.Notef("Backup %s has gone meanwhile. The next `causeway backup prune` frees any data that it has left.", b.Ref())
		}
	}
	for _, b := range doomed {
		if s.listed.has(b.ID) {
			return freed, fmt.Errorf("%s still has a record of %s: run the command again", a.place.Name(a.recordsDir()), b.Ref())
		}
	}
	return freed, s.removeProposals(ctx)
}

// HasLeftovers reports whether an interrupted deletion has left objects, which a Delete of no backups would free.
func (a *Archive) HasLeftovers(ctx context.Context) (bool, error) {
	s, err := a.newSweep(ctx)
	if err != nil {
		return false, err
	}
	err = s.run(ctx, func(int64, map[string]int64) error { return fs.SkipAll })
	if errors.Is(err, fs.SkipAll) {
		return true, nil
	}
	return false, err
}
