package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func (a *app) volumeRelease() *cobra.Command {
	var yes bool
	var owner string
	var how admin.Releasing
	cmd := a.operate("release {NAME | --owner IDENTITY}", "Take a volume from its owner, and bar that identity from writing to it", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if (owner == "") == (len(args) == 0) {
				return errors.New("name either one volume, or with --owner one identity")
			}
			if owner != "" {
				return a.releaseOwned(ctx, c, owner, how, yes)
			}
			v, err := c.Volume(ctx, args[0])
			if err != nil {
				return err
			}
			from := releasedFrom(v, how)
			if from == "" { // an earlier release may not have reached every server
				if err := checkFence(ctx, c, v.Name); err != nil {
					return err
				}
				if err := c.ForgetSilentClients(ctx, v.Name); err != nil {
					return err
				}
				return a.emit(v, func() {
					a.printf("Nobody owns %s, so there was nothing to release. The gateways that answered have forgotten its silent readers.\n", v.Name)
				})
			}
			if err := a.confirmRelease(ctx, yes, how, "volume "+v.Name, from); err != nil {
				return err
			}
			after, err := c.ReleaseVolume(ctx, v, how)
			if err != nil {
				return err
			}
			return a.emit(after, func() { a.printReleased(after, cmp.Or(clearedBy(v, after, how), "nobody")) })
		})
	cmd.Flags().StringVar(&owner, "owner", "", "release every volume that this `identity` owns; a certificate's name covers its tags")
	cmd.Flags().BoolVar(&how.NoBar, "no-bar", false, "let the old owner write again, and any client that lost a connection; only if they are known to have unmounted the volume")
	cmd.Flags().BoolVar(&how.Force, "force", false, "go ahead though some servers are out of reach, and may go on taking the old owner's writes; the command then acts, and yet fails")
	return yesFlag(cmd, &yes)
}

