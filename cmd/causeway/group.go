package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func init() {
	register(func(a *app) *cobra.Command {
		return commandGroup("group", "Keep groups of clients, which access lists take as @NAME", a.groupList(), a.groupShow(), a.groupDelete(),
			a.groupChange("set NAME [MEMBER...]", "Make a group of names and networks, or replace its members", 1, setMembers),
			a.groupChange("add NAME MEMBER...", "Add names or networks to a group", 2, addMembers),
			a.groupChange("remove NAME MEMBER...", "Take members out of a group, on all its volumes at once", 2, removeMembers))
	})
}

// groupName also takes a name as an access list shows it.
func groupName(arg string) string { return strings.TrimPrefix(arg, cluster.GroupPrefix) }

type memberChange func(context.Context, *admin.Client, admin.GroupMembers) (admin.GroupChange, error)

func setMembers(ctx context.Context, c *admin.Client, g admin.GroupMembers) (admin.GroupChange, error) {
	return c.SetGroup(ctx, g)
}

func addMembers(ctx context.Context, c *admin.Client, g admin.GroupMembers) (admin.GroupChange, error) {
	return c.EditGroup(ctx, admin.GroupEdit{Name: g.Name, Add: g.Members, Force: g.Force})
}

func removeMembers(ctx context.Context, c *admin.Client, g admin.GroupMembers) (admin.GroupChange, error) {
	return c.EditGroup(ctx, admin.GroupEdit{Name: g.Name, Remove: g.Members, Force: g.Force, LetWrite: g.LetWrite})
}

func (a *app) groupChange(use, short string, leastArgs int, change memberChange) *cobra.Command {
	var force, letWrite, yes bool
	cmd := a.operate(use, short, cobra.MinimumNArgs(leastArgs), func(ctx context.Context, c *admin.Client, args []string) error {
		g := admin.GroupMembers{Name: groupName(args[0]), Force: force, LetWrite: letWrite}
		for _, arg := range args[1:] {
			g.Members = append(g.Members, strings.Split(arg, ",")...)
		}
		if force { // as for `volume access`
			loss := "a connected writer that this cuts off from any volume loses what it has not yet written"
			if err := a.confirm(ctx, yes || !isTerminal(a.stdin), loss); err != nil {
				return err
			}
		}
		changed, err := change(ctx, c, g)
		a.warnOfAdmissions(changed.StillAdmitted) // even if it is pending
		if err != nil {
			return err
		}
		if !strings.HasPrefix(use, "remove") {
			a.warnOfNames(g.Members)
		}
		return a.emit(changed, func() {
			a.printf("Saved group %s.\n", g.Name)
			a.printUnheard(changed.Unheard)
		})
	})
	cmd.Flags().BoolVar(&force, "force", false, "go ahead even if that cuts off a connected writer, which loses what it has not yet written")
	if !strings.HasPrefix(use, "add") {
		letWriteFlag(cmd, &letWrite)
	}
	return yesFlag(cmd, &yes)
}

func (a *app) groupList() *cobra.Command {
	return a.inspect("list", "List the groups", cobra.ExactArgs(0), func(ctx context.Context, c *admin.Client, _ []string) error {
		groups, err := c.Groups(ctx)
		if err != nil {
			return err
		}
		return a.emit(groups, func() {
			a.table("NAME\tMEMBERS\tVOLUMES", func(row func(...any)) {
				for _, g := range groups {
					row(g.Name, len(g.Members), len(g.Volumes))
				}
			})
		})
	})
}

func (a *app) groupShow() *cobra.Command {
	return a.inspect("show NAME", "Show a group's members, and the volumes that name it", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			groups, err := c.Groups(ctx)
			if err != nil {
				return err
			}
			at := slices.IndexFunc(groups, func(g admin.Group) bool { return g.Name == groupName(args[0]) })
			if at < 0 {
				return fmt.Errorf("there is no group %q: `causeway group list` shows them", args[0])
			}
			g := groups[at]
			return a.emit(g, func() {
				a.printf("members: %s\nvolumes: %s\n", orNone(strings.Join(g.Members, ", ")), orNone(strings.Join(g.Volumes, ", ")))
			})
		})
}

func (a *app) groupDelete() *cobra.Command {
	return a.operate("delete NAME", "Delete a group that no volume names", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			done, err := c.DeleteGroup(ctx, groupName(args[0]))
			return a.committed(done, err, "Deleted group %s.", groupName(args[0]))
		})
}
