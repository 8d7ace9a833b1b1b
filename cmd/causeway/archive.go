package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		return commandGroup("archive", "Keep an erasure-coded copy of a volume, which survives three lost disks",
			a.archiveCreate(), a.archiveList(), a.archiveShards(), a.archiveVerify(), a.archiveDelete(), a.archiveUndelete())
	})
}

// splitArchive takes VOLUME, or VOLUME@NAME.
func splitArchive(arg string) (admin.ArchiveRef, error) {
	volume, name, ok := cluster.SplitExport(arg)
	if !ok || volume == "" {
		return admin.ArchiveRef{}, fmt.Errorf("%q lacks a name: give VOLUME, or VOLUME@NAME", arg)
	}
	return admin.ArchiveRef{Volume: volume, Name: name}, nil
}

func (a *app) archiveCreate() *cobra.Command {
	var spec admin.NewArchive
	var dryRun, noWait bool
	cmd := a.operate("create VOLUME[@SNAPSHOT]", "Archive a volume as it is now, or a snapshot of it", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			ref, err := splitArchive(args[0])
			if err != nil {
				return err
			}
			spec.Volume, spec.Snapshot = ref.Volume, ref.Name
			plan, err := c.PlanArchive(ctx, spec)
			if err != nil {
				return err
			}
			if dryRun {
				return a.emit(plan, func() { a.printf("%s", describeArchivePlan(plan)) })
			}
			a.notef("%s", describeArchivePlan(plan))
			spec.Snapshot, spec.Code = plan.Snapshot, plan.Code
			made, err := c.CreateArchive(ctx, spec)
			if err == nil && !noWait {
				made, err = a.awaitArchive(ctx, c, made)
			}
			if err != nil {
				return err
			}
			return a.emit(made, func() { a.printCreated(made) })
		})
	cmd.Flags().BoolVar(&spec.KeepCopies, "keep-copies", false, "keep the volume's replicated blocks too (required)")
	cmd.Flags().StringVar(&spec.Code, "code", "", "8+3, which needs four racks, or 6+3 (default: the first that fits)")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only say what it needs")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the encoding has begun")
	return cmd
}

func describeArchivePlan(p admin.ArchivePlan) string {
	what := "a new snapshot of " + p.Volume
	if p.Snapshot != "" {
		what = "snapshot " + cluster.SnapshotExport(p.Volume, p.Snapshot)
	}
	if !p.Taken.IsZero() {
		what += " of " + localTime(p.Taken)
	}
	survives := "any three lost disks, or a rack"
	if spare := cluster.Parity - p.MostInRack; spare > 0 {
		survives += " and " + words.Count(spare, "disk")
	}
	return fmt.Sprintf("The archive of %s has up to %s of data. It needs about %s, and frees nothing, since the copies are kept.\n"+
		"Coded %s on %s in %s, it survives %s. Later writes are not in it.\n",
		what, formatSize(p.Data), formatSize(p.Needs), p.Code, words.Count(p.Servers, "server"), words.Count(p.Racks, "rack"), survives)
}

// awaitArchive shows its progress.
func (a *app) awaitArchive(ctx context.Context, c *admin.Client, made admin.Archive) (admin.Archive, error) {
	var waited string
	err := a.follow(ctx, func() (progress string, done bool, _ error) {
		all, err := c.Archives(ctx, "") // the volume may be renamed meanwhile
		if err != nil {
			return "", false, err
		}
		i := slices.IndexFunc(all, func(o admin.Archive) bool { return o.Name == made.Name })
		if i < 0 {
			return "", false, errors.New("the archive was deleted before it was ready")
		}
		made, progress = all[i], describeProgress(all[i])
		if made.Waits != "" && made.Waits == waited { // a moment's wait is no news
			progress += "; it waits because " + made.Waits
		}
		waited = made.Waits
		return progress, made.State != admin.ArchiveEncoding, nil
	})
	if err == nil && made.State == admin.ArchiveFailed {
		err = fmt.Errorf("archive %s@%s %s", made.Volume, made.Name, made.Note())
	}
	return made, err
}

func describeProgress(x admin.Archive) string {
	return fmt.Sprintf("%s encoded, %s compared", percentDone(x.Encoded, x.Data), percentDone(x.Compared, x.Data))
}

func percentDone(part, whole int64) string {
	return fmt.Sprintf("%d%%", int(100*float64(part)/float64(max(whole, 1))))
}

func (a *app) printCreated(x admin.Archive) {
	if x.State != admin.ArchiveReady {
		a.printf("Began %s@%s. `causeway archive list %[1]s` shows its progress.\n", x.Volume, x.Name)
		return
	}
	a.printf("Archived %s of data in %s, as the read-only export %s.\n", formatSize(x.Data), formatSize(x.Stored), x.Export)
	a.printf("It no longer needs snapshot %s@%s.\n", x.Volume, x.Snapshot)
}