// releaseOwned releases one volume after another, and goes on past those that fail.
func (a *app) releaseOwned(ctx context.Context, c *admin.Client, owner string, how admin.Releasing, yes bool) error {
	volumes, err := c.Volumes(ctx)
	if err != nil {
		return err
	}
	meant := func(identity string) bool { return identity == owner || cluster.Principal(identity) == owner }
	owned := func(v admin.Volume) bool { return v.Owner != nil && meant(v.Owner.Identity) }
	for _, v := range volumes {
		if owned(v) || !slices.ContainsFunc(slices.Concat(v.Released, v.Barred), meant) {
			continue
		}
		if err := checkFence(ctx, c, v.Name); err != nil { // an earlier release may not have reached every server
			return err
		}
	}
	if left := sharedWith(volumes, meant); len(left) > 0 {
		a.notef("Warning: a shared volume has no owner, so %s may still write to %s. `causeway volume release NAME` takes one from all of its writers.\n", owner, some(left))
	}
	volumes = slices.DeleteFunc(volumes, func(v admin.Volume) bool { return !owned(v) })
	if len(volumes) == 0 {
		return a.emit(volumes, func() { a.printf("%s owns no volume, so there was nothing to release.\n", owner) })
	}
	var names, from []string
	for _, v := range volumes {
		names, from = append(names, v.Name), append(from, releasedFrom(v, how))
	}
	if err := a.confirmRelease(ctx, yes, how, some(names), some(distinct(from))); err != nil {
		return err
	}
	var failures []string
	for i, v := range volumes {
		if volumes[i], err = c.ReleaseVolume(ctx, v, how); err != nil {
			failures = append(failures, fmt.Sprintf("%s: %v", v.Name, err))
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("released %d of %d volumes; %s", len(volumes)-len(failures), len(volumes), strings.Join(failures, "; "))
	}
	return a.emit(volumes, func() {
		for _, v := range volumes {
			a.printReleased(v, owner)
		}
	})
}

// sharedWith names the shared volumes that have such a writer, or may have one that a restore has forgotten.
func sharedWith(volumes []admin.Volume, meant func(identity string) bool) (names []string) {
	for _, v := range volumes {
		if v.Shared && (v.UnlistedSharers || slices.ContainsFunc(slices.Concat(writersOf(v), v.Away), meant)) {
			names = append(names, v.Name)
		}
	}
	return names
}

func releasedFrom(v admin.Volume, how admin.Releasing) string {
	if how.NoBar && (v.Restricted || v.UnlistedSharers || v.UnlistedClients) {
		return some(append(distinct(slices.Concat(writersOf(v), v.Away, v.Outdated)), "any client from before the restore"))
	}
	if how.NoBar {
		return some(distinct(slices.Concat(writersOf(v), v.Away, v.Outdated)))
	}
	if v.UnlistedSharers {
		return some(append(distinct(slices.Concat(writersOf(v), v.Away)), "any client from before the restore"))
	}
	if v.Shared {
		return some(distinct(slices.Concat(writersOf(v), v.Away)))
	}
	return some(writersOf(v))
}

// clearedBy leaves out the clients that a release has kept.
func clearedBy(before, after admin.Volume, how admin.Releasing) string {
	before.Outdated = slices.DeleteFunc(slices.Clone(before.Outdated), func(identity string) bool { return slices.Contains(after.Outdated, identity) })
	if how.NoBar && !before.InUse {
		before.Away = slices.DeleteFunc(slices.Clone(before.Away), func(identity string) bool { return slices.Contains(after.Away, identity) })
	}
	if how.NoBar && after.UnlistedClients {
		before.Restricted, before.UnlistedSharers, before.UnlistedClients = false, false, false
	}
	return releasedFrom(before, how)
}

func (a *app) confirmRelease(ctx context.Context, yes bool, how admin.Releasing, what, from string) error {
	var details []string
	if how.NoBar {
		details = append(details, "With --no-bar, a mount that reconnects may write from its outdated cache and destroy the file system.")
	}
	return a.confirm(ctx, yes, fmt.Sprintf("this takes %s from %s: if it is still mounted there, what has not been written yet is lost", what, from), details...)
}

func (a *app) printReleased(v admin.Volume, from string) {
	a.printf("Released %s from %s.\n", v.Name, from)
	a.printBarred(v)
}

func (a *app) volumeSet() *cobra.Command {
	var shared bool
	var copies int
	var cmd *cobra.Command
	cmd = a.operate("set NAME --shared[=false]", "Change whether a volume is shared", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if cmd.Flags().Changed("copies") {
				return a.setCopies(ctx, c, args[0], copies)
			}
			v, err := c.SetShared(ctx, args[0], shared)
			if err != nil {
				return err
			}
			return a.emit(v, func() { a.printSharing(v) })
		})
	cmd.Flags().BoolVar(&shared, "shared", false, "allow several writers at once, as a live migration needs; not while the volume is open")
	copiesFlag(cmd, &copies)
	cmd.MarkFlagsOneRequired("shared", "copies")
	cmd.MarkFlagsMutuallyExclusive("shared", "copies")
	return cmd
}

func (a *app) setCopies(ctx context.Context, c *admin.Client, name string, copies int) error {
	v, err := c.SetCopies(ctx, name, copies)
	if err != nil {
		return err
	}
	return a.emit(v, func() {
		a.printf("%s keeps %d copies. Its units follow one by one: see `causeway volume show %[1]s`.\n", v.Name, copies)
	})
}

func (a *app) printSharing(v admin.Volume) {
	if v.Shared {
		a.printf("%s is shared. Nothing stops two machines from mounting it, which destroys an ordinary file system.\n", v.Name)
	} else {
		a.printf("%s is not shared. The first client to write owns it.\n", v.Name)
	}
	a.printBarred(v)
}

// checkFence fails while a server may still take the writes of a volume's earlier writers.
func checkFence(ctx context.Context, c *admin.Client, volume string) error {
	servers, err := c.Unfenced(ctx, volume)
	if err != nil || len(servers) == 0 {
		return err
	}
	return fmt.Errorf("%s may still take writes to %s from an earlier owner: bring those servers back in reach, "+
		"or stop that workstation before another mounts the volume", some(servers), volume)
}

func (a *app) volumeReadmit() *cobra.Command {
	var yes bool
	cmd := a.operate("readmit NAME IDENTITY", "Let an identity that is barred or outdated write to a volume again", cobra.ExactArgs(2),
		func(ctx context.Context, c *admin.Client, args []string) error {
			volume, identity := args[0], args[1]
			if _, err := c.Volume(ctx, volume); err != nil {
				return err
			}
			risk := fmt.Sprintf("if %s still has %s mounted, or is resumed from a saved state, it will write from its old cache and destroy the file system", identity, volume)
			if err := a.confirm(ctx, yes, risk); err != nil {
				return err
			}
			v, err := c.Readmit(ctx, volume, identity)
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printf("%s may write to %s again, from its next connection.\n", identity, v.Name)
				a.printBarred(v)
			})
		})
	return yesFlag(cmd, &yes)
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

