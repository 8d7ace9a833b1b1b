package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		return commandGroup("volume", "Create, list, resize, clone and delete volumes, and say who may use them",
			a.volumeCreate(), a.volumeList(), a.volumeShow(), a.volumeResize(), a.volumeSet(), a.volumeAccess(), a.volumeRecover(), a.volumeRelease(), a.volumeReadmit(),
			a.volumeLimit(), a.volumeRename(), a.volumeDelete(), a.volumeUndelete(), a.volumeEmptyTrash(),
			a.volumeClone(), a.volumeFlatten(), a.volumeRollback())
	})
}

var errNoSize = errors.New("the volume needs a size above zero: add one, such as --size 100GiB")

func accessFlags(cmd *cobra.Command, readers, writers *[]string) {
	cmd.Flags().StringSliceVar(readers, "readers", nil, "certificate `names`, networks (CIDR) and @groups that may only read")
	cmd.Flags().StringSliceVar(writers, "writers", nil, "certificate `names`, networks (CIDR) and @groups that may read and write")
}

// copiesFlag is hidden, and the default is two. A third copy serves through two faults at once, for half as much disk
// again. Show the flag once it meets its targets for stalls: see journal/design/the-work-of-a-lost-rack.md.
func copiesFlag(cmd *cobra.Command, copies *int) {
	cmd.Flags().IntVar(copies, "copies", 0, "keep 2 or 3 copies, each in a rack of its own")
	cmd.Flag("copies").Hidden = true
}

func (a *app) volumeCreate() *cobra.Command {
	var spec admin.NewVolume
	cmd := a.operate("create NAME --size SIZE [--writers LIST | --open]", "Create a volume, and wait until every reachable gateway serves it", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if spec.Name = args[0]; spec.Size == 0 {
				return errNoSize
			}
			v, err := c.CreateVolume(ctx, spec)
			if err != nil {
				return err
			}
			a.warnOfNames(spec.Readers, spec.Writers)
			a.warnOfOverruled(v)
			return a.emit(v, func() {
				a.printf("Created %s: %s.\n", v.Name, describeLayout(v))
				a.printBarred(v)
				a.warnOfSize(v)
			})
		})
	sizeFlag(cmd, &spec.Size, "size", "the volume's size; it takes no space until written")
	sizeFlag(cmd, &spec.UnitSize, "unit-size", "the size of the pieces that are placed and moved (default: by the volume's and the servers' sizes)")
	newStripeFlags(cmd, &spec.Striping)
	cmd.Flags().BoolVar(&spec.Shared, "shared", false, "allow several writers at once")
	copiesFlag(cmd, &spec.Copies)
	accessFlags(cmd, &spec.Readers, &spec.Writers)
	cmd.Flags().BoolVar(&spec.Open, "open", false, "let every client that a gateway admits write; outside a lab, give this or a list")
	return cmd
}

func (a *app) volumeList() *cobra.Command {
	var trash bool
	cmd := a.inspect("list", "List the volumes", cobra.ExactArgs(0),
		func(ctx context.Context, c *admin.Client, _ []string) error {
			if trash {
				return a.listTrash(ctx, c)
			}
			volumes, err := c.Volumes(ctx)
			if err != nil {
				return err
			}
			return a.emit(volumes, func() { a.printVolumes(volumes...) })
		})
	cmd.Flags().BoolVar(&trash, "trash", false, "list the deleted volumes that are still kept, and the space that they hold")
	return cmd
}

