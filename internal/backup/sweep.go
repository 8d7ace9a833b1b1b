package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/backup/place"
	"causeway/internal/base/words"
)

// ErrNotFreed means that backups were deleted, but that their objects stay, since a faulty one may need any.
var ErrNotFreed = errors.New("no space can be freed")

// notFreed offers to delete a backup only if it is known to be damaged.
func notFreed(b Backup, fault error) error {
	if b.State != Damaged {
		return fmt.Errorf("%w, since %w: %s", ErrNotFreed, fault, OnceReadable)
	}
	return fmt.Errorf("%w, since %w: run the command again once that is back, or run `causeway backup delete %s`", ErrNotFreed, fault, b.Ref())
}

// sweep is one command's search for the objects that rules 3 to 5 let it delete.
type sweep struct {
	*Archive
	listed catalog
	// guarded has every backup that the sweep has seen and has not deleted itself, by its ID. One that goes from the
	// listing stays here: another command may have deleted it, but the place may as well be away for a moment.
	guarded map[string]Backup
	// deleted has the backups that have no records, and whose deletion is proven.
	deleted map[string]bool
	// proposals has those of whole backups, by their names.
	proposals map[string]*record
}

func (a *Archive) newSweep(ctx context.Context) (*sweep, error) {
	s := &sweep{Archive: a, guarded: map[string]Backup{}, deleted: map[string]bool{}, proposals: map[string]*record{}}
	return s, s.look(ctx)
}

func (s *sweep) look(ctx context.Context) error {
	err := s.refresh(ctx, &s.listed)
	for _, b := range s.listed.backups {
		s.guarded[b.ID] = b
	}
	return err
}

// usage is what the records show of a segment's objects. A file with a foreign name is not among them.
type usage struct {
	makers map[string]bool
	// unused has the size of each that nothing readable leads to.
	unused map[string]int64
	// doubt is why a backup may need them all the same.
	doubt error
}

// errChanging is the doubt about something that another command has probably just removed. The next sweep will know.
var errChanging = errors.New("the place is changing")

func (s *sweep) eachSegment(ctx context.Context, f func(segment int64, u usage) error) error {
	directories, err := list(ctx, s.place, s.dataDir())
	if err != nil {
		return err
	}
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		segment, err := strconv.ParseInt(strings.TrimSuffix(directory, "/"), 10, 64)
		if err != nil {
			continue
		}
		objects, err := list(ctx, s.place, s.segmentDir(segment))
		if err != nil {
			return err
		}
		if err := s.look(ctx); err != nil { // rule 3
			return err
		}
		if err := f(segment, s.usage(ctx, segment, objects)); err != nil {
			return err
		}
	}
	return nil
}

// guardedIndexes returns those of a segment, and whether a backup that is still listed needs each. With a doubt there may be more.
func (s *sweep) guardedIndexes(ctx context.Context, segment int64) (indexes map[string]bool, doubt error) {
	indexes = map[string]bool{}
	doubt = s.readProposals(ctx)
	if errors.Is(doubt, fs.ErrNotExist) {
		doubt = errChanging
	}
	for _, p := range s.proposals {
		name := p.Indexes[segment]
		indexes[name] = indexes[name] || s.listed.has(p.ID)
	}
	for _, b := range s.guarded {
		switch {
		case !b.State.faulty():
		case s.isDeleted(ctx, b.ID): // a deletion is between its two records
			continue
		case s.listed.has(b.ID):
			doubt = notFreed(b, errors.New(words.And(b.Faults)))
		default:
			doubt = cmp.Or(doubt, errChanging)
		}
		name := b.record.Indexes[segment]
		indexes[name] = indexes[name] || s.listed.has(b.ID)
	}
	return indexes, doubt
}

