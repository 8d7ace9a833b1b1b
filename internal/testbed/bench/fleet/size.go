package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	tb = 1_000_000_000_000
	// A server is provisioned with as much as one of 400 that share 2.4 PB.
	largeUnitsPerServer, largeUnit = 3, 2 * tb
	smallUnitsPerVolume            = 100
)

func (t *trial) idle(ctx context.Context) error {
	t.record("processes", float64(len(t.nodes)), "")
	t.atMost(60, "serving after", t.startUp.Seconds(), "s")
	began := time.Now()
	if _, err := t.AwaitLinks(ctx); err != nil {
		return err
	}
	t.record("every link is up after", (t.startUp + time.Since(began)).Seconds(), "s")
	used, err := t.CPU()
	if err != nil {
		return err
	}
	t.recordByRole("CPU until then", used, 1, "s")
	if err := t.atRest(ctx, "at rest"); err != nil {
		return err
	}
	rates, err := t.watch(ctx, "all", 4*time.Second)
	if err != nil {
		return err
	}
	t.record("messages at rest", rates.sum("causeway_link_received_frames_total"), "a second")
	decisions, err := t.decisions(ctx, 0)
	if err != nil {
		return err
	}
	t.none("verdicts", t.count(decisions, givesVerdict))
	return t.cutIdleLinks(ctx)
}

// cutIdleLinks cuts a few links, one after another, and times their verdicts.
func (t *trial) cutIdleLinks(ctx context.Context) error {
	const cuts = 3
	gateways := t.draw(t.names(cluster.Gateway), cuts)
	var longest time.Duration
	for i, server := range t.draw(t.names(cluster.Server), cuts) {
		if err := t.Lab.Cut(server, gateways[i], lab.Fault{}); err != nil {
			return err
		}
		began := time.Now()
		if _, err := t.Await(ctx, time.Minute, "a verdict on an idle link", stands(cluster.VerdictLink, server)); err != nil {
			return err
		}
		longest = max(longest, time.Since(began))
	}
	t.atMost(5, "an idle link's cut is named after at most", longest.Seconds(), "s")
	return nil
}

// atRest records what the whole fleet uses. Resident memory counts the program's shared pages once for each process.
func (t *trial) atRest(ctx context.Context, when string) error {
	const span = 15 * time.Second
	var used [2]float64
	var at [2]time.Time
	for i, wait := range []time.Duration{5 * time.Second, span} {
		if err := bench.Sleep(ctx, wait); err != nil {
			return err
		}
		byRole, err := t.CPU() // unlike a scrape, this costs the nodes nothing
		if err != nil {
			return err
		}
		used[i], at[i] = byRole[cluster.Manager]+byRole[cluster.Server]+byRole[cluster.Gateway], time.Now()
	}
	all, err := t.scrape(ctx, "all")
	if err != nil {
		return err
	}
	t.atMost(4, "CPU "+when, (used[1]-used[0])/at[1].Sub(at[0]).Seconds(), "cores")
	t.atMost(24, "resident memory "+when, all.sum(residentBytes)/gib, "GiB")
	shared, err := t.proportionalBytes()
	t.recordByRole("the same, counting shared pages once", shared, gib, "GiB")
	return err
}

// recordByRole records a sum, and notes its parts.
func (t *trial) recordByRole(name string, parts map[cluster.Role]float64, per float64, unit string) {
	managers, servers, gateways := parts[cluster.Manager]/per, parts[cluster.Server]/per, parts[cluster.Gateway]/per
	t.record(name, managers+servers+gateways, unit)
	t.notef("of that, managers %.1f, servers %.1f and gateways %.1f", managers, servers, gateways)
}

// clients connects every workstation at once, and has each read and write its own volume.
func (t *trial) clients(ctx context.Context) error {
	if _, err := t.AwaitLinks(ctx); err != nil {
		return err
	}
	began := time.Now()
	clients, err := t.volumes(ctx, "v", t.config.Clients, 1, 100*gib, load.Workload{Mix: load.Small(0.7, 0), Span: 16 << 10, Depth: 1, Rate: 0.5})
	if err != nil {
		return err
	}
	t.record(fmt.Sprintf("creating %d volumes", len(clients)), time.Since(began).Seconds(), "s")
	before, err := t.calm(ctx)
	if err != nil {
		return err
	}
	began = time.Now()
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	t.atMost(30, fmt.Sprintf("connecting %d clients", len(clients)), time.Since(began).Seconds(), "s")
	began = time.Now()
	if err := bench.Sleep(ctx, 15*time.Second); err != nil {
		return err
	}
	held := run.Window(began, time.Now())
	nodes, err := t.Admin.Nodes(ctx)
	if err != nil {
		return err
	}
	connected := 0
	for _, n := range nodes {
		connected += n.Clients
	}
	decisions, err := t.decisions(ctx, before.Epoch)
	if err != nil {
		return err
	}
	t.atLeast(float64(len(clients)), "clients that the gateways report", float64(connected), "")
	t.record("load", held.IOPS(), "IOPS")
	t.record("client p99", ms(held.P99), "ms")
	t.none("verdicts", t.count(decisions, givesVerdict))
	return t.finish(ctx, run, clients)
}