func (a *app) archiveList() *cobra.Command {
	return a.inspect("list [VOLUME]", "List archives, and how many more lost disks each survives", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			list, err := c.Archives(ctx, strings.Join(args, ""))
			if err != nil {
				return err
			}
			return a.emit(list, func() { a.printArchives(list) })
		})
}

func (a *app) printArchives(list []admin.Archive) {
	if len(list) == 0 {
		a.printf("There are no archives. `causeway archive create VOLUME --keep-copies` makes one.\n")
		return
	}
	a.table("ARCHIVE\tSTATE\tSNAPSHOT\tCODE\tDATA\tSTORED\tSPARE\tMOVING\tVERIFIED", func(row func(...any)) {
		for _, x := range list {
			spare, verified := "-", "-"
			if !x.Verified.IsZero() {
				verified = localTime(x.Verified)
			}
			if x.State == admin.ArchiveReady || x.State == admin.ArchiveDeleted {
				spare = fmt.Sprintf("%d of %d", max(x.Spare, 0), cluster.Parity)
			}
			row(cluster.SnapshotExport(x.Volume, x.Name), describeArchiveState(x), x.Snapshot, x.Code,
				formatSize(x.Data), formatSize(x.Stored), spare, x.Moving, verified)
		}
	})
	for _, x := range list {
		if note := x.Note(); note != "" {
			a.printf("%s@%s %s.\n", x.Volume, x.Name, note)
		}
	}
}

func (a *app) archiveShards() *cobra.Command {
	return a.inspect("shards VOLUME[@ARCHIVE]", "Show which servers have an archive's shards", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			ref, err := splitArchive(args[0])
			if err != nil {
				return err
			}
			sets, err := c.ArchiveSets(ctx, ref)
			if err != nil {
				return err
			}
			return a.emit(sets, func() {
				a.table("SET\tOFFSET\tSPARE\tDATA\tPARITY", func(row func(...any)) {
					for i, set := range sets {
						k := len(set.Shards) - cluster.Parity
						row(i, formatSize(set.Offset), max(set.Spare, 0), describeShards(set.Shards[:k]), describeShards(set.Shards[k:]))
					}
				})
			})
		})
}

