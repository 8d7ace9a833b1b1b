package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
	"causeway/internal/base/words"
)

// The commands in this file need no cluster. They tell one what they have done, if --dir names it.

// gather returns what f makes of the backups that the argument names, or without one, of every volume's.
func (r *backupRun) gather(ctx context.Context, f func(*backup.Archive, []backup.Backup) ([]backup.Backup, error)) ([]backup.Backup, error) {
	names, find := []string{r.volume}, func(a *backup.Archive) ([]backup.Backup, error) { return a.Named(ctx, r.which) }
	if r.volume == "" {
		all, err := backup.Volumes(ctx, r.place)
		if err != nil {
			return nil, err
		}
		names = all
	}
	if r.which == "" {
		find = func(a *backup.Archive) ([]backup.Backup, error) { return a.List(ctx) }
	}
	all := []backup.Backup{}
	for _, name := range names {
		archive, err := r.archiveOf(name)
		if err != nil {
			return nil, err
		}
		found, err := find(archive)
		if err == nil {
			found, err = f(archive, found)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

func (a *app) backupList() *cobra.Command {
	return a.backupCommand("list [VOLUME] --from PLACE", "List the backups of a volume, or of all", "from", cobra.MaximumNArgs(1),
		func(ctx context.Context, r *backupRun) error {
			all, err := r.gather(ctx, func(a *backup.Archive, found []backup.Backup) ([]backup.Backup, error) {
				return a.WithFindings(ctx, found)
			})
			if directory, isDirectory := r.place.(*place.Directory); isDirectory && err == nil && len(all) == 0 {
				err = directory.CheckParent()
			}
			if err != nil {
				return err
			}
			return a.emit(all, func() {
				if len(all) == 0 {
					a.printf("There are none in %s. `causeway backup create` makes one.\n", r.place.Name(r.volume))
					return
				}
				a.printBackups(all)
			})
		})
}

func (a *app) printBackups(all []backup.Backup) {
	a.table("BACKUP\tSTATE\tTAKEN\tSIZE\tDATA\tADDED\tCLUSTER\tVOLUME ID\tSNAPSHOT\tENCRYPTED", func(row func(...any)) {
		for _, b := range all {
			row(b.Ref(), b.State, backupTime(b), formatSize(b.Snapshot.Size), formatSize(b.Data), formatSize(b.Added),
				orNone(b.Cluster), b.VolumeID, orNone(b.Snapshot.Name), describeEncryption(b))
		}
	})
	faults := faultsOf(all)
	first := slices.IndexFunc(faults, isArchived)
	var hidden int // an archived backup has a fault for each pack
	for i, fault := range faults {
		if isArchived(fault) && i != first {
			hidden++
		} else {
			a.printf("%s.\n", fault)
		}
	}
	if hidden > 0 {
		a.printf("The same goes for %s.\n", words.Count(hidden, "more object"))
	}
}

func isArchived(fault string) bool { return strings.Contains(fault, place.ErrArchived.Error()) }

func faultsOf(all []backup.Backup) (faults []string) {
	for _, b := range all {
		faults = append(faults, b.Faults...)
	}
	slices.Sort(faults)
	return slices.Compact(faults)
}

func (a *app) backupPrune() *cobra.Command {
	var retention backup.Retention
	var yes bool
	cmd := a.backupCommand("prune VOLUME --from PLACE --keep NUMBER", "Delete all but a volume's latest backups", "from", cobra.ExactArgs(1),
		func(ctx context.Context, r *backupRun) error {
			if r.which != "" {
				return errors.New("prune takes a volume's name alone: `causeway backup delete` deletes one backup")
			}
			if retention.Keep < 1 {
				return errors.New("say how many backups stay: add --keep with 1 or more")
			}
			archive, err := r.archive()
			if err != nil {
				return err
			}
			r.showProgress(ctx, "checked")
			doomed, err := archive.Surplus(ctx, retention)
			r.quiet()
			r.watcher.Done.Store(0)
			if err == nil {
				if err := a.confirmDeletion(ctx, doomed, yes); err != nil {
					return err
				}
				err = a.deleteBackups(ctx, r, archive, doomed)
			}
			var failure error
			if err != nil { // a timer's unit fails unseen
				failure = fmt.Errorf("prune: %w", err)
			}
			a.tellOfPlace(ctx, r, r.volume, false, failure)
			return err
		})
	cmd.Flags().IntVar(&retention.Keep, "keep", 0, "keep this `number` of whole backups, for each volume that has had the name")
	cmd.Flags().BoolVar(&retention.ListingOnly, "listing-only", false, "read no pack first, and so trust those of the backups that stay")
	return yesFlag(cmd, &yes)
}

func (a *app) backupDelete() *cobra.Command {
	var yes bool
	return yesFlag(a.backupCommand("delete VOLUME@SNAPSHOT|VOLUME@ID --from PLACE", "Delete one backup; all others stay whole", "from", cobra.ExactArgs(1),
		func(ctx context.Context, r *backupRun) error {
			archive, err := r.archive()
			if err != nil {
				return err
			}
			doomed, err := archive.Doomed(ctx, r.which)
			if err != nil {
				return err
			}
			if r.which == "" || len(doomed) > 1 {
				return fmt.Errorf("say which backup to delete, as `causeway backup list` names it, such as %s", doomed[0].Ref())
			}
			if err := a.confirmDeletion(ctx, doomed, yes); err != nil {
				return err
			}
			err = a.deleteBackups(ctx, r, archive, doomed)
			a.tellOfPlace(ctx, r, r.volume, err == nil, nil)
			return err
		}), &yes)
}

func (a *app) confirmDeletion(ctx context.Context, doomed []backup.Backup, yes bool) error {
	if len(doomed) == 0 {
		return nil
	}
	var names, details []string
	for _, b := range doomed {
		names = append(names, b.Ref())
		details = append(details, fmt.Sprintf("%s, %s, taken %s", b.Ref(), b.State, backupTime(b)))
	}
	return a.confirm(ctx, yes, fmt.Sprintf("this destroys %s (%s) for good", words.Count(len(doomed), "backup"), some(names)), details...)
}

func (a *app) deleteBackups(ctx context.Context, r *backupRun, archive *backup.Archive, doomed []backup.Backup) error {
	r.showProgress(ctx, "freed")
	freed, err := archive.Delete(ctx, doomed)
	r.quiet()
	done := words.Count(len(doomed), "backup")
	if errors.Is(err, backup.ErrNotFreed) {
		return fmt.Errorf("deleted %s, but %w", done, err)
	} else if err != nil {
		return err
	}
	result := struct {
		Deleted []backup.Backup `json:"deleted"`
		Freed   int64           `json:"freed_bytes"`
	}{append([]backup.Backup{}, doomed...), freed}
	return a.emit(result, func() { a.printf("Deleted %s, and freed %s.\n", done, formatSize(freed)) })
}
