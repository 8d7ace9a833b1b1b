package main

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/backup/place"
	"causeway/internal/base/quantity"
	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

// The commands in this file need no place.

func (a *app) backupExpect() *cobra.Command {
	var e admin.BackupExpectation
	var within string
	var all bool
	var cmd *cobra.Command
	cmd = a.operate("expect VOLUME... --within DURATION [--to PLACE]", "Have status and an alert name a volume whose latest backup is too old", cobra.ArbitraryArgs,
		func(ctx context.Context, c *admin.Client, args []string) (err error) {
			if all == (len(args) > 0) {
				return usageError(cmd, errors.New("name some volumes, or else give --all"))
			}
			if e.None == (within != "") {
				return usageError(cmd, errors.New("give either --within or --none"))
			}
			if e.WithinSeconds, err = secondsIn(within); err != nil {
				return err
			}
			if cmd.Flags().Changed("to") {
				if e.Place == "" {
					return errors.New("--to is empty: name a place, or leave the flag out")
				}
				if e.Place, err = place.Canonical(e.Place); err != nil {
					return err
				}
			}
			if e.Volumes = args; all {
				if e.Volumes, err = volumeNames(ctx, c); err != nil {
					return err
				}
			}
			done, err := c.ExpectBackups(ctx, e)
			if e.None {
				return a.committed(done, err, "No backup of %s to %s is expected, and the last is forgotten.", some(e.Volumes), placeOrAny(e.Place))
			}
			return a.committed(done, err, "The latest backup of %s to %s must be under %s old.", some(e.Volumes), placeOrAny(e.Place), wholeSeconds(e.WithinSeconds))
		})
	cmd.Flags().StringVar(&within, "within", "", "the `age` that the latest backup's snapshot may have, such as 36h")
	cmd.Flags().StringVar(&e.Place, "to", "", "count only the backups to this `place`")
	cmd.Flags().BoolVar(&all, "all", false, "take every volume that there is now")
	cmd.Flags().BoolVar(&e.None, "none", false, "expect none, and forget the last backup and failure; without --to, at every place")
	return cmd
}

func secondsIn(duration string) (float64, error) {
	if duration == "" {
		return 0, nil
	}
	d, err := quantity.ParseDurationWithUnit(duration)
	return d.Seconds(), err
}

func volumeNames(ctx context.Context, c *admin.Client) (names []string, _ error) {
	volumes, err := c.Volumes(ctx)
	for _, v := range volumes {
		names = append(names, v.Name)
	}
	if err == nil && len(names) == 0 {
		err = errors.New("there is no volume yet")
	}
	return names, err
}

func placeOrAny(name string) string { return cmp.Or(name, "any place") }

func (a *app) backupStatus() *cobra.Command {
	return a.inspect("status [VOLUME]", "Show when volumes were last backed up, and which are overdue or failing", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			states, err := c.VolumeBackups(ctx, cmp.Or(append(args, "")...))
			if err != nil {
				return err
			}
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			return a.emit(states, func() {
				a.printBackupStates(states)
				if unwatched := s.Volumes - s.Backups.Expected; len(args) == 0 && unwatched > 0 {
					a.printf("No backup is expected of %s: see `causeway backup expect`.\n", words.Count(unwatched, "volume"))
				}
			})
		})
}

func (a *app) printBackupStates(states []admin.BackupState) {
	if len(states) == 0 {
		a.printf("The cluster has been told of no backup.\n")
		return
	}
	a.table("VOLUME\tPLACE\tLATEST\tWITHIN\tSTATE", func(row func(...any)) {
		for _, b := range states {
			within := "-"
			if b.WithinSeconds > 0 {
				within = wholeSeconds(b.WithinSeconds).String()
			}
			row(b.Volume, printable(placeOrAny(b.Place)), timeOrNever(b.Taken), within, describeBackupState(b))
		}
	})
	for _, b := range states {
		if b.Failure != "" {
			a.printf("%s to %s failed at %s: %s\n", b.Volume, printable(b.Place), localTime(b.Failed), printable(b.Failure))
		}
		if b.Damaged > 0 {
			a.printf("%s has %s in %s: `causeway backup list` names the bad objects, and the next backup replaces them.\n",
				b.Volume, words.Count(b.Damaged, "damaged backup"), printable(b.Place))
		}
	}
}

func (a *app) printVolumeBackups(states []admin.BackupState) {
	for _, b := range states {
		a.printf("Latest backup to %s: %s (%s).\n", printable(placeOrAny(b.Place)), timeOrNever(b.Taken), describeBackupState(b))
	}
}

func describeBackupState(b admin.BackupState) string {
	var faults []string
	if b.Overdue {
		faults = append(faults, "overdue")
	}
	if b.Failure != "" {
		faults = append(faults, "failed")
	}
	if b.Damaged > 0 {
		faults = append(faults, strconv.Itoa(b.Damaged)+" damaged")
	}
	switch {
	case len(faults) > 0:
		return strings.Join(faults, ", ")
	case b.WithinSeconds == 0:
		return "not expected"
	case b.Taken.IsZero():
		return "not yet due"
	}
	return "current"
}

func timeOrNever(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return localTime(t)
}

// printable escapes the control characters of a text that may come from an S3 server.
func printable(text string) string {
	for _, r := range text {
		if !strconv.IsPrint(r) {
			return strconv.Quote(text)
		}
	}
	return text
}