func describeShards(shards []admin.Shard) string {
	var texts []string
	for _, s := range shards {
		text := orNone(s.Server)
		if s.State != "whole" {
			text += "(" + s.State + ")"
		}
		if s.MovingTo != "" {
			text += ">" + s.MovingTo
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

func describeArchiveState(x admin.Archive) string {
	switch {
	case x.State == admin.ArchiveEncoding:
		return describeProgress(x)
	case x.KeptSeconds != nil:
		return "deleted, kept until " + localTime(time.Now().Add(wholeSeconds(*x.KeptSeconds)))
	case x.State == admin.ArchiveReady && x.UnreadableSets > 0:
		return "unreadable"
	}
	return x.State
}

// printArchiveOf is a line of `volume show`.
func (a *app) printArchiveOf(v admin.Volume) {
	if p := v.ParentArchive; p != nil && p.Note() != "" {
		a.printf("Its parent %s.\n", p.Note())
	}
	x := v.Archive
	switch {
	case x == nil:
	case x.Note() != "":
		a.printf("Archive: %s@%s %s.\n", x.Volume, x.Name, x.Note())
	case x.State == admin.ArchiveEncoding:
		a.printf("Archive: %s@%s is not ready yet: %s.\n", x.Volume, x.Name, describeProgress(*x))
	default:
		a.printf("Archive: %s has snapshot %s, coded %s in %s, and survives %s.\n",
			x.Export, x.Snapshot, x.Code, formatSize(x.Stored), words.Count(x.Spare, "lost disk"))
	}
}

// describeArchiveCounts is a line of `status`.
func describeArchiveCounts(c admin.ArchiveCounts) string {
	text := fmt.Sprintf("%d ready, with %s of data in %s", c.Ready, formatSize(c.Data), formatSize(c.Stored))
	switch {
	case c.Unreadable > 0:
		text += fmt.Sprintf("; %d cannot be read in full", c.Unreadable)
	case c.Spare != nil && *c.Spare <= 0:
		text += "; the weakest has no shard to spare"
	case c.Spare != nil:
		text += fmt.Sprintf("; all survive %s", words.Count(*c.Spare, "more lost disk"))
	}
	for _, more := range []struct {
		count int
		what  string
	}{{c.Encoding, "encoding"}, {c.Failed, "failed"}, {c.MovingShards, "of their shards moving"}} {
		if more.count > 0 {
			text += fmt.Sprintf("; %d %s", more.count, more.what)
		}
	}
	return text
}

func (a *app) archiveVerify() *cobra.Command {
	return a.operate("verify VOLUME[@ARCHIVE]", "Read every shard from its disk, and check the parity", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			ref, err := splitArchive(args[0])
			if err != nil {
				return err
			}
			var shown string
			v, err := c.VerifyArchive(ctx, ref, func(v admin.Verification) {
				if percent := percentDone(v.Read, v.Total); percent != shown {
					a.notef("Verifying: %s of %s (%s).\n", formatSize(v.Read), formatSize(v.Total), percent)
					shown = percent
				}
			})
			if err != nil {
				return err
			}
			err = a.emit(v, func() {
				if v.Sound {
					a.printf("Every shard was read, and is right: %s of data.\n", formatSize(v.Total))
				}
			})
			return errors.Join(err, findings(v))
		})
}

func findings(v admin.Verification) error {
	met := fmt.Sprintf("%s and %s", words.Count(v.UnreadShards, "unreadable shard"), words.Count(v.BadBlocks, "bad block"))
	switch {
	case v.Sound:
		return nil
	case v.WrongRows > 0:
		return fmt.Errorf("the parity is wrong in %s: make the archive again while the volume has its copies", words.Count(v.WrongRows, "row"))
	case v.UnreadSets > 0:
		return fmt.Errorf("%s of shards could not be read, because %s: see `causeway archive list`", words.Count(v.UnreadSets, "set"), v.Cause)
	case v.LostRows > 0:
		return fmt.Errorf("%s cannot be decoded, with %s: bring back any server that is away, and see `causeway archive list`",
			words.Count(v.LostRows, "row"), met)
	}
	return fmt.Errorf("all the data can be read, but the archive has %s: `causeway archive list` follows the repair", met)
}

func (a *app) archiveDelete() *cobra.Command {
	var now, yes bool
	cmd := a.operate("delete VOLUME[@ARCHIVE]", "Move an archive to the trash, or give up one that is not ready", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			x, err := archiveToDelete(ctx, c, args[0])
			if err != nil {
				return err
			}
			export, unready := cluster.SnapshotExport(x.Volume, x.Name), x.State == admin.ArchiveEncoding || x.State == admin.ArchiveFailed
			if !unready {
				if err := a.confirmArchiveDeletion(ctx, c, x, now, yes); err != nil {
					return err
				}
			}
			done, err := c.DeleteArchive(ctx, admin.ArchiveRef{Volume: x.Volume, Name: x.Name}, now)
			if now || unready {
				return a.committed(done, err, "Destroyed %s.", export)
			}
			return a.committed(done, err, "Moved %s to the trash, where it keeps its space. `causeway archive undelete %[1]s` brings it back.", export)
		})
	cmd.Flags().BoolVar(&now, "now", false, "destroy it, and free its space at once")
	return yesFlag(cmd, &yes)
}

func (a *app) confirmArchiveDeletion(ctx context.Context, c *admin.Client, x admin.Archive, now, yes bool) error {
	export := cluster.SnapshotExport(x.Volume, x.Name)
	loss := fmt.Sprintf("this destroys archive %s for good, with %s of data", export, formatSize(x.Data))
	if !now {
		kept, err := trashFor(ctx, c)
		if err != nil {
			return err
		}
		loss = fmt.Sprintf("this moves archive %s to the trash, which destroys its %s of data after %s", export, formatSize(x.Data), kept)
	}
	if x.State == admin.ArchiveReady {
		loss += ", and any client that reads it gets I/O errors"
	}
	return a.confirm(ctx, yes, loss)
}

func archiveToDelete(ctx context.Context, c *admin.Client, arg string) (admin.Archive, error) {
	ref, err := splitArchive(arg)
	if err != nil {
		return admin.Archive{}, err
	}
	list, err := c.Archives(ctx, ref.Volume)
	if err != nil {
		return admin.Archive{}, err
	}
	for _, x := range list {
		if x.Name == ref.Name || ref.Name == "" && x.State != admin.ArchiveDeleted {
			return x, nil
		}
	}
	return admin.Archive{}, fmt.Errorf("%s names no archive that can be deleted: see `causeway archive list %s`", arg, ref.Volume)
}

func (a *app) archiveUndelete() *cobra.Command {
	return a.operate("undelete VOLUME[@ARCHIVE]", "Bring an archive back from the trash", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			ref, err := splitArchive(args[0])
			if err != nil {
				return err
			}
			done, err := c.UndeleteArchive(ctx, ref)
			return a.committed(done, err, "The archive of %s is back.", ref.Volume)
		})
}

// archivesAtRisk has a line for each archive that cannot do without some servers which are away.
func archivesAtRisk(ctx context.Context, c *admin.Client, nodes []admin.Node) (lines []string, _ error) {
	if !slices.ContainsFunc(nodes, func(n admin.Node) bool { return n.Shards > 0 }) {
		return nil, nil
	}
	all, err := c.Archives(ctx, "")
	for _, x := range all {
		needed := func(n admin.Node) bool { return slices.Contains(x.Servers, n.Name) }
		if x.Spare >= 0 || x.State != admin.ArchiveReady || !slices.ContainsFunc(nodes, needed) {
			continue
		}
		line := fmt.Sprintf("%s: part of it has too few shards left, and is lost unless one of %s comes back with its disk.", x.Export, some(x.Servers))
		lines = append(lines, line)
	}
	return lines, err
}
