package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
)

// backupCreation has the flags of `backup create`.
type backupCreation struct {
	*app
	options    backup.Options
	recipients recipientFlags
	noReadBack bool
}

func (a *app) backupCreate() *cobra.Command {
	c := &backupCreation{app: a}
	cmd := a.backupCommand("create VOLUME[@SNAPSHOT] --to PLACE", "Back up a volume, copying only what has changed since its last backup there",
		"to", cobra.ExactArgs(1), c.run)
	cmd.Flags().BoolVar(&c.options.Full, "full", false, "copy all the data, and share nothing with earlier backups")
	cmd.Flags().BoolVar(&c.noReadBack, "no-read-back", false, "trust a directory's disk, which is faster; verify the backup later")
	cmd.Flags().StringVar(&c.options.StorageClass, "storage-class", "", "store the data in this S3 `class`, such as STANDARD_IA or DEEP_ARCHIVE")
	cmd.Flags().BoolVar(&c.options.Plain, "plain", false, "do not encrypt, though the last backup there was encrypted")
	c.recipients.add(cmd)
	cmd.MarkFlagsMutuallyExclusive("plain", "recipient")
	cmd.MarkFlagsMutuallyExclusive("plain", "recipients-file")
	return cmd
}

// run tells the cluster of any outcome but an interruption, from the moment that it knows the volume.
func (c *backupCreation) run(ctx context.Context, r *backupRun) error {
	archive, err := r.archive()
	if err != nil {
		return err
	}
	name, err := place.Canonical(r.address)
	if err != nil {
		return err
	}
	cluster, err := c.backupCluster(ctx)
	if err != nil {
		return err
	}
	source, err := cluster.Source(ctx, r.volume)
	if err != nil {
		return err
	}
	var result struct {
		backup.Backup
		// Resumed has the interrupted backups that were finished first.
		Resumed []backup.Backup `json:"resumed,omitempty"`
	}
	c.options.Snapshot, c.options.Resumed = r.which, func(b backup.Backup) { result.Resumed = append(result.Resumed, b) }
	result.Backup, err = c.create(ctx, r, archive, source)
	if ctx.Err() == nil {
		if untold := cluster.Report(ctx, source, name, result.Backup, err); untold != nil {
			c.notef("The cluster has not been told how this backup ended: %v.\n", untold)
		}
	}
	if err != nil {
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

func (c *backupCreation) create(ctx context.Context, r *backupRun, archive *backup.Archive, source backup.Source) (b backup.Backup, err error) {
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
