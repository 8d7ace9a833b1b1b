package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"

	"causeway/internal/backup/place"
	"causeway/internal/base/words"
)

// scan is what a sweep finds before it changes anything. It sorts the backups that have left a trace, but no record and no mark of deletion.
type scan struct {
	// strays may need data that no record leads to. No finished deletion leaves such data, so their records may only be away.
	// What else they share is unknown, so nothing is freed while there is one.
	strays []string
	// cleared have left only what other backups need, as after a deletion by a release that stored no marks.
	cleared []string
	// leftovers has the makers of the objects that no record leads to.
	leftovers map[string]bool
}

func (s *sweep) scan(ctx context.Context) (scan, error) {
	found := scan{leftovers: map[string]bool{}}
	finished, err := list(ctx, s.place, s.finishedDir())
	if err != nil {
		return found, err
	}
	traced, oldestLeftover := map[string]bool{}, math.MaxInt
	for id := range finished {
		traced[id] = true
	}
	err = s.eachSegment(ctx, func(_ int64, u usage) error {
		maps.Copy(traced, u.makers)
		for name := range u.unused {
			if maker, _ := splitName(name); !strings.HasSuffix(name, place.Partial) {
				found.leftovers[maker], oldestLeftover = true, min(oldestLeftover, numberOf(maker))
			}
		}
		return nil
	})
	if err := cmp.Or(err, s.look(ctx)); err != nil {
		return found, err
	}
	for _, id := range slices.Sorted(maps.Keys(traced)) {
		if _, seen := s.guarded[id]; seen || !backupID.MatchString(id) {
			continue
		}
		deleted, err := s.provenDeleted(ctx, id)
		_, wasWhole := finished[id]
		switch {
		case err != nil:
			return found, err
		case deleted:
		case found.leftovers[id] || wasWhole && numberOf(id) > oldestLeftover:
			found.strays = append(found.strays, id)
		default:
			found.cleared = append(found.cleared, id)
		}
	}
	return found, nil
}

// provenDeleted asks by name for the records and the mark of a backup that no listing had.
func (s *sweep) provenDeleted(ctx context.Context, id string) (bool, error) {
	if s.deleted[id] {
		return true, nil
	}
	_, err := s.load(ctx, id, nil)
	if !errors.Is(err, fs.ErrNotExist) {
		return false, cmp.Or(err, fmt.Errorf("%s does not list backup %s, but nothing else shows that it is gone: run the command again",
			s.place.Name(s.recordsDir()), id))
	}
	marked, err := s.exists(ctx, s.deletedKey(id))
	s.deleted[id] = marked
	return marked, err
}

func (s *sweep) strayError(ids []string) error {
	return fmt.Errorf("%w, since %s has data but no record of %s: run the command again once the records are back. "+
		"If they are lost, or an earlier release deleted them, run `causeway backup delete %s@ID` for each",
		ErrNotFreed, s.place.Name(s.volume), words.And(ids), s.volume)
}