func (s *sweep) usage(ctx context.Context, segment int64, objects map[string]int64) usage {
	indexes, doubt := s.guardedIndexes(ctx, segment)
	makers := map[string]bool{}
	maps.DeleteFunc(objects, func(name string, _ int64) bool {
		maker, _ := splitName(name)
		if maker == "" {
			return true
		}
		makers[maker] = true
		b, makerStays := s.guarded[maker]
		_, isGuardedIndex := indexes[name]
		leftOver := b.State == Whole && strings.HasSuffix(name, place.Partial)
		return isGuardedIndex || makerStays && !leftOver
	})
	for name, needed := range indexes {
		if len(objects) == 0 {
			break
		}
		x, err := s.readIndex(ctx, segment, name)
		if isDamage(err) && !needed {
			err = errChanging
		}
		doubt = cmp.Or(doubt, err)
		for _, p := range x {
			delete(objects, p.Name)
		}
	}
	return usage{makers, objects, doubt}
}

// free deletes a segment's unused objects, and returns their size.
func (s *sweep) free(ctx context.Context, segment int64, u usage) (freed int64, _ error) {
	switch {
	case errors.Is(u.doubt, errChanging):
		return 0, nil
	case isDamage(u.doubt) && !errors.Is(u.doubt, ErrNotFreed):
		s.Notef("%v, so nothing beside it is freed. Delete the backups that `causeway backup verify` names.", u.doubt)
		return 0, nil
	case u.doubt != nil:
		return 0, u.doubt
	}
	names := slices.Collect(maps.Keys(u.unused))
	for _, name := range names {
		freed += max(u.unused[name], 0)
		if strings.HasSuffix(name, place.Partial) {
			continue
		}
		maker, _ := splitName(name)
		deleted, err := s.provenDeleted(ctx, maker)
		if !deleted { // it has arrived since the scan
			return 0, cmp.Or(err, s.strayError([]string{maker}))
		}
	}
	return freed, each(ctx, len(names), questionsAtOnce, func(ctx context.Context, i int) error {
		s.Done.Add(u.unused[names[i]])
		if err := s.removeSpare(ctx, segment, names[i]); err != nil {
			return err
		}
		return s.remove(ctx, s.objectKey(segment, names[i]))
	})
}

// readProposals leaves out those of unfinished backups, whose begun records guard all that they can name.
func (s *sweep) readProposals(ctx context.Context) error {
	for name := range s.listed.names {
		parts := proposalName.FindStringSubmatch(name)
		if parts == nil || s.guarded[parts[1]].State != Whole || s.proposals[name] != nil {
			continue
		}
		key := s.recordsDir() + "/" + name
		data, err := s.place.Get(ctx, key, nil)
		if err == nil {
			s.proposals[name], err = decodeRecord(data)
		}
		if err != nil {
			owner, fault := s.guarded[parts[1]], s.bad(key, err)
			owner.addFaults([]error{fault})
			return notFreed(owner, fault)
		}
	}
	return nil
}

// tidy removes the proposals and the marks as finished of deleted backups, the findings of freed objects,
// and the records that killed runs left half written.
func (s *sweep) tidy(ctx context.Context) error {
	finished, err := list(ctx, s.place, s.finishedDir())
	if err != nil {
		return err
	}
	keys, err := s.spentFindings(ctx)
	if err != nil {
		return err
	}
	for id := range finished {
		if s.deleted[id] {
			keys = append(keys, s.finishedDir()+"/"+id)
		}
	}
	for name := range s.listed.names {
		proposal, partial := proposalName.FindStringSubmatch(name), partialName.FindStringSubmatch(name)
		if proposal != nil && s.deleted[proposal[1]] || partial != nil && s.isPast(partial[1]) {
			keys = append(keys, s.recordsDir()+"/"+name)
		}
	}
	return each(ctx, len(keys), questionsAtOnce, func(ctx context.Context, i int) error { return s.remove(ctx, keys[i]) })
}

// isPast reports whether a backup is deleted, or one that began no earlier is whole. A run that still writes its record then writes it again.
func (s *sweep) isPast(id string) bool {
	return s.deleted[id] || len(s.listed.backups) == 0 ||
		slices.ContainsFunc(s.listed.backups, func(b Backup) bool { return b.State == Whole && b.number() >= numberOf(id) })
}
