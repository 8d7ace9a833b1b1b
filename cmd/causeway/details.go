package main

import "github.com/spf13/cobra"

// addDetails puts details under the first line of each command's help, throughout the tree.
func addDetails(cmd *cobra.Command) {
	if text := details[cmd.CommandPath()]; text != "" {
		cmd.Long = cmd.Short + ".\n" + text
	}
	for _, sub := range cmd.Commands() {
		addDetails(sub)
	}
}

// details has the cases and limits that the manual leaves to --help.
var details = map[string]string{
	"causeway volume create": `
Its layout never changes. Keep what this prints: if the managers' log and every server's catalog are lost,
"volume recover" needs it. A volume under 192 MiB has no stripes by default, and --stripe-width is from 2 to 64.
By default a unit has up to 32 GiB, or less on servers under 1 TiB. The limit is 2 TiB. Growth adds units of the
same size, so raise --unit-size for a small volume that will grow.`,

	"causeway volume access": `
A change applies to open connections at once, but a read-only connection stays read-only.
An open volume's first entry shuts out everybody else. Removing the last entry, or emptying the only group, shuts
everybody out. If both lists cover a client, its name decides, or else the narrowest network, and a tie lets it
write. A group's member that is itself listed as a reader only reads.
A list holds 1,024 entries, counting its groups' members. Groups may put 8 MiB of names into all lists together,
which is about 100 members on 9,000 volumes.`,

	"causeway volume limit": `
It applies to open connections. Reads and writes count together, at all gateways, and so do reads of snapshots.
Give a client's identity in full, such as /vm1. Time spent waiting for a limit counts in no deadline or latency metric.
"attach" keeps to limits itself, so they do not bind an altered program. While the server of the volume's first unit
is out of reach, each gateway and "attach" allows the whole limit.`,

	"causeway volume rename": `
Its snapshots and its iSCSI target take the new name too.`,

	"causeway volume release": `
It refuses while a server with a current copy is out of reach, since the owner may still be writing there.
--owner leaves shared volumes out: release those by name.`,

	"causeway maintenance on": `
It waits while a unit of a named server has no other current copy that answers and is in reach of a gateway. It refuses
to put two copies of a unit in maintenance. With no name it covers every server, and checks nothing.`,

	"causeway recover": `
It waits until no further node has arrived for 10 s, lists the absent ones, checks the running nodes' disks against the log, and
asks. Servers and gateways join only under a leader, so if a manager is absent it asks twice. It gives up only the nodes that it
listed, and none if one of them is back. It fails if any unit is still unavailable afterwards.
The cluster setting recover-after runs it unattended, but never with --force.`,

	"causeway managers release": `
It holds until the silent managers return, or the others restart.`,

	"causeway snapshot list": `
HOLDS is the data that has been overwritten or trimmed, and that no later snapshot has.
OWN is what deleting that snapshot alone would free.`,

	"causeway snapshot lock": `
A lock counts only time in which the managers have a leader, and ignores the time of day.
A change of leader adds up to 10 minutes, and a restore of the managers up to a day.`,

	"causeway snapshot schedule": `
Flags replace the whole schedule. It deletes no snapshot before its time, whatever the clock says.`,

	"causeway top": `
  CONNS     Open connections, idle ones too. An attach counts as one.
  P99       The time from a request's start in the gateway or attach to its answer. It may be 28% too high.
  LONGEST   The longest such time, including a request that is still waiting.
  OWN CONN  How long the client's own connection is holding a request up: it has too many in flight,
            reads no replies, or loses packets.
  ERRORS    Errors since the client came to this gateway.
  STATE     failing:     It gets errors that are the cluster's fault.
            slowed:      It waited for 1 s. Or, in each of 3 s, it waited for 100 ms, or for 42 ms on average.
            backlogged:  It waits behind 16 or more of its own requests, and does not count as hurt.

With --by, each time is the worst row's.`,

	"causeway incidents": `
Times are good to a few seconds. An incident keeps its 50 worst-hit clients and volumes, and --search finds only those.
Incidents outlast a change of leader or a restart, but are not in backups.`,
}
