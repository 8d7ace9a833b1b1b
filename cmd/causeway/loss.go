package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

// copyChoice is a command that lists some of a server's copies with their risks, asks, and then acts on them.
type copyChoice struct {
	use, short string
	list       func(*admin.Client, context.Context, string) ([]admin.Risk, error)
	act        func(*admin.Client, context.Context, string, []admin.Risk) (admin.Done, error)
	// Each sentence takes the server's name, and the last two a description of the units as well.
	none, warning, done string
	// advice, if set, comes before the risks.
	advice string
	// caution, if set, returns more for the warning.
	caution func([]admin.Risk) string
	// quiet leaves out what serving the copies would lose.
	quiet bool
	// undo, if set, returns lines that say how to take the act back.
	undo func([]admin.Risk) []string
}

func (a *app) chooseCopies(choice copyChoice) *cobra.Command {
	var yes bool
	var volume string
	var units []int
	var cmd *cobra.Command
	cmd = a.operate(choice.use, choice.short, cobra.ExactArgs(1), func(ctx context.Context, c *admin.Client, args []string) error {
		name := args[0]
		if cmd.Flags().Changed("volume") && volume == "" {
			return errors.New("--volume is empty: name a volume, or leave the flag out to act on all")
		}
		if len(units) > 0 && volume == "" {
			return errors.New("--units counts within one volume: name it with --volume")
		}
		risks, err := choice.list(c, ctx, name)
		if err != nil {
			return err
		}
		risks = slices.DeleteFunc(risks, func(r admin.Risk) bool { return volume != "" && (r.Volume != volume || r.InTrash) })
		if len(units) > 0 {
			slices.Sort(units)
			risks = slices.DeleteFunc(risks, func(r admin.Risk) bool {
				_, named := slices.BinarySearch(units, r.Unit.Index())
				return !named
			})
		} else if choice.undo != nil {
			risks = firstCopies(risks)
		}
		if len(risks) == 0 {
			return fmt.Errorf(choice.none, name)
		}
		var details []string
		if choice.advice != "" {
			details = append(details, choice.advice)
		}
		if !choice.quiet {
			details = append(details, riskLines(risks)...)
		}
		warning := fmt.Sprintf(choice.warning, name, describeRisks(risks))
		if choice.caution != nil {
			warning += choice.caution(risks)
		}
		if err := a.confirm(ctx, yes, warning, details...); err != nil {
			return err
		}
		done, err := choice.act(c, ctx, name, risks)
		lines := []string{fmt.Sprintf(choice.done, name, describeRisks(risks))}
		if choice.undo != nil {
			lines = append(lines, choice.undo(risks)...)
			if admin.IsPending(err) { // it has acted, and nothing else tells the way back
				a.notef("%s\n", strings.Join(lines[1:], "\n"))
			}
		}
		return a.committed(done, err, "%s", strings.Join(lines, "\n"))
	})
	cmd.Flags().StringVar(&volume, "volume", "", "act only on the units of the volume of this `name`, and not of a namesake in the trash")
	cmd.Flags().IntSliceVar(&units, "units", nil, "act only on the volume's units with these `numbers`")
	return yesFlag(cmd, &yes)
}

func (a *app) nodeAcceptLoss() *cobra.Command {
	return a.chooseCopies(copyChoice{
		use: "accept-loss SERVER", short: "Release waiting units: serve this server's copies, even if they are old",
		list: (*admin.Client).Stuck, act: (*admin.Client).AcceptLoss,
		none:    "no such unit waits for a decision about %s's copy: `causeway status` names those that do; while it offers that server's copies of other units, accept those first",
		warning: "this may lose acknowledged writes to %[2]s, so every client of those volumes gets errors until it mounts afresh",
		done:    "%s now serves its copies of %s. Unmount those volumes, connect afresh, and check their file systems. If other copies were quarantined, `causeway status` names them.",
	})
}

const noneAside = "%s has no such copy in quarantine: `causeway status` names those that are"

