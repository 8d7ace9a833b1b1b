package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		cmd := &cobra.Command{Use: "snapshot", Short: "Take, lock, schedule and delete read-only snapshots of volumes"}
		cmd.AddCommand(a.snapshotCreate(), a.snapshotList(), a.snapshotLock(), a.snapshotDelete(), a.snapshotSchedule())
		return cmd
	})
}

// snapshotArgs takes VOLUME NAME, or VOLUME@NAME as the commands for clones and rollbacks do.
func snapshotArgs(cmd *cobra.Command, args []string) error {
	return cobra.ExactArgs(2)(cmd, volumeAndName(args))
}

func volumeAndName(args []string) []string {
	if len(args) == 1 {
		if volume, name, err := splitSnapshot(args[0]); err == nil {
			return []string{volume, name}
		}
	}
	return args
}

func (a *app) snapshotCreate() *cobra.Command {
	var lock time.Duration
	cmd := a.operate("create VOLUME NAME", "Keep a volume as it is now, as the export VOLUME@NAME", snapshotArgs,
		func(ctx context.Context, c *admin.Client, args []string) error {
			args = volumeAndName(args)
			s, err := c.CreateSnapshot(ctx, admin.NewSnapshot{Volume: args[0], Name: args[1], LockSeconds: lock.Seconds()})
			if err != nil {
				return err
			}
			return a.emit(s, func() {
				a.printf("Took %s (%s).\n", s.Export, formatSize(s.Size))
				if lock > 0 {
					a.printf("No command can delete it or its volume for %s.\n", formatDuration(lock))
				}
			})
		})
	lockFlag(cmd, &lock, "lock", "keep it and its volume from every command for this long; nothing undoes that")
	return cmd
}

func (a *app) snapshotList() *cobra.Command {
	return a.inspect("list VOLUME", "List a volume's snapshots, and the space that each holds", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			list, err := c.Snapshots(ctx, args[0])
			if err != nil {
				return err
			}
			return a.emit(list, func() { a.printSnapshots(args[0], list) })
		})
}

func (a *app) printSnapshots(volume string, list []admin.Snapshot) {
	if len(list) == 0 {
		a.printf("Volume %s has no snapshots. `causeway snapshot create %[1]s NAME` takes one.\n", volume)
		return
	}
	var held int64
	a.table("NAME\tSTATE\tTAKEN\tSIZE\tHOLDS\tOWN\tLOCKED\tSCHEDULE", func(row func(...any)) {
		for _, s := range list {
			state, taken, locked := s.State, "-", "-"
			if s.LostUnits > 0 {
				state = words.Count(s.LostUnits, "unit") + " lost"
			}
			if !s.Taken.IsZero() {
				taken = localTime(s.Taken)
			}
			if s.LockedSeconds > 0 {
				locked = "until " + localTime(time.Now().Add(wholeSeconds(s.LockedSeconds)))
			}
			held += s.Held
			row(orNone(s.Name), state, taken, formatSize(s.Size), formatSize(s.Held), formatSize(s.Own), locked,
				orNone(strings.Join(s.Periods, ",")))
		}
	})
	a.printf("They hold %s in each copy, beyond the volume's own data. Deleting one alone frees its OWN.\n", formatSize(held))
	for _, s := range list {
		if len(s.Clones) > 0 {
			a.printf("%s is kept for its %s: %s.\n", s.Name, words.Count(len(s.Clones), "clone"), some(s.Clones))
		}
		if s.IncompleteUnits > 0 && s.Name != "" {
			a.printf("%s was taken after a loss in %s: what had not been written again gives I/O errors.\n", s.Name, words.Count(s.IncompleteUnits, "unit"))
		}
	}
	if silent := list[0].SilentUnits; silent > 0 {
		a.printf("That leaves out %s whose servers did not answer.\n", words.Count(silent, "unit"))
	}
}

func wholeSeconds(seconds float64) time.Duration {
	return time.Duration(math.Ceil(seconds)) * time.Second
}

func (a *app) snapshotLock() *cobra.Command {
	var lock time.Duration
	cmd := a.operate("lock VOLUME NAME --for TIME", "Lock a snapshot, or lengthen its lock; nothing undoes that", snapshotArgs,
		func(ctx context.Context, c *admin.Client, args []string) error {
			args = volumeAndName(args)
			ref := admin.SnapshotRef{Volume: args[0], Name: args[1]}
			done, err := c.LockSnapshot(ctx, admin.SnapshotLock{SnapshotRef: ref, LockSeconds: lock.Seconds()})
			return a.committed(done, err, "No command can delete %s@%s or its volume for %s.", args[0], args[1], formatDuration(lock))
		})
	lockFlag(cmd, &lock, "for", "how long, from now")
	return cmd
}