func (a *app) printVolumes(volumes ...admin.Volume) {
	a.table("NAME\tSIZE\tUNITS\tUNIT SIZE\tSHARED\tON ONE COPY\tUNAVAILABLE\tOWNER\tACCESS", func(row func(...any)) {
		for _, v := range volumes {
			var unavailable any = v.Units.Unavailable
			if known := v.Units.Unavailable - v.Units.Unknown; v.Units.Unknown > 0 && known == 0 {
				unavailable = "unknown"
			}
			row(v.Name, formatSize(v.Size), v.Units.Total, formatUnitSize(v.UnitSize), v.Shared, v.Units.OnOneCopy(), unavailable, describeOwner(v), describeAccess(v))
		}
	})
	var full, incomplete []string
	for _, v := range volumes {
		if v.Units.Full > 0 {
			full = append(full, v.Name)
		}
		if v.Units.Incomplete > 0 {
			incomplete = append(incomplete, v.Name)
		}
	}
	if len(full) > 0 {
		a.printf("Out of space, so that writes may get ENOSPC: %s. See `causeway capacity`.\n", some(full))
	}
	if len(incomplete) > 0 {
		a.printf("Incomplete since a loss was accepted: %s. See `causeway status`.\n", some(incomplete))
	}
}

func describeAccess(v admin.Volume) string {
	if len(v.Readers)+len(v.Writers) == 0 {
		return "any admitted client"
	}
	if len(v.Writers) == 0 && slices.Equal(v.Readers, []string{cluster.Nobody}) {
		return "nobody"
	}
	return fmt.Sprintf("writers: %s; readers: %s", orNone(strings.Join(v.Writers, ", ")), orNone(strings.Join(v.Readers, ", ")))
}

func (a *app) volumeShow() *cobra.Command {
	return a.inspect("show NAME", "Show a volume, its owner and where its units are", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			v, err := c.Volume(ctx, args[0])
			if err != nil {
				return err
			}
			units, err := a.unitsToShow(ctx, c, v)
			if err != nil {
				return err
			}
			usage, err := c.Usage(ctx, v.Name)
			if err != nil {
				return err
			}
			unfenced, err := c.UnfencedUnits(ctx, v.Name)
			if err != nil {
				return err
			}
			top, err := c.Top(ctx, admin.TopFilter{Volume: v.Name, By: "client"})
			if err != nil {
				return err
			}
			backups, err := c.VolumeBackups(ctx, v.Name)
			if err != nil && !admin.IsUnknownOperation(err) {
				return err
			}
			shown := struct {
				admin.Volume
				admin.Usage
				Placement []admin.Unit        `json:"placement"`
				Unfenced  []int               `json:"unfenced_units"`
				Clients   []string            `json:"clients"`
				Backups   []admin.BackupState `json:"backups,omitempty"`
			}{v, usage, units, unfenced, top.Connected(), backups}
			return a.emit(shown, func() {
				a.printVolumes(v)
				a.printf("\nUsed: %s.\nCopies: %d.\nLayout: %s.\niSCSI target: %s\n", formatUse(usage.Used, usage.UseUnknown), v.Copies, describeLayout(v), v.IQN)
				if v.Parent != "" {
					a.printf("Parent: %s, from which it reads whatever it has not written.\n", v.Parent)
				}
				if v.Snapshots > 0 {
					a.printf("Snapshots: %d, whose space counts as used.\n", v.Snapshots)
				}
				a.printArchiveOf(v)
				a.printLimits(v)
				a.printVolumeBackups(backups)
				a.printf("Connected: %s.\n", orNone(some(shown.Clients)))
				a.printOwnership(v)
				a.printUnfenced(unfenced)
				a.printf("\n")
				a.printUnits(units, max(v.Units.Total, len(units)), false)
			})
		})
}

func (a *app) printUnfenced(indexes []int) {
	var units []string
	for _, i := range indexes {
		units = append(units, strconv.Itoa(i))
	}
	if len(units) > 0 {
		a.printf("Unfenced units: %s. Their servers have not confirmed the last release or change of access, and may still serve whoever it shut out.\n",
			some(units))
	}
}

func (a *app) volumeResize() *cobra.Command {
	var size int64
	cmd := a.operate("resize NAME --size SIZE", "Grow a volume; clients see the new size when they next connect", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if size == 0 {
				return errNoSize
			}
			v, err := c.ResizeVolume(ctx, args[0], size)
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printf("%s is now %s.\n", v.Name, formatSize(v.Size))
				a.warnOfSize(v)
			})
		})
	sizeFlag(cmd, &size, "size", "the new size")
	return cmd
}