func (a *app) nodeUseAside() *cobra.Command {
	return a.chooseCopies(copyChoice{
		use: "use-aside SERVER", short: "Go back to the quarantined copies on this server",
		list: (*admin.Client).Aside, act: (*admin.Client).UseAside,
		none:    noneAside,
		warning: "this takes %[2]s back to what %[1]s quarantined",
		advice:  "Other units stay as they are. To look without changing the mix, shut out writers first: see docs/runbook.md#compare-a-copy-that-was-set-aside",
		done:    "%s now serves its copies of %s. Those that served until now are quarantined.",
		undo:    changeBack,
	})
}

// firstCopies leaves out a server's second copies, unless it has no others. Changing back quarantines
// the second copies of what was compared, and the next server's command must not return to those.
func firstCopies(risks []admin.Risk) []admin.Risk {
	if first := slices.DeleteFunc(slices.Clone(risks), func(r admin.Risk) bool { return r.Second }); len(first) > 0 {
		return first
	}
	return risks
}

// changeBack returns the commands that undo a use-aside. They name the units, since
// a server may also have copies that were set aside earlier, and are older.
func changeBack(risks []admin.Risk) []string {
	units := map[string][]string{}
	for _, r := range risks {
		command := fmt.Sprintf("causeway node use-aside %s --volume %s", r.Primary, r.Volume)
		if r.InTrash { // by that name, the command would act on a live namesake
			command = fmt.Sprintf("for %s (in the trash): undelete it, and give use-aside %s its name then as --volume, with", r.Volume, r.Primary)
		}
		units[command] = append(units[command], strconv.Itoa(r.Unit.Index()))
	}
	lines := []string{"To change back, run these commands and no others. Keep them until you have chosen:"}
	for _, command := range slices.Sorted(maps.Keys(units)) {
		lines = append(lines, fmt.Sprintf("  %s --units %s", command, strings.Join(units[command], ",")))
	}
	return lines
}

func (a *app) nodeDiscardAside() *cobra.Command {
	return a.chooseCopies(copyChoice{
		use: "discard-aside SERVER", short: "Give up the quarantined copies on this server",
		list: (*admin.Client).Aside, act: (*admin.Client).DiscardAside, quiet: true,
		none:    noneAside,
		warning: "this destroys the copies that %s has quarantined of %s, and any data that only they have",
		done:    "%s gives up the copies that it had quarantined of %s.",
		caution: nameUncompared,
	})
}

func nameUncompared(risks []admin.Risk) string {
	uncompared := slices.DeleteFunc(slices.Clone(risks), func(r admin.Risk) bool { return !r.Uncompared })
	if len(uncompared) == 0 {
		return ""
	}
	return fmt.Sprintf("; those of %s were current when their loss was accepted, and have NOT been compared, or a restore cannot rule that out "+
		"(docs/runbook.md#compare-a-copy-that-was-set-aside)", describeRisks(uncompared))
}

func (a *app) volumeRecover() *cobra.Command {
	var r admin.Recovery
	var yes bool
	cmd := a.operate("recover NAME --size SIZE --unit-size SIZE --stripe SIZE|none", "State the sizes of a volume that a restore found with no description", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if r.Name = args[0]; r.Size == 0 {
				return errNoSize
			}
			stated := "sizes"
			if r.Parent != "" {
				stated = "sizes and parent"
			}
			if err := a.confirm(ctx, yes, "unless these are the volume's "+stated+" it will serve the wrong bytes, and they cannot be stated again"); err != nil {
				return err
			}
			v, err := c.RecoverVolume(ctx, r)
			if err != nil {
				return err
			}
			return a.emit(v, func() {
				a.printf("Recovered %s: %s. Open it to clients with `causeway volume access %[1]s`.\n", v.Name, describeLayout(v))
			})
		})
	sizeFlag(cmd, &r.Size, "size", "the volume's size")
	sizeFlag(cmd, &r.UnitSize, "unit-size", "its unit size, exactly")
	stripeFlags(cmd, &r.Striping, "")
	cmd.Flags().BoolVar(&r.Shared, "shared", false, "it was created with --shared")
	cmd.Flags().StringVar(&r.As, "as", "", "give it this `name`")
	cmd.Flags().StringVar(&r.Parent, "parent", "", "for a clone, the `VOLUME@SNAPSHOT` that it was made from, or lost")
	return yesFlag(cmd, &yes)
}
