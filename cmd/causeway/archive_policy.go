package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/control/admin"
)

func (a *app) archivePolicy() *cobra.Command {
	var after time.Duration
	var off bool
	var cmd *cobra.Command
	cmd = a.operate("policy VOLUME", "Show or set when a volume is archived by itself, in place of its copies", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) (err error) {
			var p admin.ArchivePolicy
			switch given := cmd.Flags().Changed("after"); {
			case given && (off || after == 0):
				return errors.New("give either --after with a time such as 30d, or --off")
			case given || off:
				p, err = c.SetArchivePolicy(ctx, admin.NewArchivePolicy{Volume: args[0], AfterSeconds: after.Seconds()})
			default:
				p, err = c.ArchivePolicy(ctx, args[0])
			}
			if err != nil {
				return err
			}
			return a.emit(p, func() {
				a.printf("%s\n", describePolicy(p.AfterSeconds))
				if p.Waits != "" && p.AfterSeconds > 0 {
					a.printf("It waits, because %s.\n", p.Waits)
				}
			})
		})
	cmd.Flags().Var(quantityFlag[time.Duration]{&after, "duration", quantity.ParseDurationWithUnit, formatDuration},
		"after", "archive it once less than 1% of its data has been written for this long")
	cmd.Flags().BoolVar(&off, "off", false, "end the policy, and keep any archive that it has made")
	return cmd
}

func describePolicy(afterSeconds float64) string {
	if afterSeconds == 0 {
		return "The volume is not archived by itself."
	}
	return fmt.Sprintf("The volume will be archived once it has been left alone for %s.", formatDuration(wholeSeconds(afterSeconds)))
}