// thin provisions the archive in large units, deletes it, and provisions it again in small ones.
func (t *trial) thin(ctx context.Context) error {
	before, err := t.AwaitLinks(ctx)
	if err != nil {
		return err
	}
	large := largeUnitsPerServer * before.Servers.Total
	t.record("provisioned", float64(large)*largeUnit/1000/tb, "PB")
	if err := t.provision(ctx, "large", large, 1, largeUnit); err != nil {
		return err
	}
	volumes, err := t.Admin.Volumes(ctx)
	if err != nil {
		return err
	}
	if err := inParallel(ctx, len(volumes), 512, func(ctx context.Context, i int) error {
		_, err := t.Admin.DeleteVolume(ctx, volumes[i], admin.DeleteOptions{Force: true, Now: true})
		return err
	}); err != nil {
		return err
	}
	each := min(smallUnitsPerVolume, t.config.Units)
	if err := t.provision(ctx, "small", t.config.Units/each, each, min(int64(large)*largeUnit/int64(t.config.Units), largeUnit)); err != nil {
		return err
	}
	decisions, err := t.decisions(ctx, before.Epoch)
	if err != nil {
		return err
	}
	t.none("verdicts", t.count(decisions, givesVerdict))
	if err := t.commands(ctx); err != nil {
		return err
	}
	return t.timeRestart(ctx, t.names(cluster.Server)[0])
}

func (t *trial) provision(ctx context.Context, prefix string, volumes, units int, unitSize int64) error {
	began := time.Now()
	clients, err := t.volumes(ctx, prefix, volumes, units, unitSize, load.Workload{Span: 16 << 10})
	if err != nil {
		return err
	}
	t.record(fmt.Sprintf("creating %d %s units", volumes*units, prefix), time.Since(began).Seconds(), "s")
	if err := errors.Join(load.Fill(ctx, clients), t.Verify(ctx, clients)); err != nil {
		return err
	}
	return t.atRest(ctx, "with "+prefix+" units")
}

// commands times the program as an operator runs it.
func (t *trial) commands(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	onSecond := strings.NewReplacer(" s2", " "+t.names(cluster.Server)[1])
	var slowest string
	var longest time.Duration
	for _, command := range []string{
		"status", "matrix", "placement", "placement --json", "decisions", "explain 2", "node list", "moves list", "managers list",
		"settings get", "settings set calm=5s", "volume list", "volume show small1", "volume create one-more --size 2TB",
		"volume resize one-more --size 4TB", "volume delete one-more --yes", "maintenance on s2", "maintenance off s2 --no-wait", "maintenance off s2",
		"moves pause", "node drain s2 --no-wait", "node undrain s2", "moves resume", "lab nodes",
	} {
		cmd := exec.CommandContext(ctx, cmp.Or(t.config.Lab.Binary, self), append(strings.Fields(onSecond.Replace(command)), "--dir", t.Lab.Dir())...)
		var complaint strings.Builder
		cmd.Stderr = &complaint
		began := time.Now()
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("causeway %s: %w: %s", command, err, strings.TrimSpace(complaint.String()))
		}
		took := time.Since(began)
		t.record("causeway "+command, took.Seconds(), "s")
		if took > longest {
			slowest, longest = command, took
		}
	}
	t.record("slowest command: "+slowest, longest.Seconds(), "s")
	return nil
}

// timeRestart kills a server, and times it from its start until it is healthy, and until all of its copies count again.
func (t *trial) timeRestart(ctx context.Context, server string) error {
	if err := t.Lab.Kill(server); err != nil {
		return err
	}
	if _, err := t.Await(ctx, time.Minute, "a verdict on "+server, stands(cluster.VerdictDown, server)); err != nil {
		return err
	}
	began := time.Now()
	if err := errors.Join(t.Lab.Start(server), t.Lab.WaitHealthy(ctx, server)); err != nil {
		return err
	}
	t.atMost(10, "a killed server is healthy again after", time.Since(began).Seconds(), "s")
	if _, err := t.calm(ctx); err != nil {
		return err
	}
	t.record("and every unit has two copies after", time.Since(began).Seconds(), "s")
	return nil
}

// restart shows that a server starts without reading its data.
func (t *trial) restart(ctx context.Context) error {
	clients, err := t.filled(ctx, 4, 1, t.config.Data/4, load.Workload{})
	if err != nil {
		return err
	}
	if err := t.timeRestart(ctx, "s1"); err != nil {
		return err
	}
	servers, err := t.scrape(ctx, "s1")
	if err != nil {
		return err
	}
	read, err := t.bytesRead("s1")
	if err != nil {
		return err
	}
	t.record("stored on it", servers.sum("causeway_server_used_bytes")/mib, "MiB")
	t.record("read since it started", float64(read)/mib, "MiB")
	t.record("resident memory", servers.sum(residentBytes)/mib, "MiB")
	return t.Verify(ctx, clients)
}
