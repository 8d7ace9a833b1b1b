package main

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/testbed/lab"
)

const nodesHelp = "Name nodes as s1, g1-40, h3 (a machine), r2 (a rack), servers, gateways, managers, all, or a comma list of these."

func init() {
	register(func(a *app) *cobra.Command {
		cmd := &cobra.Command{Use: "lab", Short: "Look at a lab's nodes, and break and repair them", Long: "Look at a lab's nodes, and break and repair them.\n" + nodesHelp, GroupID: groupLab}
		cmd.AddCommand(labNodesCommand(a), labInfoCommand(a), labCutCommand(a), labHealCommand(a), labThrottleCommand(a),
			labStartCommand(a), labAddCommand(a), labSuperviseCommand(a),
			a.labAction("kill", "Killed", "End nodes with SIGKILL, as a crash would", (*lab.Lab).Kill),
			a.labAction("stop", "Stopped", "End nodes with SIGTERM, as a reboot would", (*lab.Lab).Stop),
			a.labAction("pause", "Paused", "Freeze nodes with SIGSTOP", (*lab.Lab).Pause),
			a.labAction("resume", "Resumed", "Wake paused nodes", (*lab.Lab).Resume),
			a.labAction("wipe", "Stopped and erased", "Kill nodes and erase their disks; they stay stopped", (*lab.Lab).Wipe),
			a.labAction("remove", "Removed", "Stop nodes and leave them out of the lab; their directories stay", (*lab.Lab).Remove))
		return cmd
	})
}

// withLab opens the lab in --dir for a command.
func (a *app) withLab(f func(*cobra.Command, *lab.Lab, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		l, err := lab.Open(a.dir)
		if err != nil {
			return err
		}
		return f(cmd, l, args)
	}
}

// labDone says what a command did or, under --json, how the lab now stands.
func (a *app) labDone(l *lab.Lab, format string, args ...any) (err error) {
	var info lab.Info
	if a.json {
		if info, err = l.Info(); err != nil {
			return err
		}
	}
	return a.emit(info, func() { a.printf(format+"\n", args...) })
}

func (a *app) completeLabNodes(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	names := []string{"managers", "servers", "gateways"}
	if l, err := lab.Open(a.dir); err == nil {
		nodes, _ := l.Nodes()
		for _, n := range nodes {
			names = append(names, n.Name, n.Machine)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), cobra.ShellCompDirectiveNoFileComp
}

func (a *app) labAction(verb, past, short string, act func(*lab.Lab, string) error) *cobra.Command {
	return &cobra.Command{
		Use:               verb + " NODE",
		Short:             short,
		Long:              short + ".\n" + nodesHelp,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeLabNodes,
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, args []string) error {
			nodes := strings.Join(args, ",")
			if err := act(l, nodes); err != nil {
				return err
			}
			return a.labDone(l, "%s %s.", past, nodes)
		}),
	}
}

func labStartCommand(a *app) *cobra.Command {
	return a.labAction("start", "Started", "Start stopped nodes, on whatever their directories hold", func(l *lab.Lab, nodes string) error {
		if err := l.Start(nodes); err != nil {
			return err
		}
		chosen, err := l.Select(nodes)
		if err != nil {
			return err
		}
		for _, n := range chosen {
			if n.Paused {
				a.notef("warning: %s is paused: wake it with `causeway lab resume %[1]s`\n", n.Name)
				return nil
			}
		}
		return waitAlive(l, nodes)
	})
}

// waitAlive catches a node that gives up at once. Joining may rightly take for ever,
// but a node opens its directory only after its ports, so that gets a moment too.
func waitAlive(l *lab.Lab, nodes string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	if err := l.WaitAlive(ctx, nodes); err != nil {
		return err
	}
	moment, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if l.WaitJoined(moment, nodes) == nil {
		return nil
	}
	return l.WaitAlive(ctx, nodes)
}

func labAddCommand(a *app) *cobra.Command {
	var rack, machine string
	cmd := &cobra.Command{
		Use:       "add manager|server|gateway",
		Short:     "Make and start one more node",
		Args:      cobra.ExactArgs(1),
		ValidArgs: []string{"manager", "server", "gateway"},
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, args []string) error {
			n, err := l.AddOn(cluster.Role(args[0]), rack, machine)
			if err == nil {
				err = waitAlive(l, n.Name)
			}
			if err != nil {
				return err
			}
			return a.emit(n, func() {
				a.printLabNodes([]lab.Node{n})
				if n.Role == cluster.Manager {
					a.printf("Next, admit it: causeway managers add %s %s\n", n.Name, n.Address)
				}
			})
		}),
	}
	cmd.Flags().StringVar(&rack, "rack", "", "a server's rack, which may be new (default: the next in turn)")
	cmd.Flags().StringVar(&machine, "machine", "", "a server's machine, such as h1, which may be new (default: one to itself)")
	return cmd
}

func labNodesCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "nodes [NODE]",
		Short:             "List the lab's nodes, with their processes and addresses",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: a.completeLabNodes,
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, args []string) error {
			nodes, err := l.Select(append(args, "all")[0])
			if err != nil {
				return err
			}
			return a.emit(nodes, func() { a.printLabNodes(nodes) })
		}),
	}
}

func (a *app) printLabNodes(nodes []lab.Node) {
	a.table("NAME\tROLE\tRACK\tMACHINE\tIP\tPID\tSTATE\tNBD\tISCSI\tMETRICS", func(row func(...any)) {
		for _, n := range nodes {
			pid, state := strconv.Itoa(n.PID), "running"
			if n.PID == 0 {
				pid, state = "-", "stopped"
			} else if n.Paused {
				state = "paused"
			}
			if n.Throttle != 0 {
				state += ", held to " + formatSize(n.Throttle) + "/s"
			}
			row(n.Name, n.Role, orNone(n.Rack), n.Machine, n.IP, pid, state, orNone(n.NBD), orNone(n.ISCSI), "http://"+n.Health+"/metrics")
		}
	})
}

func labSuperviseCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:    "supervise",
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return lab.Supervise(cmd.Context(), a.dir, slog.New(slog.NewTextHandler(a.stderr, nil)))
		},
	}
}
