package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func splitSnapshot(arg string) (volume, snapshot string, _ error) {
	volume, snapshot, ok := cluster.SplitExport(arg)
	if !ok || snapshot == "" {
		return "", "", fmt.Errorf("%q names no snapshot: give VOLUME@SNAPSHOT, as in `causeway snapshot list VOLUME`", arg)
	}
	return volume, snapshot, nil
}

func (a *app) volumeClone() *cobra.Command {
	var spec admin.NewClone
	cmd := a.operate("clone VOLUME@SNAPSHOT NEW", "Make a writable volume from a snapshot, without copying it", cobra.ExactArgs(2),
		func(ctx context.Context, c *admin.Client, args []string) (err error) {
			spec.Volume, spec.Snapshot, err = splitSnapshot(args[0])
			if err != nil {
				return err
			}
			spec.Name = args[1]
			v, err := c.CloneVolume(ctx, spec)
			if err != nil {
				return err
			}
			a.warnOfNames(spec.Readers, spec.Writers)
			a.warnOfOverruled(v)
			return a.emit(v, func() {
				a.printf("Cloned %s as %s (%s). Access: %s.\n", args[0], v.Name, formatSize(v.Size), describeAccess(v))
				a.printBarred(v)
				a.warnOfSize(v)
			})
		})
	cmd.Flags().BoolVar(&spec.Shared, "shared", false, "allow several writers at once")
	accessFlags(cmd, &spec.Readers, &spec.Writers)
	cmd.Flags().BoolVar(&spec.Open, "open", false, "let every client that a gateway admits write (default: VOLUME's access lists)")
	return cmd
}

func (a *app) volumeFlatten() *cobra.Command {
	return a.operate("flatten NAME", "Copy what a clone reads from its snapshot, so that the snapshot can be deleted", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			shown := int64(-1)
			f, err := c.FlattenVolume(ctx, args[0], func(f admin.Flattening) {
				if percent := int64(100 * float64(f.Done) / float64(f.Total)); percent != shown {
					a.notef("Flattening: %s of %s (%d%%).\n", formatSize(f.Done), formatSize(f.Total), percent)
					shown = percent
				}
			})
			if err != nil {
				return err
			}
			return a.emit(f, func() { a.printf("Volume %s depends on no other.\n", args[0]) })
		})
}

func (a *app) volumeRollback() *cobra.Command {
	var yes bool
	return yesFlag(a.operate("rollback VOLUME@SNAPSHOT", "Return a volume to a snapshot, and destroy all that came after it", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			volume, name, err := splitSnapshot(args[0])
			if err != nil {
				return err
			}
			list, err := readySnapshotsFrom(ctx, c, volume, name)
			if err != nil {
				return err
			}
			if err := a.confirm(ctx, yes, rollbackLoss(list[0], list[1:])); err != nil {
				return err
			}
			ref := admin.SnapshotRef{Volume: volume, Name: name, ID: list[0].ID}
			v, err := c.RollBackVolume(ctx, admin.Rollback{SnapshotRef: ref, Newest: list[len(list)-1].ID})
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printf("Rolled %s back to %s. Its clients must mount it afresh.\n", volume, name)
				a.printBarred(v)
			})
		}), &yes)
}

// readySnapshotsFrom returns a snapshot and all later ones.
func readySnapshotsFrom(ctx context.Context, c *admin.Client, volume, name string) ([]admin.Snapshot, error) {
	list, err := c.Snapshots(ctx, volume)
	if err != nil {
		return nil, err
	}
	list = slices.DeleteFunc(list, func(s admin.Snapshot) bool { return s.State != admin.SnapshotReady })
	at := slices.IndexFunc(list, func(s admin.Snapshot) bool { return s.Name == name })
	if at < 0 {
		return nil, admin.NoSnapshot(volume, name)
	}
	return list[at:], nil
}

func rollbackLoss(to admin.Snapshot, later []admin.Snapshot) string {
	loss := fmt.Sprintf("this destroys for good every write to volume %s since snapshot %s", to.Volume, to.Name)
	if !to.Taken.IsZero() {
		loss += " of " + localTime(to.Taken)
	}
	var names []string
	for _, s := range later {
		names = append(names, s.Name)
	}
	if len(names) > 0 {
		loss += fmt.Sprintf(", and %s (%s)", words.Count(len(names), "later snapshot"), some(names))
	}
	return loss + fmt.Sprintf("; `causeway volume clone %s NEW` would destroy nothing", to.Export)
}
