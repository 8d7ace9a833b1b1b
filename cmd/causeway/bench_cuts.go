package main

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench"
)

func init() { registerUnder("bench", benchCutsCommand) }

// coresPerLab is what a lab of 12 nodes and its clients get by default.
const coresPerLab = 4

func benchCutsCommand(a *app) *cobra.Command {
	config := bench.CutsConfig{TrialOptions: bench.TrialOptions{VolumeSize: 96 << 20}}
	cmd := &cobra.Command{
		Use:   "cuts",
		Short: "Measure the longest stall that each kind of fault causes",
		Long: "Each trial starts a throwaway lab with default settings, by default of 6 servers and 3 gateways, and sends each gateway\n" +
			"checked video-sized and small skewed I/O, in an open loop at half the lab's measured peak. It then starts a fault, ends it\n" +
			"after the verdict and its reactions, and waits until nothing is left of it. Latency counts from when a request was due.\n" +
			"A row's median is held to its goal, and its worst trial to its limit. A trial within 10 ms of the control with its number\n" +
			"meets both. Labs run side by side, each with its clients on its own share of the cores.\n" +
			"It fails on an error, a wrong answer or a lab that does not recover. A missed target is only printed.\n" +
			"With --reads, a second table has reads and writes apart, and the late frames of a film of 24 frames of 4 MiB a second.\n" +
			"A re-read overlaps a write that its own client has in flight, and waits for that. No control excuses a miss there.\n" +
			"The rows with slow disks need /dev/fuse.\n\n" +
			"Rows: " + strings.Join(bench.CutRows(), ", ") + ".",
		Example: "  causeway bench cuts --rows control,link,server-killed --trials 3 --against ./causeway-old\n" +
			"  causeway bench cuts --rows control,storm --racks 20 --servers 400 --gateways 120 --labs 1 --reuse --small --iops 4800",
		Args: cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.All = !cmd.Flags().Changed("rows")
			config.Played = func(row, binary string, t bench.Trial) {
				if binary == config.Against {
					row += " (other build)"
				}
				a.notef("%s #%d (%s): %.0f ms at %.2f s (%.0f before the heal, %.0f after); calm at %.1f s; %.1f cores, %d handshakes, %d began short, %d drops, %d degraded, %d false downs %v%s %s\n",
					row, t.Number, t.Fault, t.Stall, t.StallAt, t.OnsetStall, t.HealStall, t.CalmAt, t.Cores, t.Handshakes, t.BeganShort, t.Drops, t.DegradedWrites, t.FalseDowns, t.Verdicts, t.NamingSummary(), t.Failure)
				if p := t.Apart; p != nil {
					a.notef("  reads %.0f ms at %.1f s, writes %.0f, frames %.0f; %.1f%% hedged\n",
						p.Reads.Longest, p.Reads.LongestAt, p.Writes.Longest, p.LongestFrame, p.Hedged)
				}
			}
			result, err := bench.Cuts(cmd.Context(), config)
			if err != nil {
				return err
			}
			if err := a.emit(result, func() { printCuts(a, result) }); err != nil {
				return err
			}
			for _, r := range result.Rows {
				if r.Result == bench.Failed {
					return fmt.Errorf("row %s had %d errors %s: run it again with --logs to keep the nodes' logs", r.Name, r.Worst.Errors, r.Worst.Failure)
				}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Rows, "rows", bench.CutRows(), "the rows to run")
	flags.Lookup("rows").DefValue = "all"
	flags.IntVar(&config.Trials, "trials", 10, "how many trials each row gets")
	flags.IntVar(&config.First, "first", 0, "the first trial's `number`, which picks its victims and seeds its load")
	flags.IntVar(&config.Labs, "labs", max(1, runtime.NumCPU()/coresPerLab), "how many labs run side by side")
	flags.Float64Var(&config.IOPS, "iops", 0, "each lab's requests a second (default: half the measured peak)")
	flags.StringVar(&config.Against, "against", "", "another causeway `program`, whose nodes play every trial too")
	flags.IntVar(&config.Racks, "racks", 3, "racks in each lab")
	flags.IntVar(&config.Servers, "servers", 6, "servers in each lab")
	flags.IntVar(&config.Gateways, "gateways", 3, "gateways in each lab, each with one client and its volume")
	flags.Int64Var(&config.Units, "units", 12, "units in each volume")
	flags.Int64Var(&config.IdleUnits, "idle-units", 0, "more units, of 32 GiB each, that nobody uses (314400 are 10 PB)")
	flags.IntVar(&config.Copies, "copies", 0, "copies of each unit; 3 has targets and rows of its own (default 2)")
	flags.BoolVar(&config.Small, "small", false, "send only 4 KiB requests")
	flags.BoolVar(&config.Reads, "reads", false, "measure reads and writes apart, beside a film, all read from disk")
	flags.BoolVar(&config.Reuse, "reuse", false, "play all rows of a trial in one lab, in the order given")
	flags.StringToStringVar(&config.Settings, "set", nil, "cluster settings to change, as `name=value`")
	flags.StringVar(&config.Logs, "logs", "", "`directory` to keep the nodes' logs in, for each trial that misses its goal")
	sizeFlag(cmd, &config.VolumeSize, "size", "the size of each volume")
	scratchFlag(cmd, &config.Scratch)
	cmd.AddCommand(benchTrialCommand(a), &cobra.Command{
		Use: "hog", Hidden: true, Args: cobra.ExactArgs(0),
		Run: func(cmd *cobra.Command, _ []string) {
			a.printf("Keeping every core busy.\n")
			bench.Hog(cmd.Context())
		},
	})
	return cmd
}

// benchTrialCommand is the process that `bench cuts` starts for each trial.
func benchTrialCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use: "trial SPEC", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var spec bench.TrialSpec
			if err := json.Unmarshal([]byte(args[0]), &spec); err != nil {
				return fmt.Errorf("that is no trial (%w): run `causeway bench cuts`", err)
			}
			return bench.RunTrials(cmd.Context(), spec, func(t bench.Trial) error { return json.NewEncoder(a.stdout).Encode(t) })
		},
	}
}

