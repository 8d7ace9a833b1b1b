package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/node"
)

func init() {
	for _, role := range []cluster.Role{cluster.Manager, cluster.Server, cluster.Gateway} {
		register(func(a *app) *cobra.Command { return runNodeCommand(a, role) })
	}
}

func runNodeCommand(a *app, role cluster.Role) *cobra.Command {
	var path string
	var check bool
	cmd := &cobra.Command{
		Use:     string(role),
		Short:   "Run one " + string(role) + " in the foreground",
		Long:    "Run one " + string(role) + " in the foreground, until SIGTERM. It logs to standard error.\ndocs/deployment.md shows its settings file.",
		GroupID: groupNode,
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			settings, err := config.LoadNode(path, role)
			if err != nil {
				return err
			}
			if check {
				if err := a.checkNode(cmd.Context(), settings); err != nil {
					return err
				}
				self := settings.Self
				return a.emit(map[string]string{"name": self.Name, "role": string(role), "address": self.Addr, "rack": self.Rack, "dir": settings.Dir},
					func() { a.printf("The settings are good: %s %s at %s.\n", role, self.Name, self.Addr) })
			}
			if a.json {
				settings.Log.Format = "json"
			}
			return node.Run(cmd.Context(), settings, readBuild().Version, a.stderr)
		},
	}
	cmd.Flags().StringVar(&path, "settings", "/etc/causeway/"+string(role)+".toml", "this node's settings `file`")
	cmd.Flags().BoolVar(&check, "check", false, "check the settings, the credential, that the data disk is mounted and fit, and a server's directory and ports, and its rack, name and revocation if a manager answers; start nothing")
	return cmd
}

func (a *app) checkNode(ctx context.Context, settings *config.Node) error {
	if settings.Self.Role != cluster.Server {
		return node.CheckDisk(settings)
	}
	managersAnswer := true
	for _, server := range settings.Servers() {
		err := node.CheckDisk(server)
		if err == nil {
			err = node.CheckRack(ctx, server)
		}
		if !errors.Is(err, node.ErrNoManager) && err != nil {
			return err
		}
		managersAnswer = managersAnswer && err == nil
	}
	if !managersAnswer {
		a.notef("note: %v, so the rack will be compared with the cluster's only when the server joins\n", node.ErrNoManager)
	}
	return node.CheckPorts(ctx, settings)
}
