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

// ErrNotFreed means that backups were deleted, but that their objects stay, since a damaged one may need any.
var ErrNotFreed = errors.New("no room can be freed")

func notFreed(b Backup, fault error) error {
	return fmt.Errorf("%w, since %w: run the command again once that is back, or run `causeway backup delete %s`", ErrNotFreed, fault, b.Ref())
}

// sweep is one command's search for the objects that rules 3 and 4 let it delete.
type sweep struct {
	*Archive
	listed catalog
	// guarded has every backup that the sweep has seen and has not deleted itself, by its ID. One that goes from the
	// listing stays here: another command may have deleted it, but the place may as well be away for a moment.
	guarded map[string]Backup
	// gone has the makers whose records were asked for by name, and not found.
	gone map[string]bool
	// proposals has those of whole backups, by their names.
	proposals map[string]*record
}

func (a *Archive) newSweep(ctx context.Context) (*sweep, error) {
	s := &sweep{Archive: a, guarded: map[string]Backup{}, gone: map[string]bool{}, proposals: map[string]*record{}}
	return s, s.look(ctx)
}

func (s *sweep) look(ctx context.Context) error {
	err := s.refresh(ctx, &s.listed)
	for _, b := range s.listed.backups {
		s.guarded[b.ID] = b
	}
	return err
}

// run calls found with the unused objects of each segment that has any, and their sizes.
func (s *sweep) run(ctx context.Context, found func(segment int64, unused map[string]int64) error) error {
	folders, err := list(ctx, s.place, s.dataDir())
	if err != nil {
		return err
	}
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		segment, err := strconv.ParseInt(strings.TrimSuffix(folder, "/"), 10, 64)
		if err != nil {
			continue
		}
		unused, err := s.unused(ctx, segment)
		if err == nil && len(unused) > 0 {
			err = found(segment, unused)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unused returns the objects of a segment that may be deleted. A file with a foreign name is never among them.
func (s *sweep) unused(ctx context.Context, segment int64) (map[string]int64, error) {
	objects, err := list(ctx, s.place, s.segmentDir(segment))
	if err != nil {
		return nil, err
	}
	if err := s.look(ctx); err != nil {
		return nil, err
	}
	// indexes has those that are guarded, and whether a backup that is still listed needs each.
	indexes := map[string]bool{}
	for _, b := range s.guarded {
		switch {
		case b.State == Damaged && s.listed.has(b.ID):
			return nil, notFreed(b, errors.New(words.And(b.Faults)))
		case b.State == Damaged:
			return nil, nil
		}
		name := b.record.Indexes[segment]
		indexes[name] = indexes[name] || s.listed.has(b.ID)
	}
	err = s.readProposals(ctx)
	if errors.Is(err, fs.ErrNotExist) { // probably withdrawn, as the next listing will show
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, p := range s.proposals {
		name := p.Indexes[segment]
		indexes[name] = indexes[name] || s.listed.has(p.ID)
	}
	maps.DeleteFunc(objects, func(name string, _ int64) bool {
		maker, _ := splitName(name)
		b, makerStays := s.guarded[maker]
		_, isGuardedIndex := indexes[name]
		leftOver := b.State == Whole && strings.HasSuffix(name, place.Partial)
		return maker == "" || isGuardedIndex || makerStays && !leftOver
	})
	for name, needed := range indexes {
		if len(objects) == 0 {
			break
		}
		x, err := s.readIndex(ctx, segment, name)
		if isDamage(err) {
			if needed {
				s.Notef("%v, so nothing beside it is freed. Delete the backups that `causeway backup verify` names.", err)
			}
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for _, p := range x {
			delete(objects, p.Name)
		}
	}
	return objects, s.checkMakersGone(ctx, objects)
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
			return notFreed(s.guarded[parts[1]], s.bad(key, err))
		}
	}
	return nil
}

// removeProposals removes those of deleted backups.
func (s *sweep) removeProposals(ctx context.Context) error {
	for name := range s.listed.names {
		parts := proposalName.FindStringSubmatch(name)
		if parts == nil || s.guarded[parts[1]].ID != "" {
			continue
		}
		if err := s.remove(ctx, s.recordsDir()+"/"+name); err != nil {
			return err
		}
	}
	return nil
}

// checkMakersGone asks by name for the records of each maker that no listing had.
func (s *sweep) checkMakersGone(ctx context.Context, objects map[string]int64) error {
	for name := range objects {
		maker, _ := splitName(name)
		_, seen := s.guarded[maker]
		if seen || s.gone[maker] {
			continue
		}
		_, err := s.load(ctx, maker, nil)
		if !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s does not list backup %s, but nothing else shows that it is gone: run the command again",
				s.place.Name(s.recordsDir()), maker))
		}
		s.gone[maker] = true
	}
	return nil
}
