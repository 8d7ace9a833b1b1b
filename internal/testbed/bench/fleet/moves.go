package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	movingVolumes, movingUnits = 6, 8
	// editingRequest is about the mean size of load.Editing's requests.
	editingRequest = 110 << 10
)

// movesBesideEditors has clients take about a fifth of each server's bandwidth.
func (t *trial) movesBesideEditors(ctx context.Context) error {
	return t.moves(ctx, load.Workload{Mix: load.Editing(), Depth: 32, Rate: float64(t.config.Bandwidth) / 5 / editingRequest})
}

// movesBesideSmallRequests is the harder case: with no large reads, any queue is the moves' doing.
func (t *trial) movesBesideSmallRequests(ctx context.Context) error {
	return t.moves(ctx, load.Workload{Mix: load.Small(0.7, 0), Depth: 32, Rate: 300})
}

// moves evacuates a flapping server over a capped network. The latency without
// moves is taken under the same verdict, with moves paused.
func (t *trial) moves(ctx context.Context, w load.Workload) error {
	const victim, baseline = "s1", 15 * time.Second
	clients, err := t.filled(ctx, movingVolumes, movingUnits, t.config.Data/movingVolumes/movingUnits, w)
	if err != nil {
		return err
	}
	if _, err := t.Admin.PauseMoves(ctx, true); err != nil {
		return err
	}
	if err := t.Lab.Throttle("servers", t.config.Bandwidth); err != nil {
		return err
	}
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	if err := t.Lab.Cut(victim, "gateways", lab.Fault{Down: time.Second, Up: time.Second}); err != nil {
		return err
	}
	blamed, err := t.Await(ctx, time.Minute, "a verdict on "+victim, stands(cluster.VerdictServer, victim))
	if err != nil {
		return err
	}
	if err := bench.Sleep(ctx, cluster.DefaultSettings().EvacuateAfter-baseline); err != nil {
		return err
	}
	began := time.Now()
	usual, err := t.watch(ctx, "servers", baseline)
	if err != nil {
		return err
	}
	without := run.Window(began, time.Now())

	if _, err := t.Admin.PauseMoves(ctx, false); err != nil {
		return err
	}
	if _, err := t.Await(ctx, time.Minute, "a move", func(s admin.Status) bool { return s.Units.Moving > 0 }); err != nil {
		return err
	}
	began = time.Now()
	moved, allowed, err := t.evacuation(ctx, usual)
	if err != nil {
		return err
	}
	took, with := time.Since(began), run.Window(began, time.Now())
	decisions, err := t.decisions(ctx, blamed.Epoch)
	if err != nil {
		return err
	}
	t.record("moved", moved/mib, "MiB")
	t.record("in", took.Seconds(), "s")
	t.atLeast(70, "share of the spare bandwidth used", 100*moved/allowed, "%")
	t.record("client p99 without moves", ms(without.P99), "ms")
	t.record("client p99 with moves", ms(with.P99), "ms")
	t.atMost(2, "their ratio", float64(with.P99)/float64(without.P99), "")
	t.none("new verdicts", t.count(decisions, givesVerdict))
	t.none("degraded-write approvals", t.count(decisions, func(d admin.Decision) bool { return did(d, placement.ActionDegrade) }))
	if err := errors.Join(t.Lab.HealAll(), t.Lab.Throttle("servers", 0)); err != nil {
		return err
	}
	return t.finish(ctx, run, clients)
}

// evacuation follows moves to their end. It returns the bytes that they sent,
// and the most that the moves running at each moment could have sent, given the
// budget and what each server sent for clients before they began.
func (t *trial) evacuation(ctx context.Context, usual readings) (moved, allowed float64, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 30*time.Minute, errors.New("the moves did not finish in 30 minutes"))
	defer cancel()
	bandwidth := float64(t.config.Bandwidth)
	spare := func(server string) float64 {
		return min(bandwidth-usual[server].values["causeway_link_sent_bytes_total"], float64(cluster.DefaultSettings().CopyRateServer))
	}
	for last := time.Now(); ; {
		units, err := t.Admin.Placement(ctx, "")
		if err != nil {
			return 0, 0, err
		}
		targets := map[string][]string{}
		for _, u := range units {
			if u.MovingTo != "" {
				targets[u.Copies[0]] = append(targets[u.Copies[0]], u.MovingTo)
			}
		}
		if len(targets) == 0 {
			s, err := t.Admin.Status(ctx)
			return float64(s.BytesMoved), allowed, err
		}
		if err := bench.Sleep(ctx, 100*time.Millisecond); err != nil {
			return 0, 0, err
		}
		allowed += maxFlow(targets, spare, bandwidth) * time.Since(last).Seconds()
		last = time.Now()
	}
}

