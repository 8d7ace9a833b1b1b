package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/base/words"
)

// recallFlags say how archived objects are recalled.
type recallFlags struct{ options backup.RecallOptions }

func (f *recallFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.options.Tier, "tier", "Standard", "how soon, and so how dear, a recall is: the `tier` Bulk, Standard or Expedited")
	cmd.Flags().IntVar(&f.options.Days, "days", 7, "the `number` of days for which recalled objects stay readable")
}

// prepare checks the flags. With recall, it then makes the records readable.
func (f *recallFlags) prepare(ctx context.Context, archive *backup.Archive, recall bool) error {
	tiers := []string{"Bulk", "Standard", "Expedited"}
	at := slices.IndexFunc(tiers, func(tier string) bool { return strings.EqualFold(tier, f.options.Tier) })
	if at < 0 || f.options.Days < 0 {
		return errors.New("give --tier as Bulk, Standard or Expedited, and --days as 0 or more")
	}
	if f.options.Tier = tiers[at]; recall {
		return archive.RecallRecords(ctx, f.options)
	}
	return nil
}

// choose returns the backup that a name means.
func (f *recallFlags) choose(ctx context.Context, archive *backup.Archive, which, cluster string, recall bool) (backup.Backup, error) {
	if err := f.prepare(ctx, archive, recall); err != nil {
		return backup.Backup{}, err
	}
	return archive.Choose(ctx, which, cluster)
}

func (a *app) backupRecall() *cobra.Command {
	var how recallFlags
	var all bool
	cmd := a.backupCommand("recall VOLUME[@SNAPSHOT|@ID] --from PLACE", "Make an archived backup readable, for restore or verify", "from", cobra.ExactArgs(1),
		func(ctx context.Context, r *backupRun) error {
			archive, err := r.archive()
			if err != nil {
				return err
			}
			recall := a.recallOne
			if all {
				recall = a.recallAll
			}
			if err = recall(ctx, archive, r.which, &how); errors.Is(err, backup.ErrRecalling) {
				return fmt.Errorf("%w: run the command again until it succeeds", err)
			}
			return err
		})
	how.add(cmd)
	cmd.Flags().BoolVar(&how.options.NoWait, "no-wait", false, "ask for the recall, and fail if it is not over")
	cmd.Flags().BoolVar(&all, "all", false, "recall every backup that verify would read, and not only the latest")
	return cmd
}

func (a *app) recallOne(ctx context.Context, archive *backup.Archive, which string, how *recallFlags) error {
	b, err := how.choose(ctx, archive, which, "", true)
	if err != nil {
		return err
	}
	if err := archive.Recall(ctx, how.options, b); err != nil {
		return err
	}
	return a.emit(b, func() { a.printf("All of %s can be read now.\n", b.Ref()) })
}

func (a *app) recallAll(ctx context.Context, archive *backup.Archive, which string, how *recallFlags) error {
	if err := how.prepare(ctx, archive, true); err != nil {
		return err
	}
	all, err := archive.Named(ctx, which)
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(b backup.Backup) bool { return b.State == backup.Unfinished })
	if err := archive.Recall(ctx, how.options, all...); err != nil {
		return err
	}
	return a.emit(all, func() { a.printf("All of %s can be read now.\n", words.Count(len(all), "backup")) })
}
