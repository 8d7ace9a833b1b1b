package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// serverGroup is the servers that --rack or --machine names.
type serverGroup struct{ rack, machine string }

func (g *serverGroup) machineFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&g.machine, "machine", "", "take all the servers of this `machine`")
}

// or returns the group's servers, or if no flag was given, the names.
func (g *serverGroup) or(ctx context.Context, c *admin.Client, names []string) ([]string, error) {
	if *g == (serverGroup{}) {
		return names, nil
	}
	nodes, err := c.Nodes(ctx)
	racks := map[string]bool{}
	for _, n := range nodes {
		if n.Role == cluster.Server && (n.Rack == g.rack || n.Machine == g.machine) {
			names, racks[n.Rack] = append(names, n.Name), true
		}
	}
	switch {
	case err != nil || len(racks) == 1:
		return names, err
	case len(racks) > 1:
		return nil, fmt.Errorf("%s are in several racks, and all name the machine %s: name the servers instead", some(names), g.machine)
	case g.rack != "":
		return nil, fmt.Errorf("no server is in a rack %q: `causeway node list` lists the racks", g.rack)
	}
	return nil, fmt.Errorf("no server is on a machine %q: `causeway node list` lists the machines", g.machine)
}

// nodesOr returns the records of the group's servers, or if no flag was given, of the names.
func (g *serverGroup) nodesOr(ctx context.Context, c *admin.Client, names []string) (nodes []admin.Node, err error) {
	if names, err = g.or(ctx, c, names); err != nil {
		return nil, err
	}
	for _, name := range names {
		n, err := findNode(ctx, c, name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// forEachNode runs a command for one node after another. If one is refused, the error says which were done before it.
func forEachNode(nodes []admin.Node, participle string, command func(admin.Node) (admin.Done, error)) (done admin.Done, err error) {
	for i, n := range nodes {
		if done, err = command(n); err != nil && i > 0 {
			return done, fmt.Errorf("%w (already %s: %s)", err, participle, namesOf(nodes[:i]))
		} else if err != nil {
			return done, err
		}
	}
	return done, nil
}

func mapNodes(nodes []admin.Node, f func(admin.Node) string) (texts []string) {
	for _, n := range nodes {
		texts = append(texts, f(n))
	}
	return texts
}

func namesOf(nodes []admin.Node) string {
	return strings.Join(mapNodes(nodes, func(n admin.Node) string { return n.Name }), ", ")
}

// serversOrAll refuses an empty name, which a script's unset variable gives, and which would mean every server.
func serversOrAll(cmd *cobra.Command, args []string) error {
	if slices.Contains(args, "") {
		return errors.New("the server's name is empty: give one, or leave it out for the whole cluster")
	}
	for _, name := range []string{"rack", "machine"} {
		switch {
		case !cmd.Flags().Changed(name):
		case cmd.Flag(name).Value.String() == "":
			return fmt.Errorf("the %s's name is empty: give one", name)
		case len(args) > 0:
			return fmt.Errorf("give either servers or --%s", name)
		}
	}
	if cmd.Flags().Changed("rack") && cmd.Flags().Changed("machine") {
		return errors.New("give either --rack or --machine")
	}
	return nil
}

// nodeOrMachine takes one name, or --machine.
func nodeOrMachine(cmd *cobra.Command, args []string) error {
	if cmd.Flags().Changed("machine") {
		return serversOrAll(cmd, args)
	}
	return cobra.ExactArgs(1)(cmd, args)
}
