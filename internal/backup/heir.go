package backup

import (
	"context"
	"errors"
	"maps"
	"slices"

	"causeway/internal/backup/place"
)

// A pack may have rotted since the last verification, so a prune needs a fresh sign that it leaves a backup which restores.
// Each backup that goes has an heir: the oldest of the newer ones that stay. The prune reads the heir's indexes, and those of
// its packs that the doomed backup lacks. If they are right, then any bad pack of the heir is the doomed one's too, so
// the heir restores if the doomed one did. From night to night, that reads one incremental.

// checkHeirs takes the backups that stay, newest first.
func (a *Archive) checkHeirs(ctx context.Context, kept, doomed []Backup) error {
	v, err := a.newVerification(ctx, readingPacks)
	if err != nil {
		return err
	}
	doomed = filter(doomed, func(b Backup) bool { return b.State != Unfinished })
	for _, heir := range slices.Backward(kept) {
		older := filter(doomed, func(b Backup) bool { return b.precedes(heir) })
		if len(older) == 0 {
			continue
		}
		doomed = filter(doomed, func(b Backup) bool { return !b.precedes(heir) })
		used := slices.Sorted(maps.Keys(heir.record.Indexes))
		err := each(ctx, len(used), segmentsAtOnce, func(ctx context.Context, i int) error { return v.checkHeir(ctx, used[i], heir, older) })
		if err != nil {
			return notPruned(heir, err)
		}
	}
	return nil
}

// checkHeir checks one segment. A pack in an archive class cannot be read, and is trusted.
func (v *verification) checkHeir(ctx context.Context, segment int64, heir Backup, doomed []Backup) error {
	name := heir.record.Indexes[segment]
	own, err := v.readIndex(ctx, segment, name)
	if v.note(ctx, segment, name, err); err != nil {
		return err
	}
	users := map[string]int{}
	for _, b := range doomed {
		x, _ := v.readIndex(ctx, segment, b.record.Indexes[segment]) // without it, every pack of the heir is read
		for _, p := range x {
			users[p.Name]++
		}
	}
	unshared := slices.DeleteFunc(own, func(p pack) bool { return users[p.Name] == len(doomed) })
	faults, err := v.checkPacks(ctx, segment, unshared)
	for _, fault := range faults {
		if fault != nil && !errors.Is(fault, place.ErrArchived) {
			return fault
		}
	}
	return err
}
