package main

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/wording"
)

var (
	errNoLimit  = errors.New("give --rate or --iops above zero, such as --rate 20MiB/s, or --none to remove the limit")
	errNoClient = errors.New("--client is empty: name an identity, or leave it out to limit the whole volume")
)

func (a *app) volumeLimit() *cobra.Command {
	var limit admin.Limit
	var none bool
	var cmd *cobra.Command
	cmd = a.operate("limit NAME [--client IDENTITY] {--rate RATE | --iops N | --none}",
		"Cap a volume or one of its clients, in place of its earlier limit", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if !none && limit.Rate == 0 && limit.IOPS == 0 {
				return errNoLimit
			}
			if cmd.Flags().Changed("client") && limit.Client == "" {
				return errNoClient
			}
			v, err := c.SetLimit(ctx, args[0], limit)
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printLimits(v)
				if len(v.Limits) == 0 {
					a.printf("%s has no limits.\n", v.Name)
				}
			})
		})
	cmd.Flags().StringVar(&limit.Client, "client", "", "cap only this `identity`; a credential's name covers all its tags")
	cmd.Flags().Var(quantityFlag[int64]{&limit.Rate, "rate", quantity.ParseRate, formatSize}, "rate",
		"the most that is read and written together, such as 20MiB/s")
	cmd.Flags().Int64Var(&limit.IOPS, "iops", 0, "the most `requests` a second")
	cmd.Flags().BoolVar(&none, "none", false, "remove the limit")
	cmd.MarkFlagsMutuallyExclusive("none", "rate")
	cmd.MarkFlagsMutuallyExclusive("none", "iops")
	return cmd
}

func (a *app) printLimits(v admin.Volume) {
	for _, l := range v.Limits {
		a.printf("Limit for %s: %s.\n", cmp.Or(l.Client, "all clients together"), wording.Limit(cluster.Limit(l)))
	}
}
