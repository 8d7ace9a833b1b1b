package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/testbed/lab"
)

func labCutCommand(a *app) *cobra.Command {
	var fault lab.Fault
	var loss, flap string
	var minBytes int64
	cmd := &cobra.Command{
		Use:               "cut A B",
		Short:             "Drop packets between two sets of nodes",
		Long:              "Drop packets between two sets of nodes. The nodes are told nothing.\n" + nodesHelp,
		Example:           "  causeway lab cut s1 g2\n  causeway lab cut r2 gateways --loss 20\n  causeway lab cut s1 g1-40 --flap 200ms/1s",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.completeLabNodes,
		RunE: a.withLab(func(cmd *cobra.Command, l *lab.Lab, args []string) (err error) {
			if cmd.Flags().Changed("loss") {
				fault.Loss, err = strconv.ParseFloat(strings.TrimSpace(strings.TrimSuffix(loss, "%")), 64)
				if err != nil || fault.Loss == 0 {
					return fmt.Errorf("--loss %q would drop nothing: give a percentage above 0, such as 20", loss)
				}
			}
			if cmd.Flags().Changed("flap") {
				down, up, ok := strings.Cut(flap, "/")
				var bad error
				fault.Down, err = quantity.ParseDuration(down)
				fault.Up, bad = quantity.ParseDuration(up)
				if !ok || err != nil || bad != nil || fault.Down == 0 {
					return fmt.Errorf("--flap %q is not two durations: write DOWN/UP, like 200ms/1s", flap)
				}
			}
			fault.MinBytes = int(minBytes)
			if err := l.Cut(args[0], args[1], fault); err != nil {
				return err
			}
			arrow := "<->"
			if fault.OneWay {
				arrow = "->"
			}
			return a.labDone(l, "Cut %s %s %s: %s.", args[0], arrow, args[1], describeFault(fault))
		}),
	}
	cmd.Flags().BoolVar(&fault.OneWay, "one-way", false, "drop only what A sends to B")
	cmd.Flags().StringVar(&loss, "loss", "", "drop this `percentage` of packets, at random")
	sizeFlag(cmd, &minBytes, "min-bytes", "drop only packets larger than this")
	cmd.Flags().BoolVar(&fault.Reject, "reject", false, "answer with TCP resets instead of silence")
	cmd.Flags().StringVar(&flap, "flap", "", "cut and heal over and over, for `DOWN/UP`, such as 200ms/1s")
	return cmd
}

func describeFault(f lab.Fault) string {
	text := "all packets"
	if f.Loss != 0 {
		text = fmt.Sprintf("%v%% of packets", f.Loss)
	}
	if f.MinBytes != 0 {
		text += fmt.Sprintf(" over %d bytes", f.MinBytes)
	}
	if f.Reject {
		text += " are answered with a reset"
	} else {
		text += " are dropped"
	}
	if f.Down != 0 {
		text += fmt.Sprintf(" for %v in every %v", f.Down, f.Down+f.Up)
	}
	return text
}

func labHealCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "heal [A B]",
		Short: "Remove the cuts between two sets of nodes, or all cuts",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 0 && len(args) != 2 {
				return errors.New("name two sets of nodes, or none to heal everything")
			}
			return nil
		},
		ValidArgsFunction: a.completeLabNodes,
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, args []string) error {
			heal, what := l.HealAll, "every cut"
			if len(args) == 2 {
				heal, what = func() error { return l.Heal(args[0], args[1]) }, args[0]+" <-> "+args[1]
			}
			if err := heal(); err != nil {
				return err
			}
			return a.labDone(l, "Healed %s.", what)
		}),
	}
}

func labThrottleCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:               "throttle NODE RATE|off",
		Short:             "Cap the bandwidth of nodes' machines, each way",
		Example:           "  causeway lab throttle servers 50MiB/s\n  causeway lab throttle s1 100mbit\n  causeway lab throttle all off",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: a.completeLabNodes,
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, args []string) (err error) {
			var rate int64
			if args[1] != "off" {
				if rate, err = quantity.ParseRate(args[1]); err != nil {
					return err
				}
			}
			if err := l.Throttle(args[0], rate); err != nil {
				return err
			}
			if rate == 0 {
				return a.labDone(l, "Lifted the cap on %s.", args[0])
			}
			return a.labDone(l, "Capped %s at %s/s a machine, each way.", args[0], formatSize(rate))
		}),
	}
}

func labInfoCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "info",
		Short: "Show whether the lab runs, its web page and the cuts in force",
		Args:  cobra.ExactArgs(0),
		RunE: a.withLab(func(_ *cobra.Command, l *lab.Lab, _ []string) error {
			info, err := l.Info()
			if err != nil {
				return err
			}
			return a.emit(info, func() { a.printLabInfo(info) })
		}),
	}
}

func (a *app) printLabInfo(info lab.Info) {
	if !info.Running {
		a.printf("The lab in %s is down. `causeway up` restarts it.\n", info.Dir)
		return
	}
	a.printf("The lab in %s is up. Its web page is %s\n", info.Dir, info.Web)
	if len(info.Cuts) == 0 {
		a.printf("No link is cut.\n")
	}
	for _, cut := range info.Cuts {
		a.printf("Where %s:\n", describeFault(cut.Fault))
		for _, link := range cut.Links {
			a.printf("  %s -> %s\n", link[0], link[1])
		}
	}
	for _, w := range info.Warnings {
		a.notef("warning: %s\n", w)
	}
}
