package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/bench/fleet"
)

func init() { registerUnder("bench", benchFleetCommand) }

const benchFleetHelp = `Each part starts a throwaway lab, checks every answer that its clients get, and prints figures beside their targets.
A missed target is marked, and is no error. These parts run --servers and --gateways, which by default need 32 cores and 24 GiB:

  idle      the time to serve, the cores, memory and messages used at rest, and the time to name an idle link's cut
  storm     half of the links flap under load, an unrelated server is cut off, and all heal
  clients   --clients connect at once, each to a volume of its own
  thin      2.4 PB as 1,200 units and as --units, and each command's time at that size
  growth    commands, starts, deaths and memory at a quarter of --volumes, and at all (9,000 are 10 PB)

These run small labs, and need free space for about three times --data:

  streams   how many of twelve capped ports one stream, or one clip, uses
  snapshot  a writer's stall in snapshots of 128 TiB
  restart   a server's restart time, and its memory for each TB stored
  moves     a flapping server is evacuated beside editors, with each server capped at --bandwidth
  moves-4k  the same beside 4 KiB requests alone
  rebuild   a dead server of 12 TB is rebuilt beside editors, in a scale model of --model-servers with 25 Gb/s ports
  rack      the same for one of --model-racks
  resume    a move's target crashes, and then its sender
  full      a third of the servers of a cluster that is 85% full are isolated
  failover  the leader is killed or paused in every kind of fault, --failovers times (about 20 s each)
  cooldown  servers flap and leaders die for --soak, and no unit may move twice in 10 minutes`

func benchFleetCommand(a *app) *cobra.Command {
	config := fleet.Config{Data: 4 << 30, Bandwidth: 32 << 20, Storm: 30 * time.Second, Soak: 30 * time.Minute}
	cmd := &cobra.Command{
		Use:     "fleet",
		Short:   "Measure a full-sized fleet, report storms, cascading moves and leader failovers",
		Long:    benchFleetHelp,
		Example: "  causeway bench fleet --parts idle,storm --servers 40 --gateways 12 --racks 4",
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Note = func(note string) { a.notef("%s\n", note) }
			if !a.json {
				config.Measured = func(f fleet.Figure) { a.printf("%s\n", fleetFigureLine(f)) }
			}
			figures, err := fleet.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			return a.emit(figures, func() {})
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&config.Parts, "parts", fleet.Parts(), "the parts to run, in order; all take about an hour")
	flags.IntVar(&config.Lab.Racks, "racks", 20, "racks in the large lab")
	flags.IntVar(&config.Lab.Servers, "servers", 400, "servers in the large lab")
	flags.BoolVar(&config.Lab.OneProcess, "one-process", false, "run each machine's servers in one process")
	flags.IntVar(&config.Lab.Disks, "disks", 1, "how many of them share each machine")
	flags.IntVar(&config.Lab.Gateways, "gateways", 120, "gateways in the large lab")
	flags.IntVar(&config.Clients, "clients", 9000, "clients that connect at once")
	flags.IntVar(&config.Units, "units", 100_000, "small units to provision")
	flags.IntVar(&config.Volumes, "volumes", 9000, "default volumes to grow to")
	flags.IntVar(&config.ModelServers, "model-servers", 24, "servers in the scale model")
	flags.IntVar(&config.ModelRacks, "model-racks", 8, "racks in the scale model")
	flags.IntVar(&config.Busy, "busy", 8, "units that each gateway keeps busy in the storm")
	flags.IntVar(&config.Failovers, "failovers", 30, "leaders to kill or pause")
	flags.Uint64Var(&config.Seed, "seed", 1, "chooses the faults and the clients' requests")
	sizeFlag(cmd, &config.Data, "data", "data to write before moves and restarts")
	sizeFlag(cmd, &config.Bandwidth, "bandwidth", "bytes a second that each server may send, and receive, during moves")
	durationFlag(cmd, &config.Storm, "storm", "how long the storm lasts")
	durationFlag(cmd, &config.Soak, "soak", "how long the cooldown part lasts")
	scratchFlag(cmd, &config.Lab.Dir)
	return cmd
}

func fleetFigureLine(f fleet.Figure) string {
	decimals := 2
	if f.Value >= 100 || f.Value == float64(int64(f.Value)) {
		decimals = 0
	}
	line := fmt.Sprintf("%-9s %-44s %8s %-6s %s", f.Part, f.Name, strconv.FormatFloat(f.Value, 'f', decimals, 64), f.Unit, f.Target)
	if f.Missed {
		line += "  MISSED"
	}
	return strings.TrimRight(line, " ")
}
