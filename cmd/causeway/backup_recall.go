package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
)

// recallFlags say how archived objects are recalled.
type recallFlags struct{ options backup.RecallOptions }

func (f *recallFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.options.Tier, "tier", "Standard", "how soon, and so how dear, a recall is: the `tier` Bulk, Standard or Expedited")
	cmd.Flags().IntVar(&f.options.Days, "days", 7, "the `number` of days for which recalled objects stay readable; 0 for INTELLIGENT_TIERING")
}

// choose returns the backup that a name means. With recall, it first makes the records readable.
func (f *recallFlags) choose(ctx context.Context, archive *backup.Archive, which, cluster string, recall bool) (backup.Backup, error) {
	tiers := []string{"Bulk", "Standard", "Expedited"}
	at := slices.IndexFunc(tiers, func(tier string) bool { return strings.EqualFold(tier, f.options.Tier) })
	if at < 0 || f.options.Days < 0 {
		return backup.Backup{}, errors.New("give --tier as Bulk, Standard or Expedited, and --days as 0 or more")
	}
	if f.options.Tier = tiers[at]; recall {
		if err := archive.RecallRecords(ctx, f.options); err != nil {
			return backup.Backup{}, err
		}
	}
	return archive.Choose(ctx, which, cluster)
}

func (a *app) backupRecall() *cobra.Command {
	var how recallFlags
	cmd := a.backupCommand("recall VOLUME[@SNAPSHOT|@ID] --from PLACE", "Make an archived backup readable, for restore or verify", "from", cobra.ExactArgs(1),
		func(ctx context.Context, r *backupRun) error {
			archive, err := r.archive()
			if err != nil {
				return err
			}
			b, err := how.choose(ctx, archive, r.which, "", true)
			if err == nil {
				err = archive.Recall(ctx, b, how.options)
			}
			if errors.Is(err, backup.ErrRecalling) {
				return fmt.Errorf("%w: run the command again until it succeeds", err)
			} else if err != nil {
				return err
			}
			return a.emit(b, func() { a.printf("All of %s can be read now.\n", b.Ref()) })
		})
	how.add(cmd)
	cmd.Flags().BoolVar(&how.options.NoWait, "no-wait", false, "ask for the recall, and fail if it is not over")
	return cmd
}
