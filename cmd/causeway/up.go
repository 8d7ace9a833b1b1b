package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"causeway/internal/cluster"
	"causeway/internal/testbed/lab"
)

func init() {
	register(upCommand)
	register(downCommand)
}

func upCommand(a *app) *cobra.Command {
	var o lab.Options
	cmd := &cobra.Command{
		Use:     "up",
		Short:   "Start a lab: a whole cluster on this machine, one process a node",
		Long:    "Start a lab: a whole cluster on this machine, one process a node, with production timings.\nOn a used --dir it restarts that cluster with its data.",
		GroupID: groupLab,
		Args:    cobra.ExactArgs(0),
	}
	counts := map[string]*int{"managers": &o.Managers, "racks": &o.Racks, "servers": &o.Servers, "gateways": &o.Gateways,
		"disks": &o.Disks}
	cmd.Flags().IntVar(&o.Managers, "managers", 3, "how many managers")
	cmd.Flags().IntVar(&o.Racks, "racks", 3, "how many racks the servers are dealt to")
	cmd.Flags().IntVar(&o.Servers, "servers", 6, "how many storage servers in all")
	cmd.Flags().BoolVar(&o.OneProcess, "one-process", false, "run each machine's servers in one process")
	cmd.Flags().IntVar(&o.Disks, "disks", 1, "how many of the servers share each machine")
	cmd.Flags().IntVar(&o.Gateways, "gateways", 3, "how many gateways")
	cmd.Flags().BoolVar(&o.Detach, "detach", false, "return once the cluster serves, and leave it running")
	sizeFlag(cmd, &o.Capacity, "capacity", "what each server may store (default: all of the disk)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for name, count := range counts {
			if *count < 1 {
				return fmt.Errorf("a lab cannot have %d %s: give a larger number", *count, name)
			} else if !cmd.Flags().Changed(name) {
				*count = 0 // a used directory keeps its own
			}
		}
		o.Dir, o.Warn = a.dir, func(text string) { a.notef("warning: %s\n", text) }
		l, err := lab.Up(cmd.Context(), o)
		if err != nil {
			return err
		}
		info, err := l.Info()
		if err == nil {
			err = a.emit(info, func() { a.printWelcome(cmd, info, o.Detach) })
		}
		if o.Detach {
			return err
		}
		if err == nil {
			l.WaitDown(cmd.Context())
		}
		return errors.Join(err, l.Down())
	}
	return cmd
}

func (a *app) printWelcome(cmd *cobra.Command, info lab.Info, detached bool) {
	count := map[cluster.Role]int{}
	for _, n := range info.Nodes {
		count[n.Role]++
	}
	a.printf("The lab is serving: %d managers, %d servers, %d gateways, in %s\n\n", count[cluster.Manager], count[cluster.Server], count[cluster.Gateway], info.Dir)
	a.printf("  web page  %s\n", info.Web)
	gateways := slices.DeleteFunc(info.Nodes, func(n lab.Node) bool { return n.Role != cluster.Gateway })
	const shown = 4
	for _, g := range gateways[:min(shown, len(gateways))] {
		a.printf("  %-8s  nbd://%s  iscsi://%s\n", g.Name, g.NBD, g.ISCSI)
	}
	if len(gateways) > shown {
		a.printf("  (`causeway lab nodes` lists the other gateways)\n")
	}
	a.printf("\nNext:\n")
	if cmd.Flags().Changed("dir") {
		a.printf("  export CAUSEWAY_DIR=%s\n", shellQuote(info.Dir))
	}
	a.printf("  causeway volume create a --size 1GiB\n  qemu-img info nbd://%s/a\n  causeway lab cut s1 g1\n  causeway status\n\n", gateways[0].NBD)
	if detached {
		a.printf("`causeway down` stops it and keeps the data.\n")
	} else {
		a.printf("Ctrl-C stops it and keeps the data.\n")
	}
}

func downCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Stop the lab's processes, and keep its data",
		GroupID: groupLab,
		Args:    cobra.ExactArgs(0),
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, _ []string) error {
			if err := l.Down(); err != nil {
				return err
			}
			return a.labDone(l, "The lab is down. Its data stays in %s; `causeway up` restarts it.", l.Dir())
		}),
	}
}
