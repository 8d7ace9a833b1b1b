package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Retention says which backups a prune keeps.
type Retention struct {
	// Keep counts whole backups, for each volume that has had the name.
	Keep int
	// ListingOnly reads no pack. That saves reading about one incremental for each prune, which a bucket may charge for.
	// It is off because a pack that has rotted since the last verification could then cost the last backup that restores
	// (journal/design/rot-and-pruning.md). Turn it on if the bucket checks its objects itself.
	ListingOnly bool
}

// Surplus returns the backups that are known to be older than so many whole ones, and the unfinished ones that a whole one
// has superseded. So a volume's backups never push out those of another with its name, or any that may be newer.
// A backup with a finding against it does not count as whole.
//
// It fails if one that may be the latest lacks an object, or if checkHeirs does. An older one may then be all that can be restored.
func (a *Archive) Surplus(ctx context.Context, r Retention) (surplus []Backup, _ error) {
	listed, err := a.Named(ctx, "")
	if err == nil {
		err = a.retryUnserved(ctx)
	}
	if err != nil {
		return nil, err
	}
	all, err := a.WithFindings(ctx, listed)
	if err != nil {
		return nil, err
	}
	var kept, latest []Backup
	for i, b := range slices.Backward(all) {
		if listed[i].State == Unreadable { // without its records, its age is unknown
			a.Notef("Backup %s stays, since %v.", b.Ref(), b.doubt)
			continue
		}
		newer := filter(kept, func(o Backup) bool { return b.precedes(o) && !disputed(b, o, kept) })
		tooOld := b.State != Unfinished && len(newer) >= r.Keep // a deletion that was interrupted leaves a damaged one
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
			return nil, notPruned(b, err)
		}
	}
	if !r.ListingOnly {
		if err := a.checkHeirs(ctx, kept, surplus); err != nil {
			return nil, err
		}
	}
	slices.Reverse(surplus)
	return surplus, nil
}

func notPruned(b Backup, fault error) error {
	if isDamage(fault) {
		return fmt.Errorf("nothing was deleted, since %s may not be whole: %w: make a new backup first", b.Ref(), fault)
	}
	return fmt.Errorf("nothing was deleted, since %s could not be checked: %w: %s", b.Ref(), fault, OnceReadable)
}

var errNotPresent = errors.New("is missing, or has another size")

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
			if err := a.checkListed(used[i], p, present); err != nil {
				return err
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
	found, err := s.scan(ctx)
	if err != nil {
		return 0, err
	}
	var ids []string
	for _, b := range doomed {
		ids = append(ids, b.ID)
	}
	if len(doomed) > 0 { // or else an interruption would make strays of those whose data only the doomed need
		ids = append(ids, found.cleared...)
	}
	if s.markDeleted(ctx, ids) != nil { // a full place has room for the marks only afterwards
		defer func() {
			if err := s.markDeleted(ctx, ids); err != nil {
				a.Notef("The deletion has left no mark: %v.", err)
			}
		}()
	}
	for _, b := range doomed {
		for _, suffix := range []string{begunSuffix, manifestSuffix} { // rule 1
			if err := a.remove(ctx, a.recordKey(b.ID, suffix)); err != nil {
				return 0, err
			}
		}
		delete(s.guarded, b.ID)
		maps.DeleteFunc(s.proposals, func(_ string, p *record) bool { return p.ID == b.ID })
	}
	for _, id := range ids {
		s.deleted[id] = true
	}
	if strays := slices.DeleteFunc(found.strays, func(id string) bool { return s.deleted[id] }); len(strays) > 0 {
		return 0, s.strayError(strays)
	}
	if err := s.look(ctx); err != nil {
		return 0, err
	}
	err = s.eachSegment(ctx, func(segment int64, u usage) error {
		size, err := s.free(ctx, segment, u)
		freed += size
		return err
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
	return freed, s.tidy(ctx)
}

// Doomed returns the backups that a deletion by name means. That may be one with no records: a stray, given its exact ID,
// or else one whose marked deletion has left data. No mark has a snapshot's name, so any name goes on with that.
func (a *Archive) Doomed(ctx context.Context, name string) ([]Backup, error) {
	named, refusal := a.Named(ctx, name)
	if !errors.Is(refusal, errNoBackup) || name == "" {
		return named, refusal
	}
	s, err := a.newSweep(ctx)
	if err != nil {
		return nil, err
	}
	found, err := s.scan(ctx)
	if err != nil {
		return nil, err
	}
	id := name
	if len(found.strays) == 0 && len(found.leftovers) > 0 {
		id = slices.Max(slices.Collect(maps.Keys(found.leftovers)))
		a.Notef("There is no such backup, but the deletion of %s@%s has left data.", a.volume, id)
	} else if !slices.Contains(found.strays, name) {
		return nil, refusal
	}
	return []Backup{{Description: Description{ID: id, Volume: a.volume}, State: Damaged}}, nil
}
