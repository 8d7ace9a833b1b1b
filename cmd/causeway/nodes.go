package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

func init() {
	register(func(a *app) *cobra.Command {
		cmd := commandGroup("node", "List, drain and remove servers and gateways, and deal with lost disks",
			a.nodeList(), a.nodeDrain(), a.nodeUndrain(), a.nodeRemove(), a.nodeDiskLost(), a.nodeAcceptLoss(),
			a.nodeUseAside(), a.nodeDiscardAside(), a.nodeGiveUp())
		cmd.Aliases = []string{"nodes"}
		return cmd
	})
}

func (a *app) nodeList() *cobra.Command {
	return a.inspect("list", "List the servers and gateways", cobra.ExactArgs(0),
		func(ctx context.Context, c *admin.Client, _ []string) error {
			nodes, err := c.Nodes(ctx)
			if err != nil {
				return err
			}
			return a.emit(nodes, func() {
				a.table("NAME\tROLE\tRACK\tMACHINE\tADDRESS\tCOPIES\tPRIMARIES\tUSED\tCAPACITY\tCLIENTS\tRELEASE\tSTATE", func(row func(...any)) {
					for _, n := range nodes {
						release := cmp.Or(n.Version, "-")
						if n.Role == cluster.Server {
							row(n.Name, n.Role, n.Rack, n.Machine, n.Addr, n.Copies, n.Primaries, formatUse(n.Used, n.UseUnknown), formatSize(n.Capacity), "-", release, n.State)
						} else {
							row(n.Name, n.Role, "-", "-", n.Addr, "-", "-", "-", "-", n.Connections, release, n.State)
						}
					}
				})
			})
		})
}

func findNode(ctx context.Context, c *admin.Client, name string) (admin.Node, error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return admin.Node{}, err
	}
	i := slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == name })
	if i < 0 {
		return admin.Node{}, fmt.Errorf("there is no server or gateway %q: see `causeway node list`", name)
	}
	return nodes[i], nil
}

func (a *app) nodeDrain() *cobra.Command {
	var noWait, force bool
	var group serverGroup
	cmd := a.operate("drain NAME", "Move a server's or a machine's units away, or stop a gateway taking new clients", nodeOrMachine,
		func(ctx context.Context, c *admin.Client, args []string) error {
			names, err := group.or(ctx, c, args)
			if err != nil {
				return err
			}
			label := cmp.Or(group.machine, names[0])
			done, err := drainAll(ctx, c, names, true, force)
			if err != nil || noWait {
				return a.committed(done, err, "%s is draining.", label)
			}
			err = a.follow(ctx, func() (string, bool, error) { return serverProgress(drainProgress).ofAll(ctx, c, names) })
			if len(names) > 1 {
				return a.committed(done, err, "%s is drained. Take out each of %s with `causeway node remove`.", label, some(names))
			}
			return a.committed(done, err, "%s is drained. Take it out with `causeway node remove %s`.", label, names[0])
		})
	noWaitFlag(cmd, &noWait)
	lastGatewayFlag(cmd, &force)
	group.machineFlag(cmd)
	return cmd
}

func lastGatewayFlag(cmd *cobra.Command, force *bool) {
	cmd.Flags().BoolVar(force, "force", false, "go on even if that leaves clients with no gateway")
}

func drainAll(ctx context.Context, c *admin.Client, names []string, on, force bool) (admin.Done, error) {
	if len(names) == 1 && force {
		return c.ForceDrain(ctx, names[0])
	}
	if len(names) == 1 {
		return c.Drain(ctx, names[0], on)
	}
	return c.DrainServers(ctx, names, on)
}

