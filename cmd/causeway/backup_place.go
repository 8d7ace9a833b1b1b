package main

import (
	"cmp"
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

// The commands in this file need no cluster.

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
			all, err := r.gather(ctx, func(_ *backup.Archive, found []backup.Backup) ([]backup.Backup, error) { return found, nil })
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
	archived := func(fault string) bool { return strings.Contains(fault, place.ErrArchived.Error()) }
	first := slices.IndexFunc(faults, archived)
	var hidden int // an archived backup has a fault for each pack
	for i, fault := range faults {
		if archived(fault) && i != first {
			hidden++
		} else {
			a.printf("%s.\n", fault)
		}
	}
	if hidden > 0 {
		a.printf("The same goes for %s.\n", words.Count(hidden, "more object"))
	}
}

func faultsOf(all []backup.Backup) (faults []string) {
	for _, b := range all {
		faults = append(faults, b.Faults...)
	}
	slices.Sort(faults)
	return slices.Compact(faults)
}

func (a *app) backupVerify() *cobra.Command {
	var listingOnly bool
	cmd := a.backupCommand("verify [VOLUME[@SNAPSHOT|@ID]] --from PLACE", "Read backups whole, and name each object that is damaged or missing",
		"from", cobra.MaximumNArgs(1), func(ctx context.Context, r *backupRun) error {
			verify, extent := (*backup.Archive).Verify, func() string { return "Read " + formatSize(r.watcher.Done.Load()) }
			if listingOnly {
				verify, extent = (*backup.Archive).VerifyListing, func() string { return "Read no pack, but only the listing" }
			} else {
				r.showProgress(ctx, "checked")
			}
			all, err := r.gather(ctx, func(a *backup.Archive, found []backup.Backup) ([]backup.Backup, error) { return verify(a, ctx, found) })
			r.quiet()
			if err != nil {
				return err
			}
			count := map[backup.State]int{}
			for _, b := range all {
				count[b.State]++
			}
			if count[backup.Unfinished] == len(all) {
				return fmt.Errorf("there is no finished backup to check in %s: see `causeway backup list`", r.place.Name(r.volume))
			}
			err = a.emit(all, func() {
				a.printBackups(all)
				a.printf("%s: %d whole, %d damaged, %d unfinished",
					extent(), count[backup.Whole], count[backup.Damaged], count[backup.Unfinished])
				if n := count[backup.Unreadable]; n > 0 {
					a.printf(", %d unreadable", n)
				}
				a.printf(".\n")
			})
			return cmp.Or(verifyFailure(all), err)
		})
	cmd.Flags().BoolVar(&listingOnly, "listing-only", false, "only check that each pack is there at its size, which needs no recall")
	identityFlag(cmd, "also decrypt each pack, with a secret key from this `file`")
	cmd.MarkFlagsMutuallyExclusive("listing-only", "identity")
	return cmd
}

// verifyFailure advises a new backup only for damage.
func verifyFailure(all []backup.Backup) error {
	in := func(state backup.State) []backup.Backup {
		return slices.DeleteFunc(slices.Clone(all), func(b backup.Backup) bool { return b.State != state })
	}
	if damaged := in(backup.Damaged); len(damaged) > 0 {
		faults := faultsOf(damaged)
		return fmt.Errorf("%s in %s, the first being that %s: make a new one with `causeway backup create --full`",
			words.Count(len(faults), "fault"), words.Count(len(damaged), "backup"), faults[0])
	}
	if unreadable := in(backup.Unreadable); len(unreadable) > 0 {
		return fmt.Errorf("%s could not be checked, and may be sound: %s: %s",
			words.Count(len(unreadable), "backup"), faultsOf(unreadable)[0], backup.OnceReadable)
	}
	return nil
}

func (a *app) backupPrune() *cobra.Command {
	var keep int
	var yes bool
	cmd := a.backupCommand("prune VOLUME --from PLACE --keep NUMBER", "Delete all but a volume's latest backups", "from", cobra.ExactArgs(1),
		func(ctx context.Context, r *backupRun) error {
			if r.which != "" {
				return errors.New("prune takes a volume's name alone: `causeway backup delete` deletes one backup")
			}
			if keep < 1 {
				return errors.New("say how many backups stay: add --keep with 1 or more")
			}
			archive, err := r.archive()
			if err != nil {
				return err
			}
			doomed, err := archive.Surplus(ctx, keep)
			if err != nil {
				return err
			}
			return a.deleteBackups(ctx, r, archive, doomed, yes)
		})
	cmd.Flags().IntVar(&keep, "keep", 0, "keep this `number` of whole backups, for each volume that has had the name")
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
			return a.deleteBackups(ctx, r, archive, doomed, yes)
		}), &yes)
}

func (a *app) deleteBackups(ctx context.Context, r *backupRun, archive *backup.Archive, doomed []backup.Backup, yes bool) error {
	var names, details []string
	for _, b := range doomed {
		names = append(names, b.Ref())
		details = append(details, fmt.Sprintf("%s, %s, taken %s", b.Ref(), b.State, backupTime(b)))
	}
	if len(doomed) > 0 {
		loss := fmt.Sprintf("this destroys %s (%s) for good", words.Count(len(doomed), "backup"), some(names))
		if err := a.confirm(ctx, yes, loss, details...); err != nil {
			return err
		}
	}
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
