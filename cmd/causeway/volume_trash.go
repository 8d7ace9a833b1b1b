package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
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
			kept, err := trashFor(ctx, c)
			if err != nil {
				return err
			}
			archives, err := c.Archives(ctx, v.Name)
			if err != nil {
				return err
			}
			loss := fmt.Sprintf("this moves volume %s (%s) to the trash, which destroys its data after %s", v.Name, formatSize(v.Size), kept)
			outcome := "Deleted %s. `causeway volume undelete %[1]s` brings it back while it is in the trash."
			if o.Now {
				loss, outcome = fmt.Sprintf("this destroys all the data in volume %s (%s), for good", v.Name, formatSize(v.Size)), "Deleted %s."
			}
			if v.Snapshots > 0 {
				loss += ", along with its " + words.Count(v.Snapshots, "snapshot")
			}
			loss += andArchives(archiveNames(archives))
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

// trashFor returns the setting of that name, as text.
func trashFor(ctx context.Context, c *admin.Client) (string, error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return "", err
	}
	kept, err := settingNamed(settings, "trash-for")
	return kept.Value, err
}

func archiveNames(archives []admin.Archive) (names []string) {
	for _, x := range archives {
		names = append(names, cluster.SnapshotExport(x.Volume, x.Name))
	}
	return names
}

// andArchives ends the question before a volume's deletion. An operator may well think that an archive outlives its volume.
func andArchives(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(", and that destroys %s too (%s)", words.Count(len(names), "archive"), some(names))
}

// describeTrashedArchives is a sentence on the archives that were deleted by themselves, if there are any. They keep their space.
func describeTrashedArchives(ctx context.Context, c *admin.Client, volumes []admin.TrashedVolume) (string, error) {
	archives, err := c.Archives(ctx, "")
	withVolumes := archivesOf(volumes)
	archives = slices.DeleteFunc(archives, func(x admin.Archive) bool {
		return x.State != admin.ArchiveDeleted || slices.Contains(withVolumes, cluster.SnapshotExport(x.Volume, x.Name))
	})
	if len(archives) == 0 {
		return "", err
	}
	return fmt.Sprintf("The trash has %s (%s), which `causeway archive delete VOLUME@ARCHIVE --now` destroys.",
		words.Count(len(archives), "deleted archive"), some(archiveNames(archives))), nil
}

func archivesOf(trash []admin.TrashedVolume) (names []string) {
	for _, v := range trash {
		names = append(names, v.Archives...)
	}
	return names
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
			archivesLeft, err := describeTrashedArchives(ctx, c, trash)
			if err != nil {
				return err
			}
			trash = slices.DeleteFunc(trash, func(v admin.TrashedVolume) bool { return len(names) > 0 && !slices.Contains(names, v.Name) })
			if len(trash) == 0 {
				s, err := c.Status(ctx)
				return a.committed(admin.Done{Epoch: s.Epoch}, err, "%s", cmp.Or(archivesLeft, "The trash is empty."))
			}
			var doomed []string
			for _, v := range trash {
				doomed = append(doomed, v.Name)
			}
			count := words.Count(len(trash), "volume")
			loss := fmt.Sprintf("this destroys all the data in %s (%s), for good%s", count, some(doomed), andArchives(archivesOf(trash)))
			if err := a.confirm(ctx, yes, loss); err != nil {
				return err
			}
			done, err := c.EmptyTrash(ctx, trash)
			return a.committed(done, err, "%s", strings.TrimSpace(fmt.Sprintf("Destroyed %s, and freed %s. %s", count, formatSize(spaceHeld(trash)), archivesLeft)))
		}), &yes)
}

func (a *app) listTrash(ctx context.Context, c *admin.Client) error {
	trash, err := c.Trash(ctx)
	if err != nil {
		return err
	}
	archivesAlone, err := describeTrashedArchives(ctx, c, trash)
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
		if names := archivesOf(trash); len(names) > 0 {
			a.printf("These archives are destroyed with their volumes: %s.\n", strings.Join(names, ", "))
		}
		if archivesAlone != "" {
			a.printf("%s\n", archivesAlone)
		}
	})
}

func spaceHeld(trash []admin.TrashedVolume) (bytes int64) {
	for _, v := range trash {
		bytes += v.Held
	}
	return bytes
}
