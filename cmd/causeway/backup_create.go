package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
	"causeway/internal/backup/volumes"
	"causeway/internal/base/quantity"
)

// backupCreation has the flags of `backup create`.
type backupCreation struct {
	*app
	options    backup.Options
	recipients recipientFlags
	noReadBack bool
	// within is nil without its flag.
	within *string
}

func (a *app) backupCreate() *cobra.Command {
	c := &backupCreation{app: a}
	cmd := a.backupCommand("create VOLUME[@SNAPSHOT] --to PLACE", "Back up a volume, copying only what has changed since its last backup there",
		"to", cobra.ExactArgs(1), c.run)
	cmd.Flags().BoolVar(&c.options.Full, "full", false, "copy all the data, and share nothing with earlier backups")
	cmd.Flags().BoolVar(&c.noReadBack, "no-read-back", false, "trust a directory's disk, which is faster; verify the backup later")
	cmd.Flags().StringVar(&c.options.StorageClass, "storage-class", "", "store the data in this S3 `class`, such as STANDARD_IA or DEEP_ARCHIVE")
	cmd.Flags().BoolVar(&c.options.Plain, "plain", false, "do not encrypt, though the last backup there was encrypted")
	cmd.Flags().Func("within", "have the cluster raise the alarm once the latest backup there has this `age`", func(text string) error {
		c.within = &text // a bad one is refused only after the backup
		return nil
	})
	c.recipients.add(cmd)
	cmd.MarkFlagsMutuallyExclusive("plain", "recipient")
	cmd.MarkFlagsMutuallyExclusive("plain", "recipients-file")
	return cmd
}

// run tells the cluster of any outcome, from the moment that it knows the volume.
// A watch that cannot be set is a failure too, since nothing else would show that. But it does not hold up the backup.
func (c *backupCreation) run(ctx context.Context, r *backupRun) error {
	archive, err := r.archive()
	if err != nil {
		return err
	}
	watch, err := c.backupWatch(ctx, r, r.volume)
	if err != nil {
		return err
	}
	unwatched := c.expect(ctx, watch)
	var result struct {
		backup.Backup
		// Resumed has the interrupted backups that were finished first.
		Resumed []backup.Backup `json:"resumed,omitempty"`
	}
	c.options.Snapshot, c.options.Resumed = r.which, func(b backup.Backup) { result.Resumed = append(result.Resumed, b) }
	result.Backup, err = c.create(ctx, r, archive)
	if err == nil {
		c.tell(ctx, func(ctx context.Context) error {
			return cmp.Or(watch.Made(ctx, result.Backup), watch.Survey(ctx, archive, false))
		})
	}
	if err == nil && unwatched != nil {
		err = fmt.Errorf("backup %s is made, but no alarm will follow a missed one, since --within (a timer's WITHIN) failed: %w", result.Ref(), unwatched)
	}
	if err != nil {
		c.tell(ctx, func(ctx context.Context) error { return watch.Failed(ctx, err) })
		return err
	}
	return c.emit(result, func() {
		for _, b := range result.Resumed {
			c.printMade("Finished the interrupted", b, r)
		}
		c.printMade("Made the", result.Backup, r)
		c.printf("The next is incremental if snapshot %s stays.\n", result.Snapshot.Name)
	})
}

func (c *backupCreation) expect(ctx context.Context, watch *volumes.Watch) error {
	if c.within == nil {
		return nil
	}
	within, err := quantity.ParseDurationWithUnit(*c.within)
	if err != nil {
		return err
	}
	return watch.Expect(ctx, within)
}

func (c *backupCreation) create(ctx context.Context, r *backupRun, archive *backup.Archive) (b backup.Backup, _ error) {
	cluster, err := c.backupCluster(ctx)
	if err != nil {
		return b, err
	}
	source, err := cluster.Source(ctx, r.volume)
	if err != nil {
		return b, err
	}
	if c.options.Recipients, err = c.recipients.read(); err != nil {
		return b, err
	}
	directory, isDirectory := r.place.(*place.Directory)
	if isDirectory {
		directory.NoReadBack = c.noReadBack
		if err := directory.Make(); err != nil {
			return b, fmt.Errorf("cannot store backups in %s: %w", directory.Path, err)
		}
	}
	r.showProgress(ctx, "copied")
	b, err = archive.Create(ctx, source, c.options)
	r.quiet()
	if err == nil && isDirectory {
		err = directory.CheckPath()
	}
	return b, err
}

func (c *backupCreation) printMade(verb string, b backup.Backup, r *backupRun) {
	kind := "incremental"
	if b.Base == "" {
		kind = "full"
	}
	if len(b.Recipients) > 0 {
		kind += ", encrypted"
	}
	c.printf("%s %s backup %s. It has %s of data, and added %s to %s.\n", verb, kind, b.Ref(), formatSize(b.Data), formatSize(b.Added), r.place.Name(""))
}