func printCuts(a *app, result bench.CutsResult) {
	a.printf("%d labs side by side, on %d cores each. Load: %.0f IOPS a lab", result.Labs, result.CoresPerLab, result.IOPS)
	if result.PeakIOPS > 0 {
		a.printf(", half its peak of %.0f IOPS and %.0f MiB/s", result.PeakIOPS, result.PeakMiBps)
	}
	a.printf(".\n\n")
	w := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	other := func(int) string { return "" }
	heading := ""
	if result.Against != nil {
		heading = "other build\t"
		other = func(i int) string {
			r := result.Against[i]
			if r.Result == bench.Failed {
				return fmt.Sprintf("%.0f, %.0f %s\t", r.Median, r.Worst.Stall, r.Result)
			}
			return fmt.Sprintf("%.0f, %.0f\t", r.Median, r.Worst.Stall)
		}
	}
	_, _ = fmt.Fprintln(w, "FAULT\tMEDIAN, WORST ms\t"+heading+"goal, limit\tslowest sync\terrors\tmoved\tone copy s\tthroughput\tdegraded writes\tre-sent\thandshakes\tverdicts\tRESULT")
	for i, r := range result.Rows {
		t := r.Worst
		targets, kept := fmt.Sprintf("%.0f, %.0f", r.Goal, r.Limit), fmt.Sprintf("%.0f%%", t.Kept)
		if r.Limit == 0 {
			targets, kept = "-", "-"
		}
		errors := fmt.Sprint(t.Errors)
		if t.Refused > 0 {
			errors += fmt.Sprintf(" (%d EIO)", t.Refused)
		}
		verdicts := strings.Join(t.Verdicts, ",") + t.NamingSummary()
		if t.FalseDowns > 0 {
			verdicts += fmt.Sprintf(" (%d false)", t.FalseDowns)
		}
		_, _ = fmt.Fprintf(w, "%s\t%.0f, %.0f\t%s%s\t%.0f\t%s\t%s\t%.1f\t%s\t%d\t%.2f%%\t%d\t%s\t%s\n", r.Name, r.Median, t.Stall, other(i), targets, t.SlowestSync, errors,
			formatSize(t.BytesMoved), t.OneCopy, kept, t.DegradedWrites, t.Resent, t.Handshakes, verdicts, r.Result)
	}
	_ = w.Flush()
	printApart(a, "FAULT", result.Rows)
	printApart(a, "OTHER BUILD", result.Against)
}

func printApart(a *app, heading string, rows []bench.CutRow) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(r bench.CutRow) bool { return r.Apart == nil })
	if len(rows) == 0 {
		return
	}
	w := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(w, "\n"+heading+"\tREADS: MEDIAN, WORST ms\tp99.9\tworst second\tWRITES\tp99.9\tworst second\tre-reads\t"+
		"all: worst second\tlate frames\thedged\tstolen\tgoal, limit\tRESULT")
	tail := func(median float64, t bench.Tail) string {
		return fmt.Sprintf("%.0f, %.0f\t%.0f\t%.0f%%", median, t.Longest, t.P999, t.WorstSecond)
	}
	for _, r := range rows {
		p, t, targets := r.Apart, r.Apart.Worst, "-"
		if p.Limit > 0 {
			targets = fmt.Sprintf("%.0f, %.0f", p.Goal, p.Limit)
		}
		if p.WriteLimit > 0 {
			targets += fmt.Sprintf("; writes %.0f, %.0f", p.WriteGoal, p.WriteLimit)
		}
		_, _ = fmt.Fprintf(w, "%s\t%s\t%s\t%.0f\t%.0f%%\t%d of %d\t%.1f%%\t%.1f%%\t%s\t%s\n", r.Name, tail(p.ReadMedian, t.Reads),
			tail(p.WriteMedian, t.Writes), t.Reread, t.WorstSecond, t.LateFrames, t.Frames, t.Hedged, t.Stolen, targets, p.Result)
	}
	_ = w.Flush()
}