func drainProgress(ctx context.Context, c *admin.Client, name string) (progress string, done bool, err error) {
	n, err := findNode(ctx, c, name)
	switch {
	case err != nil:
		return "", false, err
	case !n.Draining:
		return "", false, fmt.Errorf("the drain of %s was called off: see `causeway decisions --last 10`", name)
	case n.Role == cluster.Gateway && !n.Reporting:
		return fmt.Sprintf("%s does not answer, and may still have clients: if it is stopped, run `causeway node remove %[1]s`", name), false, nil
	case n.Role == cluster.Gateway:
		return fmt.Sprintf("%s still has %s", name, words.Count(n.Clients, "client")), n.Clients == 0, nil
	}
	if n.Copies == 0 && n.Shards > 0 {
		return fmt.Sprintf("%s still holds %s of archives: see `causeway archive list`", name, words.Count(n.Shards, "shard")), false, nil
	}
	if n.Copies == 0 {
		if n.Spares > 0 {
			return fmt.Sprintf("%s keeps a spare of %s until each has two current copies: see `causeway status`", name, words.Count(n.Spares, "unit")), false, nil
		}
		if n.Logs > 0 {
			return fmt.Sprintf("%s is the deputy of %s until each has two current copies: see `causeway status`", name, words.Count(n.Logs, "unit")), false, nil
		}
		if n.ClosedLogs > 0 {
			return fmt.Sprintf("%s was the deputy of %s, and keeps their logs until two copies have those writes: see `causeway status`",
				name, words.Count(n.ClosedLogs, "unit")), false, nil
		}
		kept, err := c.Sources(ctx, name)
		if err == nil && len(kept) == 0 {
			return givenUpProgress(n)
		}
		return fmt.Sprintf("%s keeps %s until it can read the blocks that the new copies are missing: see `causeway status`", name, words.Count(len(kept), "unit")), false, err
	}
	s, err := c.Status(ctx)
	return fmt.Sprintf("%s still holds %s; %s", name, words.Count(n.Copies, "unit"), moveProgress(s)), false, err
}

// givenUpProgress is the last step of a drain, once a server has no units, spares or sources.
func givenUpProgress(n admin.Node) (progress string, done bool, err error) {
	saving := n.GivenUp && !strings.Contains(n.State, "disk-failed")
	switch {
	case n.Undecided > 0, saving && n.Aside > 0: // no wait would empty its disk
		return "", false, fmt.Errorf("%s has copies of %s set aside, so its drain cannot finish: %s; then drain it again",
			n.Name, words.Count(n.Aside, "unit"), placement.QuarantineChoice(n.Name))
	case !saving:
		return "", true, nil
	case !n.Reporting:
		return fmt.Sprintf("%s does not answer, and may still have blocks to save from the copies that were given up: "+
			"if it is gone for good, run `causeway node disk-lost %[1]s`", n.Name), false, nil
	}
	return fmt.Sprintf("%s keeps the copies that were given up until their blocks are saved, which needs their units on two copies: see `causeway status`", n.Name), false, nil
}

func (a *app) nodeUndrain() *cobra.Command {
	var group serverGroup
	cmd := a.operate("undrain NAME", "Put a draining server, machine or gateway back in service", nodeOrMachine,
		func(ctx context.Context, c *admin.Client, args []string) error {
			names, err := group.or(ctx, c, args)
			if err != nil {
				return err
			}
			done, err := drainAll(ctx, c, names, false, false)
			return a.committed(done, err, "%s is back in service.", cmp.Or(group.machine, names[0]))
		})
	group.machineFlag(cmd)
	return cmd
}

func (a *app) nodeRemove() *cobra.Command {
	var yes bool
	var group serverGroup
	cmd := a.operate("remove NAME", "Take out a gateway, or a server or machine that has been drained", nodeOrMachine,
		func(ctx context.Context, c *admin.Client, args []string) error {
			nodes, err := group.nodesOr(ctx, c, args)
			if err != nil {
				return err
			}
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			losses := slices.DeleteFunc(mapNodes(nodes, func(n admin.Node) string { return admin.RemovalLoss(n, s) }), func(l string) bool { return l == "" })
			if len(losses) > 0 {
				if err := a.confirm(ctx, yes, strings.Join(losses, "; and ")); err != nil {
					return err
				}
			}
			done, err := forEachNode(nodes, "removed", func(n admin.Node) (admin.Done, error) {
				if yes || admin.RemovalLoss(n, s) != "" {
					return c.ForceRemove(ctx, n.Name)
				}
				return c.Remove(ctx, n.Name)
			})
			if len(nodes) > 1 {
				return a.committed(done, err, "Removed %s. If they are to stay out, stop their processes, and revoke their credentials.", namesOf(nodes))
			}
			return a.committed(done, err, "Removed %s. If it is to stay out, %s.", nodes[0].Name, howToKeepOut(nodes[0].Name))
		})
	group.machineFlag(cmd)
	return yesFlag(cmd, &yes)
}

// howToKeepOut spares the process and the credential that a bay shares with its machine's other servers.
func howToKeepOut(removed string) string {
	if process, bay := cluster.SplitName(removed); bay != 0 {
		return fmt.Sprintf("delete bay %d from the disks in %s's settings, and reload. Its other disks need that process and its credential", bay, process)
	}
	return "stop its process, and revoke its credential"
}

