package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		var volume string
		var all bool
		cmd := a.inspect("placement", "Show which servers hold each unit", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				units, err := c.Placement(ctx, volume)
				if err != nil {
					return err
				}
				return a.emit(units, func() { a.printUnits(units, all) })
			})
		cmd.Flags().StringVar(&volume, "volume", "", "show only the units of the volume of this `name`")
		cmd.Flags().BoolVar(&all, "all", false, "list healthy units too, however many there are")
		return cmd
	})
}

// printUnits lists units. Unless all is set, a long list leaves out the healthy ones.
func (a *app) printUnits(units []admin.Unit, all bool) {
	const long = 500
	hidden := 0
	a.table("VOLUME\tUNIT\tEPOCH\tPRIMARY\tSECONDARY\tSTATE", func(row func(...any)) {
		for _, u := range units {
			state := unitState(u)
			if state == "ok" && len(units) > long && !all {
				hidden++
				continue
			}
			row(orNone(u.Volume), u.Index, u.Epoch, u.Copies[0], orNone(strings.Join(u.Copies[1:], ",")), state)
		}
	})
	if hidden > 0 {
		a.printf("%s not shown: see `causeway placement --all`.\n", words.Count(hidden, "healthy unit"))
	}
}

func unitState(u admin.Unit) string {
	var states []string
	if u.Unavailable && !u.Unknown { // with no leader all are unknown, which would bury the units in known trouble
		states = append(states, "unavailable")
	}
	switch {
	case u.Lost:
		states = append(states, "no current copy")
	case u.Degraded && u.Current > 1:
		states = append(states, "two of three copies")
	case u.Degraded:
		states = append(states, "one copy")
	}
	switch {
	case u.Paused:
		states = append(states, "move to "+u.MovingTo+" paused")
	case u.MovingTo != "":
		states = append(states, "moving to "+u.MovingTo)
	case len(states) == 0:
		return "ok"
	}
	return strings.Join(states, ", ")
}
