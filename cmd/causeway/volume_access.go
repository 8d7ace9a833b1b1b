package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

func (a *app) volumeAccess() *cobra.Command {
	var lists admin.Access
	var edit admin.AccessEdit
	var open, nobody, force, yes bool
	cmd := a.operate("access NAME", "Say who may read and who may write a volume", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) (err error) {
			lists.Name, lists.Open, lists.Force = args[0], open, force
			edit.Name, edit.Force = args[0], force
			replaces := len(lists.Readers)+len(lists.Writers) > 0
			edits := len(edit.AddReaders)+len(edit.AddWriters)+len(edit.Remove) > 0
			if force { // a script has already said yes with this flag, which does nothing but allow the loss
				loss := "a connected writer of " + args[0] + " that this cuts off loses what it has not yet written"
				if err := a.confirm(ctx, yes || !isTerminal(a.stdin), loss); err != nil {
					return err
				}
			}
			var v admin.AccessChange
			switch {
			case nobody && !edits && !replaces && !open:
				lists.Readers = []string{cluster.Nobody}
				v, err = c.SetAccess(ctx, lists)
			case edits && !nobody && !replaces && !open:
				v, err = c.EditAccess(ctx, edit)
			case !edits && !nobody && replaces != open:
				v, err = c.SetAccess(ctx, lists)
			default:
				err = errors.New("say who may use the volume in one way: --writers and --readers replace both lists, " +
					"--add-writer, --add-reader and --remove change one entry, --open lets in every admitted client, and --nobody none")
			}
			a.warnOfAdmissions(v.StillAdmitted) // even if it is pending
			if err != nil {
				return err
			}
			a.warnOfNames(lists.Readers, lists.Writers, edit.AddReaders, edit.AddWriters)
			a.warnOfOverruled(v.Volume)
			return a.emit(v, func() {
				a.printf("Access to %s: %s.\n", v.Name, describeAccess(v.Volume))
				a.printUnheard(v.Unheard)
			})
		})
	accessFlags(cmd, &lists.Readers, &lists.Writers)
	cmd.Flags().StringSliceVar(&edit.AddReaders, "add-reader", nil, "let this `identity` only read, and keep the other entries")
	cmd.Flags().StringSliceVar(&edit.AddWriters, "add-writer", nil, "let this `identity` read and write, and keep the other entries")
	cmd.Flags().StringSliceVar(&edit.Remove, "remove", nil, "take this `identity` off its list")
	cmd.Flags().BoolVar(&open, "open", false, "empty both lists, so that every client that a gateway admits may write")
	cmd.Flags().BoolVar(&nobody, "nobody", false, "shut every client out")
	cmd.Flags().BoolVar(&force, "force", false, "go ahead even if that cuts off a connected writer, which loses what it has not yet written")
	letWriteFlag(cmd, &edit.LetWrite)
	return yesFlag(cmd, &yes)
}

func letWriteFlag(cmd *cobra.Command, letWrite *bool) {
	cmd.Flags().BoolVar(letWrite, "let-write", false, "take a reader off even if a group or network of writers then lets it write")
}

func (a *app) warnOfAdmissions(still []admin.Admission) {
	for _, admission := range still {
		a.notef("warning: all the same, %s\n", admission.String())
	}
	if len(still) == placement.MaxAdmissions {
		a.notef("warning: there may be more, which `causeway volume list` and `causeway group show` would show\n")
	}
}

func (a *app) warnOfOverruled(v admin.Volume) {
	if len(v.Overruled) > 0 {
		a.notef("warning: %s may only read %s, since a group of readers wins over a group of writers: list by name any that should write\n", some(v.Overruled), v.Name)
	}
}
