package fleet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/lab"
)

// cooldown flaps one server after another, each for long enough to be
// evacuated, while leaders are killed, and reads P5 from the decision log.
func (t *trial) cooldown(ctx context.Context) error {
	clients, err := t.filled(ctx, 3, 12, 4*mib, light(50))
	if err != nil {
		return err
	}
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	var flapped, killed int
	for end := time.Now().Add(t.config.Soak); time.Now().Before(end); flapped++ {
		if err := t.flapOne(ctx, flapped%2 == 1); err != nil {
			return err
		}
		killed += flapped % 2
	}
	if _, err := t.calm(ctx); err != nil {
		return err
	}
	decisions, err := t.decisions(ctx, 0)
	if err != nil {
		return err
	}
	moves, gaps := movesIn(decisions)
	t.record("servers flapped", float64(flapped), "")
	t.record("leaders killed", float64(killed), "")
	t.record("decisions", float64(len(decisions)), "")
	t.atLeast(1, "moves", float64(moves), "")
	t.record("moves of a unit that had moved before", float64(len(gaps)), "")
	if len(gaps) > 0 {
		t.atLeast(cluster.DefaultSettings().Cooldown.Seconds(), "least time between a unit's moves", slices.Min(gaps).Seconds(), "s")
	}
	_, broken := chaos.Audit(ctx, audited{t})
	return errors.Join(broken, t.finish(ctx, run, clients))
}

// flapOne flaps a server's links to the gateways, at a period from 0.4 to 6 s.
func (t *trial) flapOne(ctx context.Context, killLeader bool) error {
	server := t.draw(t.names(cluster.Server), 1)[0]
	half := t.between(200*time.Millisecond, 3*time.Second)
	if err := t.Lab.Cut(server, "gateways", lab.Fault{Down: half, Up: half}); err != nil {
		return err
	}
	if killLeader {
		if err := bench.Sleep(ctx, t.between(0, 40*time.Second)); err != nil {
			return err
		}
		leader, err := t.leader(ctx, t.names(cluster.Manager))
		if err != nil {
			return err
		}
		if err := errors.Join(t.Lab.Kill(leader), bench.Sleep(ctx, 3*time.Second), t.Lab.Start(leader)); err != nil {
			return err
		}
	}
	return errors.Join(bench.Sleep(ctx, t.between(40*time.Second, time.Minute)), t.Lab.HealAll(), bench.Sleep(ctx, t.between(0, 20*time.Second)))
}

// movesIn counts the moves that started, and gives for each repeated one the
// time since its unit's last move started or ended.
func movesIn(decisions []admin.Decision) (moves int, gaps []time.Duration) {
	last := map[cluster.UnitID]time.Time{}
	for _, d := range decisions {
		for _, c := range d.Changes {
			if c.Started != "" {
				moves++
				if at, ok := last[c.ID]; ok {
					gaps = append(gaps, d.Time.Sub(at))
				}
			}
			if c.Started != "" || c.Finished != "" {
				last[c.ID] = d.Time
			}
		}
	}
	return moves, gaps
}

// audited presents a trial to chaos.Audit.
type audited struct{ t *trial }

func (a audited) Admin() *admin.Client { return a.t.Admin }

func (a audited) Fleet() chaos.Fleet {
	racks := map[string][]string{}
	for _, n := range a.t.nodes {
		if n.Role == cluster.Server {
			racks[n.Rack] = append(racks[n.Rack], n.Name)
		}
	}
	return chaos.Fleet{Racks: slices.Collect(maps.Values(racks))}
}
