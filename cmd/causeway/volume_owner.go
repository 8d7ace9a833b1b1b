package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

func (a *app) volumeRelease() *cobra.Command {
	var yes, noBar, force bool
	cmd := a.operate("release NAME", "Take a volume from its owner, and bar that identity from writing to it", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			v, err := c.Volume(ctx, args[0])
			if err != nil {
				return err
			}
			from := some(writersOf(v))
			if noBar {
				from = some(distinct(slices.Concat(writersOf(v), v.Away, v.Outdated)))
			}
			if from == "" { // an earlier release may not have reached every server
				if err := a.checkFence(ctx, c, v.Name, force); err != nil {
					return err
				}
				return a.emit(v, func() { a.printf("Nobody owns %s, so there was nothing to release.\n", v.Name) })
			}
			loss := fmt.Sprintf("this takes volume %s from %s: if it is still mounted there, what has not been written yet is lost", v.Name, from)
			var details []string
			if noBar {
				details = append(details, "With --no-bar, a mount that reconnects may write from its outdated cache and destroy the file system.")
			}
			if err := a.confirm(ctx, yes, loss, details...); err != nil {
				return err
			}
			if v, err = c.ReleaseVolume(ctx, v, admin.Releasing{NoBar: noBar, Force: force}); err != nil {
				return err
			}
			if force {
				if err := a.checkFence(ctx, c, v.Name, force); err != nil {
					return err
				}
			}
			return a.emit(v, func() {
				a.printf("Released %s from %s.\n", v.Name, from)
				a.printBarred(v)
			})
		})
	cmd.Flags().BoolVar(&noBar, "no-bar", false, "let the old owner write again; only if it is known to have unmounted the volume")
	cmd.Flags().BoolVar(&force, "force", false, "go ahead though some servers are out of reach, and may go on taking the old owner's writes")
	return yesFlag(cmd, &yes)
}

// checkFence fails, or with force warns, while a server may still take the writes of a volume's earlier writers.
func (a *app) checkFence(ctx context.Context, c *admin.Client, volume string, force bool) error {
	servers, err := c.Unfenced(ctx, volume)
	if err != nil || len(servers) == 0 {
		return err
	}
	risk := fmt.Sprintf("%s may still take writes to %s from an earlier owner", some(servers), volume)
	if !force {
		return fmt.Errorf("%s: bring those servers back in reach, or stop that workstation and add --force", risk)
	}
	a.notef("Warning: %s. Stop that workstation before another mounts the volume.\n", risk)
	return nil
}

func (a *app) volumeReadmit() *cobra.Command {
	return a.operate("readmit NAME IDENTITY", "Let an identity that `volume show` lists as barred or outdated write to a volume again", cobra.ExactArgs(2),
		func(ctx context.Context, c *admin.Client, args []string) error {
			v, err := c.Readmit(ctx, args[0], args[1])
			if err != nil {
				return err
			}
			a.notef("Warning: unmount %s on %s first, if it is still mounted there: an earlier mount would write from its outdated cache and destroy the file system.\n", v.Name, args[1])
			return a.emit(v, func() {
				a.printf("%s may write to %s again, from its next connection.\n", args[1], v.Name)
				a.printBarred(v)
			})
		})
}

// writersOf returns the identities that a release would take a volume from.
func writersOf(v admin.Volume) (identities []string) {
	if v.Owner != nil {
		return []string{v.Owner.Identity}
	}
	for _, w := range v.Sharers {
		identities = append(identities, w.Identity)
	}
	return distinct(identities)
}

func distinct(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

func (a *app) printOwnership(v admin.Volume) {
	switch {
	case v.Shared:
		a.printf("Shared, so it has no owner. Writers: %s.\n", orNone(some(writersOf(v))))
	case v.Owner == nil:
		a.printf("Owner: none. The next client to write takes it.\n")
	case v.Owner.Connected:
		a.printf("Owner: %s, connected through %s.\n", v.Owner.Identity, v.Owner.Gateway)
	default:
		a.printf("Owner: %s, not connected (last through %s). Others can only read, until it disconnects in order or you run `causeway volume release %s`.\n",
			v.Owner.Identity, v.Owner.Gateway, v.Name)
	}
	away := slices.DeleteFunc(slices.Clone(v.Away), func(identity string) bool { return v.Owner != nil && identity == v.Owner.Identity })
	if len(away) > 0 {
		a.printf("Lost a writable connection, and may write until another client does: %s.\n", some(away))
	}
	a.printBarred(v)
}

func (a *app) printBarred(v admin.Volume) {
	if len(v.Barred) > 0 {
		a.printf("Barred from writing: %s. Once one has unmounted the volume, run `causeway volume readmit %s IDENTITY`.\n", some(v.Barred), v.Name)
	}
	if len(v.Outdated) > 0 {
		a.printf("Outdated, since another wrote after they lost a connection: %s. They can only read. Once one has unmounted the volume, run `causeway volume readmit %s IDENTITY`.\n",
			some(v.Outdated), v.Name)
	}
}
