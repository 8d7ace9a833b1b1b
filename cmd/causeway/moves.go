package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		pause := func(use, short string, on bool, outcome string) *cobra.Command {
			return a.operate(use, short, cobra.ExactArgs(0), func(ctx context.Context, c *admin.Client, _ []string) error {
				done, err := c.PauseMoves(ctx, on)
				return a.committed(done, err, "%s", outcome)
			})
		}
		return commandGroup("moves", "Watch, pause and resume moves, and approve a rack's evacuation",
			a.movesList(),
			pause("pause", "Pause all moves; they keep what they have copied", true, "Moves are paused. Resyncs go on."),
			pause("resume", "Resume paused moves", false, "Moves may run again."),
			a.movesApproveRack())
	})
}

func (a *app) movesList() *cobra.Command {
	return a.inspect("list", "List moves and resyncs, with their progress", cobra.ExactArgs(0),
		func(ctx context.Context, c *admin.Client, _ []string) error {
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			return a.emit(s.Copies, func() {
				if s.CopyCount > 0 {
					a.printCopies(s, len(s.Copies))
				} else if s.Archives.MovingShards == 0 {
					a.printf("No move or resync is running.\n")
				}
				if n := s.Archives.MovingShards; n > 0 {
					a.printf("Archives are moving %s: see `causeway archive list`.\n", words.Count(n, "shard"))
				}
				if s.MovesPaused {
					a.printf("Moves are paused until `causeway moves resume`.\n")
				}
			})
		})
}

func (a *app) printCopies(s admin.Status, limit int) {
	shown := s.Copies[:min(len(s.Copies), limit)]
	a.table("VOLUME\tUNIT\tWHY\tFROM\tTO\tSENT\tLEFT\tTIME LEFT", func(row func(...any)) {
		for _, c := range shown {
			sent, rest, left := formatSize(c.Sent), formatSize(c.Left), "-"
			if c.Paused { // its sender no longer reports on it
				sent, rest, left = "-", "-", "paused"
			} else if c.SecondsLeft > 0 {
				left = formatSeconds(c.SecondsLeft)
			}
			row(c.Volume, c.Index, c.Cause, orNone(c.From), c.To, sent, rest, left)
		}
	})
	if rest := s.CopyCount - len(shown); rest > 0 {
		a.printf("and %d more: see `causeway placement`.\n", rest)
	}
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds+1) * time.Second).String() }

// moveProgress sums up the moves in a phrase.
func moveProgress(s admin.Status) string {
	if s.MovesPaused {
		return "moves are paused until `causeway moves resume`"
	}
	if s.Units.Moving == 0 {
		return strings.Join(append([]string{"no move is running yet."}, s.Notes...), " ")
	}
	var bytes int64
	var seconds float64
	for _, c := range s.Copies {
		bytes, seconds = bytes+c.Left, max(seconds, c.SecondsLeft)
	}
	progress := words.Count(s.Units.Moving, "move") + " running"
	if seconds > 0 {
		progress += fmt.Sprintf(", with %s and about %s left", formatSize(bytes), formatSeconds(seconds))
	}
	return progress
}

func noWaitFlag(cmd *cobra.Command, noWait *bool) {
	cmd.Flags().BoolVar(noWait, "no-wait", false, "return at once, instead of showing progress until it is done")
}

func (a *app) movesApproveRack() *cobra.Command {
	var withdraw bool
	cmd := a.operate("approve-rack RACK", "Let the units of a whole failed rack move to other racks", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			done, err := c.ApproveRack(ctx, args[0], !withdraw)
			if withdraw {
				return a.committed(done, err, "Rack %s may no longer evacuate.", args[0])
			}
			return a.committed(done, err, "Rack %s may evacuate. Watch it with `causeway moves list`.", args[0])
		})
	cmd.Flags().BoolVar(&withdraw, "withdraw", false, "take the approval back")
	return cmd
}
