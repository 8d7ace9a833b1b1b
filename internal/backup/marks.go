package backup

import (
	"context"
	"errors"
	"io/fs"
)

// A record that is not found may be deleted, lost, not yet written, or on its way from another disk. Marks tell those apart.
// Each is an empty object with a backup's ID for its name. No restore needs one, and earlier releases neither store nor read them.

// finishedDir has a mark for each backup that has been seen whole. It goes with the backup.
func (a *Archive) finishedDir() string { return a.volume + "/finished" }

// deletedKey is the mark that a deletion stores first. It stays for good, since a run or a verification of any age may need it.
// So these marks are listed only by a restore that finds another's volume.
func (a *Archive) deletedKey(id string) string { return a.deletedDir() + "/" + id }

func (a *Archive) deletedDir() string { return a.volume + "/deleted" }

func (a *Archive) exists(ctx context.Context, key string) (bool, error) {
	_, err := a.place.Get(ctx, key, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, a.bad(key, err)
}

// isDeleted reports whether a deletion has marked a backup and removed its begun record.
// The mark is asked for last, so a place that goes away in between proves nothing.
func (a *Archive) isDeleted(ctx context.Context, id string) bool {
	begun, err := a.exists(ctx, a.recordKey(id, begunSuffix))
	if begun || err != nil {
		return false
	}
	marked, _ := a.exists(ctx, a.deletedKey(id))
	return marked
}

func (a *Archive) markDeleted(ctx context.Context, ids []string) error {
	return each(ctx, len(ids), questionsAtOnce, func(ctx context.Context, i int) error { return a.put(ctx, a.deletedKey(ids[i]), nil) })
}

// markFinished marks the whole ones of some backups, and so makes up for interrupted runs and earlier releases.
func (a *Archive) markFinished(ctx context.Context, backups []Backup) error {
	marks, err := list(ctx, a.place, a.finishedDir())
	if err != nil {
		return err
	}
	unmarked := filter(backups, func(b Backup) bool {
		_, marked := marks[b.ID]
		return b.State == Whole && !marked
	})
	return each(ctx, len(unmarked), questionsAtOnce, func(ctx context.Context, i int) error {
		return a.put(ctx, a.finishedDir()+"/"+unmarked[i].ID, nil)
	})
}
