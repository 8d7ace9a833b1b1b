package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/control/admin"
)

// completeNames has the shell offer the cluster's own names, to the commands that take one.
func (a *app) completeNames(root *cobra.Command) {
	nodes := completer(a, (*admin.Client).Nodes, func(n admin.Node) string { return n.Name })
	volumes := completer(a, (*admin.Client).Volumes, func(v admin.Volume) string { return v.Name })
	trash := completer(a, (*admin.Client).Trash, func(v admin.TrashedVolume) string { return v.Name })
	groups := completer(a, (*admin.Client).Groups, func(g admin.Group) string { return g.Name })
	settings := completer(a, (*admin.Client).Settings, func(s admin.Setting) string { return s.Name })
	for path, complete := range map[string]cobra.CompletionFunc{
		"node drain": nodes, "node undrain": nodes, "node remove": nodes, "node disk-lost": nodes, "node accept-loss": nodes, "node give-up": nodes,
		"node use-aside": nodes, "node discard-aside": nodes, "volume recover": volumes,
		"maintenance on": nodes, "maintenance off": nodes,
		"volume show": volumes, "volume resize": volumes, "volume access": volumes, "volume delete": volumes,
		"volume release": volumes, "volume readmit": volumes, "volume set": volumes, "volume rename": volumes,
		"group show": groups, "group set": groups, "group add": groups, "group remove": groups, "group delete": groups,
		"volume undelete": trash, "volume empty-trash": trash,
		"snapshot create": volumes, "snapshot list": volumes, "snapshot delete": volumes, "snapshot lock": volumes,
		"snapshot schedule": volumes, "backup create": volumes, "settings get": settings,
	} {
		cmd, _, _ := root.Find(strings.Fields(path))
		cmd.ValidArgsFunction = complete
	}
}

// completer offers names for a command's only argument, or none if the managers do not answer at once.
func completer[T any](a *app, list func(*admin.Client, context.Context) ([]T, error), name func(T) string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if c, err := admin.Open(a.dir); err == nil && len(args) == 0 {
			ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
			defer cancel()
			c.AcceptStale = true
			items, _ := list(c, ctx)
			for _, item := range items {
				names = append(names, name(item))
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}