// maxFlow returns the most that a few senders can send to their targets in all. It
// tries every cut: each sender is limited either by itself or by all of its targets.
func maxFlow(targets map[string][]string, sends func(string) float64, receives float64) float64 {
	senders, least := slices.Collect(maps.Keys(targets)), math.Inf(1)
	for cut := range 1 << len(senders) {
		var flow float64
		saturated := map[string]bool{}
		for i, sender := range senders {
			if cut>>i&1 == 1 {
				flow += sends(sender)
				continue
			}
			for _, target := range targets[sender] {
				saturated[target] = true
			}
		}
		least = min(least, flow+receives*float64(len(saturated)))
	}
	return least
}

// resume kills a move's target a third of the way through, and its sender at two thirds.
func (t *trial) resume(ctx context.Context) error {
	const size = 512 * mib
	clients, err := t.filled(ctx, 1, 1, size, load.Workload{})
	if err != nil {
		return err
	}
	units, err := t.Admin.Placement(ctx, "")
	if err != nil {
		return err
	}
	sender, leaving := units[0].Copies[0], units[0].Copies[1]
	target := slices.DeleteFunc(t.names(cluster.Server), func(s string) bool { return s == sender || s == leaving })[0]
	if _, err := t.Admin.Set(ctx, map[string]string{"copy-rate-server": "32MiB"}); err != nil {
		return err
	}
	if _, err := t.Admin.Drain(ctx, leaving, true); err != nil {
		return err
	}
	var sent float64 // by processes that have since been killed
	for i, victim := range []string{target, sender} {
		copied, err := t.awaitCopied(ctx, float64(i+1)*size/3)
		if err != nil {
			return err
		}
		sent = copied[victim].values[copiedBytes]
		if err := errors.Join(t.Lab.Kill(victim), t.Lab.Start(victim), t.Lab.WaitJoined(ctx, victim)); err != nil {
			return err
		}
	}
	if _, err := t.Await(ctx, 2*time.Minute, "the move's end", func(s admin.Status) bool { return s.BytesMoved > 0 && bench.Calm(s) }); err != nil {
		return err
	}
	servers, err := t.scrape(ctx, "servers")
	if err != nil {
		return err
	}
	t.record("unit", size/mib, "MiB")
	// Starting again each time would send twice the unit.
	t.atMost(1.1*size/mib, "sent through two crashes", (sent+servers.sum(copiedBytes))/mib, "MiB")
	return t.Verify(ctx, clients)
}

func (t *trial) awaitCopied(ctx context.Context, bytes float64) (readings, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, 2*time.Minute, fmt.Errorf("the move did not reach %.0f MiB in two minutes", bytes/mib))
	defer cancel()
	for {
		servers, err := t.scrape(ctx, "servers")
		if err != nil || servers.sum(copiedBytes) >= bytes {
			return servers, err
		}
		if err := bench.Sleep(ctx, 50*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

// fullCapacity is the least at which a disk that is 85% full is clear of the store's own margin.
const fullCapacity = 512 * mib

// full isolates a third of the servers of a cluster that is 85% full, first from the gateways and then from everyone.
func (t *trial) full(ctx context.Context) error {
	const rebuildAfter = 10 * time.Second
	servers := t.names(cluster.Server)
	empty, err := t.Await(ctx, time.Minute, "every server's report", func(s admin.Status) bool { return s.Servers.Reporting == len(servers) })
	if err != nil {
		return err
	}
	units := 8 * len(servers)
	clients, err := t.filled(ctx, 1, units, (empty.Capacity*85/100-empty.Used)/2/int64(units)+mib, load.Workload{})
	if err != nil {
		return err
	}
	if _, err := t.Admin.Set(ctx, map[string]string{"rebuild-after": rebuildAfter.String()}); err != nil {
		return err
	}
	before, err := t.scrape(ctx, "servers")
	if err != nil {
		return err
	}
	t.atLeast(85, "disks filled", 100*before.sum("causeway_server_used_bytes")/before.sum("causeway_server_capacity_bytes"), "%")
	third, rest := list(servers[:len(servers)/3]), list(servers[len(servers)/3:])
	for _, step := range []struct {
		from  string
		delay time.Duration
	}{{"gateways", cluster.DefaultSettings().EvacuateAfter}, {rest + ",managers", rebuildAfter}} {
		if err := errors.Join(t.Lab.Cut(third, step.from, lab.Fault{}), bench.Sleep(ctx, step.delay+15*time.Second)); err != nil {
			return err
		}
	}
	if err := t.Lab.HealAll(); err != nil {
		return err
	}
	if _, err := t.calm(ctx); err != nil {
		return err
	}
	decisions, err := t.decisions(ctx, empty.Epoch)
	if err != nil {
		return err
	}
	moves, _ := movesIn(decisions)
	t.atLeast(1, "verdicts", float64(len(slices.DeleteFunc(decisions, func(d admin.Decision) bool { return !givesVerdict(d) }))), "")
	t.none("moves started", moves)
	return t.Verify(ctx, clients)
}