func (a *app) snapshotDelete() *cobra.Command {
	var yes bool
	return yesFlag(a.operate("delete VOLUME NAME", "Destroy a snapshot, and free its space in the background", snapshotArgs,
		func(ctx context.Context, c *admin.Client, args []string) error {
			args = volumeAndName(args)
			list, err := readySnapshotsFrom(ctx, c, args[0], args[1])
			if err != nil {
				return err
			}
			s := list[0]
			loss := fmt.Sprintf("this destroys snapshot %s for good, and any client that has it open gets I/O errors", s.Export)
			if err := a.confirm(ctx, yes, loss); err != nil {
				return err
			}
			done, err := c.DeleteSnapshot(ctx, admin.SnapshotRef{Volume: s.Volume, Name: s.Name, ID: s.ID})
			return a.committed(done, err, "Deleted %s. Its space is freed in the background.", s.Export)
		}), &yes)
}

func (a *app) snapshotSchedule() *cobra.Command {
	var asked admin.Retention
	var lock time.Duration
	var off, yes bool
	var cmd *cobra.Command
	cmd = a.operate("schedule VOLUME", "Show a volume's schedule of snapshots, or replace it", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			given := slices.ContainsFunc([]string{"hourly", "daily", "weekly", "lock"}, cmd.Flags().Changed)
			if given && off {
				return errors.New("--off ends the schedule, so it goes with no other choice: give one or the other")
			}
			if !given && !off {
				a.acceptStale(c)
			}
			schedule, err := c.SnapshotSchedule(ctx, args[0])
			if err == nil && (given || off) {
				asked.Volume, asked.LockSeconds = args[0], lock.Seconds()
				schedule, err = a.replaceSchedule(ctx, c, asked, yes)
			}
			if err != nil {
				return err
			}
			return a.emit(schedule, func() { a.printSchedule(schedule) })
		})
	cmd.Flags().IntVar(&asked.Hourly, "hourly", 0, "keep this `number` of snapshots, taken on the hour")
	cmd.Flags().IntVar(&asked.Daily, "daily", 0, "keep this `number`, taken at midnight UTC")
	cmd.Flags().IntVar(&asked.Weekly, "weekly", 0, "keep this `number`, taken as Monday begins in UTC")
	lockFlag(cmd, &lock, "lock", "lock each for this long")
	cmd.Flags().BoolVar(&off, "off", false, "take no more, and keep those that there are")
	return yesFlag(cmd, &yes)
}

// replaceSchedule asks first if the volume has more scheduled snapshots of some period than the new schedule keeps.
func (a *app) replaceSchedule(ctx context.Context, c *admin.Client, r admin.Retention, yes bool) (admin.Schedule, error) {
	list, err := c.Snapshots(ctx, r.Volume)
	if err != nil {
		return admin.Schedule{}, err
	}
	doomed := r.Destroys(list)
	if len(doomed) > 0 {
		loss := fmt.Sprintf("this schedule destroys %s (%s) for good, each once it has no lock or clone",
			words.Count(len(doomed), "snapshot"), some(doomed))
		if err := a.confirm(ctx, yes, loss); err != nil {
			return admin.Schedule{}, err
		}
	}
	if yes {
		return c.ScheduleSnapshots(ctx, r)
	}
	return c.ScheduleSnapshotsAsAgreed(ctx, r, doomed)
}

func (a *app) printSchedule(s admin.Schedule) {
	if s.Hourly+s.Daily+s.Weekly == 0 {
		a.printf("Volume %s has no schedule. Set one with --hourly, --daily or --weekly.\n", s.Volume)
		return
	}
	a.printf("Volume %s keeps %d hourly, %d daily and %d weekly snapshots.\n", s.Volume, s.Hourly, s.Daily, s.Weekly)
	if s.LockSeconds > 0 {
		a.printf("Each is locked for %s.\n", formatDuration(wholeSeconds(s.LockSeconds)))
	}
	if !s.Last.IsZero() {
		a.printf("The last was taken at %s.\n", localTime(s.Last))
	}
	if s.Missed > 0 {
		a.printf("It has missed %s.\n", words.Count(s.Missed, "snapshot"))
	}
	if s.Overdue != "" {
		a.printf("One is overdue: %s.\n", s.Overdue)
	}
}

// lockFlag refuses a bare number, which would be seconds where days may have been meant.
func lockFlag(cmd *cobra.Command, p *time.Duration, name, usage string) {
	cmd.Flags().Var(quantityFlag[time.Duration]{p, "duration", quantity.ParseDurationWithUnit, formatDuration}, name, usage)
}
