package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func (a *app) volumeDelete() *cobra.Command {
	var yes bool
	var o admin.DeleteOptions
	cmd := a.operate("delete NAME", "Move a volume that is not open to the trash", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			v, err := c.Volume(ctx, args[0])
			if err != nil {
				return err
			}
			settings, err := c.Settings(ctx)
			if err != nil {
				return err
			}
			kept, err := settingNamed(settings, "trash-for")
			if err != nil {
				return err
			}
			loss := fmt.Sprintf("this moves volume %s (%s) to the trash, which destroys its data after %s", v.Name, formatSize(v.Size), kept.Value)
			outcome := "Deleted %s. `causeway volume undelete %[1]s` brings it back while it is in the trash."
			if o.Now {
				loss, outcome = fmt.Sprintf("this destroys all the data in volume %s (%s), for good", v.Name, formatSize(v.Size)), "Deleted %s."
			}
			if v.Snapshots > 0 {
				loss += ", along with its " + words.Count(v.Snapshots, "snapshot")
			}
			if v.Archive != nil {
				loss += ", and its archive goes with it"
			}
			if o.Force {
				loss += ", and any client that has it open gets I/O errors"
			}
			if err := a.confirm(ctx, yes, loss); err != nil {
				return err
			}
			done, err := c.DeleteVolume(ctx, v, o)
			return a.committed(done, err, outcome, v.Name)
		})
	cmd.Flags().BoolVar(&o.Force, "force", false, "delete it even if it is open")
	cmd.Flags().BoolVar(&o.Now, "now", false, "destroy its data at once, instead of keeping it in the trash")
	return yesFlag(cmd, &yes)
}

func (a *app) volumeUndelete() *cobra.Command {
	var u admin.Undeletion
	cmd := a.operate("undelete NAME", "Bring back the newest volume of that name from the trash", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			u.Name = args[0]
			v, err := c.UndeleteVolume(ctx, u)
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printf("Brought back %s (%s).\n", v.Name, formatSize(v.Size))
				a.printBarred(v)
			})
		})
	cmd.Flags().StringVar(&u.As, "as", "", "bring it back under this `name`")
	cmd.Flags().Uint32Var((*uint32)(&u.ID), "id", 0, "bring back an older volume of the name, by its `ID` in the trash")
	return cmd
}

func (a *app) volumeEmptyTrash() *cobra.Command {
	var yes bool
	return yesFlag(a.operate("empty-trash [NAME...]", "Destroy the volumes of these names in the trash, or all that are in it", cobra.ArbitraryArgs,
		func(ctx context.Context, c *admin.Client, names []string) error {
			trash, err := c.Trash(ctx)
			if err != nil {
				return err
			}
			for _, name := range names {
				if !slices.ContainsFunc(trash, func(v admin.TrashedVolume) bool { return v.Name == name }) {
					return fmt.Errorf("the trash has no volume %q: see `causeway volume list --trash`", name)
				}
			}
			trash = slices.DeleteFunc(trash, func(v admin.TrashedVolume) bool { return len(names) > 0 && !slices.Contains(names, v.Name) })
			if len(trash) == 0 {
				s, err := c.Status(ctx)
				return a.committed(admin.Done{Epoch: s.Epoch}, err, "The trash is empty.")
			}
			var doomed []string
			for _, v := range trash {
				doomed = append(doomed, v.Name)
			}
			count := words.Count(len(trash), "volume")
			if err := a.confirm(ctx, yes, fmt.Sprintf("this destroys all the data in %s (%s), for good", count, some(doomed))); err != nil {
				return err
			}
			done, err := c.EmptyTrash(ctx, trash)
			return a.committed(done, err, "Destroyed %s, and freed %s.", count, formatSize(spaceHeld(trash)))
		}), &yes)
}

func (a *app) listTrash(ctx context.Context, c *admin.Client) error {
	trash, err := c.Trash(ctx)
	if err != nil {
		return err
	}
	return a.emit(trash, func() {
		a.table("NAME\tID\tSIZE\tSPACE HELD\tON ONE COPY\tDELETED\tKEPT", func(row func(...any)) {
			for _, v := range trash {
				kept := "until emptied"
				if v.SecondsLeft != nil {
					kept = "about " + (time.Duration(*v.SecondsLeft) * time.Second).String() + " more"
				}
				row(v.Name, v.ID, formatSize(v.Size), formatSize(v.Held), v.Units.OnOneCopy(), v.Deleted.Local().Format(time.DateTime), kept)
			}
		})
		a.printf("The trash holds %s, counting every copy.\n", formatSize(spaceHeld(trash)))
	})
}

func spaceHeld(trash []admin.TrashedVolume) (bytes int64) {
	for _, v := range trash {
		bytes += v.Held
	}
	return bytes
}
