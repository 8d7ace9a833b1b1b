package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/base/quantity"
	"causeway/internal/base/words"
)

// backupVerification has the flags of `backup verify`.
type backupVerification struct {
	*app
	listingOnly bool
	// every is zero without its flag.
	every time.Duration
}

func (a *app) backupVerify() *cobra.Command {
	v := &backupVerification{app: a}
	cmd := a.backupCommand("verify [VOLUME[@SNAPSHOT|@ID]] --from PLACE", "Read backups whole, and name and record each object that is damaged or missing",
		"from", cobra.MaximumNArgs(1), v.run)
	cmd.Flags().BoolVar(&v.listingOnly, "listing-only", false, "only check that each pack is there at its size, which needs no recall")
	cmd.Flags().Func("every", "do nothing if the volume has been verified, with this flag, in the current `period` of this length, such as 30d", func(text string) (err error) {
		if v.every, err = quantity.ParseDurationWithUnit(text); err == nil && v.every < time.Second {
			err = errors.New("give 1s or more")
		}
		return err
	})
	identityFlag(cmd, "also decrypt each pack, with a secret key from this `file`")
	cmd.MarkFlagsMutuallyExclusive("listing-only", "identity")
	return cmd
}

func (v *backupVerification) run(ctx context.Context, r *backupRun) error {
	if v.every == 0 {
		_, err := v.verify(ctx, r)
		return err
	}
	if r.volume == "" || r.which != "" {
		return errors.New("--every takes one volume's name alone")
	}
	archive, err := r.archive()
	if err != nil {
		return err
	}
	began := time.Now()
	due, err := archive.NextVerification(ctx, v.every, began)
	if err != nil {
		return err
	}
	if began.Before(due) {
		return v.emit([]backup.Backup{}, func() { v.printf("The next verification of %s is due at %s.\n", r.volume, localTime(due)) })
	}
	ended, err := v.verify(ctx, r)
	if ended {
		err = errors.Join(err, archive.NoteVerified(ctx, began))
	}
	return err
}

// verify also reports whether it has tried all the objects of some backup, so that another try would add little.
func (v *backupVerification) verify(ctx context.Context, r *backupRun) (ended bool, _ error) {
	verify, extent := (*backup.Archive).Verify, func() string { return "Read " + formatSize(r.watcher.Done.Load()) }
	if v.listingOnly {
		verify, extent = (*backup.Archive).VerifyListing, func() string { return "Read no pack, but only the listing" }
	} else {
		r.showProgress(ctx, "checked")
	}
	all, err := r.gather(ctx, func(a *backup.Archive, found []backup.Backup) ([]backup.Backup, error) {
		ended = ended || len(backupsIn(found, backup.Whole)) > 0
		checked, err := verify(a, ctx, found)
		if err == nil && len(found) > 0 {
			v.tellOfPlace(ctx, r, found[0].Volume, false, nil)
		}
		return checked, err
	})
	r.quiet()
	if err != nil {
		return false, err
	}
	count := func(state backup.State) int { return len(backupsIn(all, state)) }
	if count(backup.Unfinished) == len(all) {
		return false, fmt.Errorf("there is no finished backup to check in %s: see `causeway backup list`", r.place.Name(r.volume))
	}
	err = v.emit(all, func() {
		v.printBackups(all)
		v.printf("%s: %d whole, %d damaged, %d unfinished", extent(), count(backup.Whole), count(backup.Damaged), count(backup.Unfinished))
		if n := count(backup.Unreadable); n > 0 {
			v.printf(", %d unreadable", n)
		}
		v.printf(".\n")
	})
	reachedData := count(backup.Whole) > 0 || r.watcher.Done.Load() > 0 // or its disk may be away
	return ended && reachedData, cmp.Or(verifyFailure(all), err)
}

func backupsIn(all []backup.Backup, state backup.State) []backup.Backup {
	return slices.DeleteFunc(slices.Clone(all), func(b backup.Backup) bool { return b.State != state })
}

// verifyFailure advises a new backup only for damage that no later backup has made good. It takes each volume's backups oldest first.
func verifyFailure(all []backup.Backup) error {
	if damaged := backupsIn(all, backup.Damaged); len(damaged) > 0 {
		faults := faultsOf(damaged)
		return fmt.Errorf("%s in %s, the first being that %s: %s",
			words.Count(len(faults), "fault"), words.Count(len(damaged), "backup"), faults[0], damageAdvice(all))
	}
	if unreadable := backupsIn(all, backup.Unreadable); len(unreadable) > 0 {
		fault, advice := faultsOf(unreadable)[0], backup.OnceReadable
		if isArchived(fault) {
			advice = fmt.Sprintf("run `causeway backup recall %s --all`, and then this command again", unreadable[0].Volume)
		}
		return fmt.Errorf("%s could not be checked, and may be sound: %s: %s", words.Count(len(unreadable), "backup"), fault, advice)
	}
	return nil
}

func damageAdvice(all []backup.Backup) string {
	for i, b := range all {
		madeGood := slices.ContainsFunc(all[i:], func(later backup.Backup) bool {
			return later.State == backup.Whole && later.Volume == b.Volume && (later.Origin == b.Origin || b.Cluster == "")
		})
		if b.State == backup.Damaged && !madeGood {
			return "make a new backup with `causeway backup create`, which replaces what is bad"
		}
	}
	return "a later backup is whole, so delete the damaged with `causeway backup delete`, or leave them to `prune`"
}
