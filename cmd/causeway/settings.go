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
		return commandGroup("settings", "Show and change the cluster's windows, thresholds and budgets", a.settingsGet(), a.settingsSet())
	})
}

func (a *app) settingsGet() *cobra.Command {
	cmd := a.inspect("get [NAME]", "Show every setting, or one's value", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			settings, err := c.Settings(ctx)
			if err != nil {
				return err
			}
			if len(args) == 0 {
				return a.emit(settings, func() {
					a.table("NAME\tVALUE\tDEFAULT\tMEANING", func(row func(...any)) {
						for _, s := range settings {
							row(s.Name, s.Value, s.Default, s.Meaning)
						}
					})
				})
			}
			s, err := settingNamed(settings, args[0])
			if err != nil {
				return err
			}
			return a.emit(s, func() { a.printf("%s\n", s.Value) })
		})
	cmd.Aliases = []string{"list"}
	return cmd
}

func settingNamed(settings []admin.Setting, name string) (admin.Setting, error) {
	i := slices.IndexFunc(settings, func(s admin.Setting) bool { return s.Name == name })
	if i < 0 {
		return admin.Setting{}, fmt.Errorf("there is no setting %q: `causeway settings get` lists them", name)
	}
	return settings[i], nil
}

func (a *app) settingsSet() *cobra.Command {
	return a.operate("set NAME=VALUE...", "Change settings, all or none, on every node at once", cobra.MinimumNArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			values := map[string]string{}
			var understood []string
			for _, arg := range args {
				name, value, ok := strings.Cut(arg, "=")
				if !ok {
					return fmt.Errorf("%q has no value: write NAME=VALUE, such as window=3s", arg)
				}
				if _, twice := values[name]; twice {
					return fmt.Errorf("%s is given twice: keep one", name)
				}
				meaning, err := cluster.ReadSetting(name, value)
				if err != nil {
					return err
				}
				values[name], understood = value, append(understood, name+"="+meaning)
			}
			done, err := c.Set(ctx, values)
			if err == nil && values["copies"] == "3" {
				a.notef("warning: three copies are not offered yet: read docs/known-issues.md#three-copies before you create a volume\n")
			}
			return a.committed(done, err, "Set %s.", strings.Join(understood, ", "))
		})
}