func (a *app) nodeDiskLost() *cobra.Command {
	var yes bool
	var group serverGroup
	cmd := a.operate("disk-lost SERVER", "Declare a server's or a machine's data gone, so that its copies are rebuilt at once", nodeOrMachine,
		func(ctx context.Context, c *admin.Client, args []string) error {
			nodes, err := group.nodesOr(ctx, c, args)
			if err != nil {
				return err
			}
			risks := map[string][]admin.Risk{}
			var all []admin.Risk
			for _, n := range nodes {
				if risks[n.Name], err = c.OnlyCopies(ctx, n.Name); err != nil {
					return err
				}
				all = append(all, risks[n.Name]...)
			}
			loss, disks := diskLoss(asOneNode(nodes, group.machine), all), "disk of "+nodes[0].Name+" is"
			if len(nodes) > 1 {
				loss, disks = fmt.Sprintf("%s has the servers %s: %s", group.machine, namesOf(nodes), loss), "disks of "+namesOf(nodes)+" are"
			}
			archives, err := archivesAtRisk(ctx, c, nodes)
			if err != nil {
				return err
			}
			if err := a.confirm(ctx, yes, loss, append(riskLines(all), archives...)...); err != nil {
				return err
			}
			done, err := forEachNode(nodes, "declared lost", func(n admin.Node) (admin.Done, error) { return c.DiskLost(ctx, n.Name, risks[n.Name]) })
			return a.committed(done, err, "The %s declared lost. Watch the rebuild with `causeway moves list`.", disks)
		})
	group.machineFlag(cmd)
	return yesFlag(cmd, &yes)
}

// asOneNode adds up what diskLoss says of a machine's servers.
func asOneNode(servers []admin.Node, machine string) admin.Node {
	if len(servers) == 1 {
		return servers[0]
	}
	sum := admin.Node{Name: machine}
	for _, n := range servers {
		sum.Shards, sum.Logs, sum.ClosedLogs = sum.Shards+n.Shards, sum.Logs+n.Logs, sum.ClosedLogs+n.ClosedLogs
		sum.Copies, sum.Aside, sum.Unheard = sum.Copies+n.Copies, sum.Aside+n.Aside, sum.Unheard || n.Unheard
	}
	return sum
}

// diskLoss says what giving up a server's disk may cost.
func diskLoss(n admin.Node, onlyCopies []admin.Risk) string {
	loss := fmt.Sprintf("this gives up %s's copies of %s, each of which has a current copy elsewhere", n.Name, words.Count(n.Copies, "unit"))
	if len(onlyCopies) > 0 {
		loss = fmt.Sprintf("no other working server has a current copy of %s, so this may give up the last one", describeRisks(onlyCopies))
	}
	if n.Shards > 0 {
		loss += fmt.Sprintf(". It also gives up %s of archives", words.Count(n.Shards, "shard"))
	}
	if n.Logs > 0 {
		loss += fmt.Sprintf(". It also gives up its log as the deputy of %s, whose latest writes are then on one disk at most", words.Count(n.Logs, "unit"))
	}
	if n.ClosedLogs > 0 {
		loss += fmt.Sprintf(". It also gives up its log as the former deputy of %s, which may be the only second copy of some writes",
			words.Count(n.ClosedLogs, "unit"))
	}
	if n.Aside > 0 {
		loss += fmt.Sprintf(". Its disk also has quarantined copies of %s, which may have writes and snapshots that no other copy has", words.Count(n.Aside, "unit"))
	}
	loss += fmt.Sprintf(". Without %s, nothing can show that a restarted partner's disk was reverted by a few seconds, and such a one would serve old data. "+
		"%[1]s's current copies are quarantined: if its disk turns up with later writes, those units stop until you choose", n.Name)
	if n.Unheard {
		loss += fmt.Sprintf(". %s has not been heard since most managers restarted: if their disks were reverted, "+
			"it may have the only copy of later writes, even of units that are not counted here", n.Name)
	}
	return loss
}

func describeRisks(risks []admin.Risk) string {
	var volumes []string
	for _, r := range risks {
		volumes = append(volumes, volumeAtRisk(r))
	}
	return fmt.Sprintf("%s of %s", words.Count(len(risks), "unit"), some(slices.Compact(volumes)))
}

func riskLines(risks []admin.Risk) []string {
	var lines []string
	for _, r := range risks {
		lines = append(lines, fmt.Sprintf("%s, %s: %s", volumeAtRisk(r), bytesAtRisk(r), r.Loss))
	}
	return lines
}

func volumeAtRisk(r admin.Risk) string {
	if r.InTrash {
		return r.Volume + " (in the trash)"
	}
	return r.Volume
}
