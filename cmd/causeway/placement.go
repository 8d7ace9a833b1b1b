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
				return a.emit(units, func() { a.printUnits(units, len(units), all) })
			})
		cmd.Flags().StringVar(&volume, "volume", "", "show only the units of the volume of this `name`")
		cmd.Flags().BoolVar(&all, "all", false, "list healthy units too, however many there are")
		return cmd
	})
}

// longUnitList is the length past which a list leaves out the healthy units.
const longUnitList = 500

// unitsToShow spares the managers the units that would not be printed.
func (a *app) unitsToShow(ctx context.Context, c *admin.Client, v admin.Volume) ([]admin.Unit, error) {
	if !a.json && v.Units.Total > longUnitList {
		units, err := c.NotableUnits(ctx, v.Name)
		if !admin.IsUnknownOperation(err) {
			return units, err
		}
	}
	return c.Placement(ctx, v.Name)
}

// printUnits lists some of so many units. The rest are healthy.
func (a *app) printUnits(units []admin.Unit, total int, all bool) {
	hidden := total - len(units)
	a.table("VOLUME\tUNIT\tEPOCH\tPRIMARY\tSECONDARY\tSTATE", func(row func(...any)) {
		for _, u := range units {
			state := unitState(u)
			if state == "ok" && total > longUnitList && !all {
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
	case u.SecondDisk() != "":
		states = append(states, "one copy", "new writes also on "+u.Deputy)
	case u.Degraded:
		states = append(states, "one copy")
	}
	if u.OfferedLog != "" {
		states = append(states, "a closed log on "+u.OfferedLog)
	}
	if u.InheritedCurrent == 1 {
		states = append(states, "inherited data on one copy")
	} else if u.InheritedCurrent > 1 {
		states = append(states, "inherited data on two copies")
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
