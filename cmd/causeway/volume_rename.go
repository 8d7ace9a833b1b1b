package main

import (
	"context"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

func (a *app) volumeRename() *cobra.Command {
	var force bool
	cmd := a.operate("rename NAME NEW", "Give a volume that is not open another name", cobra.ExactArgs(2),
		func(ctx context.Context, c *admin.Client, args []string) error {
			v, err := c.RenameVolume(ctx, admin.Renaming{Name: args[0], To: args[1], Force: force})
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printf("Renamed %s to %s. Give its clients and backup jobs the new name. Its iSCSI target is %s.\n", args[0], v.Name, v.IQN)
				a.printBarred(v)
			})
		})
	cmd.Flags().BoolVar(&force, "force", false, "go ahead even if a gateway does not answer, or a client that has not written has it open")
	return cmd
}