func describeOwner(v admin.Volume) string {
	switch {
	case v.Owner == nil:
		return "-"
	case v.Owner.Connected:
		return v.Owner.Identity
	case v.Owner.GatewayDown:
		return v.Owner.Identity + " (its gateway is down)"
	}
	return v.Owner.Identity + " (not connected)"
}

func (a *app) printOwnership(v admin.Volume) {
	since := ""
	if v.OwnerSince != nil {
		since = " since " + v.OwnerSince.Local().Format(time.DateTime)
	}
	var absence string
	if v.Owner != nil && v.Owner.GatewayDown {
		absence = fmt.Sprintf("which may still be connected, if %s is only cut off", v.Owner.Gateway)
	} else if v.Owner != nil {
		absence = fmt.Sprintf("not connected%s (last through %s)", since, v.Owner.Gateway)
	}
	switch {
	case v.Shared:
		a.printf("Shared, so it has no owner. Writers: %s.\n", orNone(some(writersOf(v))))
	case v.Owner == nil:
		a.printf("Owner: none. The next client to write takes it.\n")
	case v.Owner.Connected:
		a.printf("Owner: %s, connected through %s%s.\n", v.Owner.Identity, v.Owner.Gateway, since)
	case v.OwnerUntagged:
		a.printf("Owner: %s, %s. It has no tag, so it cannot be told from another client, and even its own return can only read. "+
			"Once it has unmounted the volume or ended, run `causeway volume release %s --no-bar`, and have it open %[3]s/TAG from then on.\n", v.Owner.Identity, absence, v.Name)
	default:
		a.printf("Owner: %s, %s. Others can only read, until it disconnects in order or you run `causeway volume release %s`. "+
			"That bars it: add --no-bar if it has ended and is to start afresh, as a crashed guest is.\n",
			v.Owner.Identity, absence, v.Name)
	}
	away := slices.DeleteFunc(slices.Clone(v.Away), func(identity string) bool { return v.Owner != nil && identity == v.Owner.Identity })
	if len(away) > 0 && v.Shared {
		a.printf("Lost a writable connection or left as a guest, and may write until the volume is released: %s.\n", some(away))
	} else if len(away) > 0 {
		a.printf("Not connected, and may return and write until another client does: %s.\n", some(away))
	}
	a.printBarred(v)
}

// vouchedFor names the plain clients that a restore lets write.
func vouchedFor(v admin.Volume) string {
	clients := v.Vouched
	if v.VouchedGuest != "" {
		clients = slices.Concat([]string{"the guest of " + v.VouchedGuest + " (but no tool with that identity)"}, clients)
	}
	return cmp.Or(some(clients), "none")
}

func (a *app) printBarred(v admin.Volume) {
	if len(v.Barred) > 0 {
		a.printf("Barred from writing: %s. Once one has unmounted the volume, run `causeway volume readmit %s IDENTITY`.\n", some(v.Barred), v.Name)
	}
	if v.Restricted {
		a.printf("Since the managers were restored, the only plain clients that may write are: %s. Once another with a tag or a certificate has unmounted the volume, run `causeway volume readmit %s IDENTITY`. "+
			"Once all have, `causeway volume release %[2]s --no-bar` of the idle volume ends this.\n", vouchedFor(v), v.Name)
	}
	if len(v.Outdated) > 0 {
		a.printf("Outdated, since another wrote after they opened the volume, or they had an earlier one of its name: %s. They can only read. "+
			"Once one has unmounted the volume, give it a new tag, or run `causeway volume readmit %s IDENTITY`.\n",
			some(v.Outdated), v.Name)
	}
	if slices.ContainsFunc(slices.Concat(v.Barred, v.Outdated), cluster.IsAddress) {
		if v.Restricted {
			a.printf("Since the restore, `readmit` refuses an address that is not among those that may write. Once all clients have unmounted, run `causeway volume release %s --no-bar`, "+
				"and then `readmit` if the address is still listed.\n", v.Name)
		}
		a.printf("A client can change its address, so until then others with no certificate may need a tag to write: open %s/TAG.\n", v.Name)
	}
}
