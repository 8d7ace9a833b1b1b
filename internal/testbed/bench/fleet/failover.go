package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

// fault is a pattern and the verdict that it deserves. It cuts the links
// between its servers and its gateways, unless it kills its culprit.
type fault struct {
	verdict           cluster.VerdictKind // empty for no fault
	servers, gateways []string
	culprit           string
}

func (f fault) String() string {
	if f.verdict == "" {
		return "no fault"
	}
	return fmt.Sprint(f.verdict, " ", f.servers, f.gateways)
}

// pattern draws a fault of the i-th kind.
func (t *trial) pattern(i int) fault {
	servers, gateways := t.names(cluster.Server), t.names(cluster.Gateway)
	s, g := t.draw(servers, len(servers)/3), t.draw(gateways, len(gateways)/2)
	kinds := []fault{
		{cluster.VerdictLink, s[:1], g[:1], ""},
		{cluster.VerdictServer, s[:1], gateways, s[0]},
		{cluster.VerdictGateway, servers, g[:1], g[0]},
		{cluster.VerdictAmbiguous, s, g, ""},
		{cluster.VerdictDown, s[:1], nil, s[0]},
		{cluster.VerdictDown, nil, g[:1], g[0]},
		{},
	}
	return kinds[i%len(kinds)]
}

func (t *trial) inflict(f fault) error {
	switch f.verdict {
	case "":
		return nil
	case cluster.VerdictDown:
		return t.Lab.Kill(f.culprit)
	}
	return t.Lab.Cut(list(f.servers), list(f.gateways), lab.Fault{})
}

// judged reports whether a leader that has watched for a window holds the right verdict and no other.
func (f fault) judged(s admin.Status) bool {
	if f.verdict == "" {
		return !s.Rebuilding && len(s.Verdicts) == 0
	}
	if s.Rebuilding || len(s.Verdicts) != 1 || s.Verdicts[0].Kind != f.verdict {
		return false
	}
	named := slices.Concat(s.Verdicts[0].Servers, s.Verdicts[0].Gateways)
	if f.culprit != "" {
		return slices.Contains(named, f.culprit)
	}
	return !slices.ContainsFunc(named, func(n string) bool { return !slices.Contains(f.servers, n) && !slices.Contains(f.gateways, n) })
}

// harm adds up what the failovers did.
type harm struct {
	fenced, blamed, lifted, errors int
	elections, verdicts            []time.Duration
}

// failover kills or pauses the leader at random moments of each pattern.
func (t *trial) failover(ctx context.Context) error {
	clients, err := t.filled(ctx, len(t.Gateways), 12, mib, light(50))
	if err != nil {
		return err
	}
	var h harm
	for i := range t.config.Failovers {
		f := t.pattern(i)
		working := slices.Clone(clients)
		if dead := slices.Index(t.names(cluster.Gateway), f.culprit); dead >= 0 && f.verdict == cluster.VerdictDown {
			working = slices.Delete(working, dead, dead+1) // a plain NBD client dies with its gateway
		}
		run, err := t.start(ctx, working)
		if err != nil {
			return err
		}
		if err := t.failOver(ctx, f, &h); err != nil {
			return fmt.Errorf("failover %d (%v): %w", i+1, f, err)
		}
		run.Stop()
		h.errors += int(run.Total().Errors + run.Total().Hangs)
	}
	slices.Sort(h.verdicts)
	t.record("failovers", float64(t.config.Failovers), "")
	t.none("healthy gateways fenced", h.fenced)
	t.none("healthy servers blamed", h.blamed)
	t.none("right verdicts lifted", h.lifted)
	t.record("slowest election", slices.Max(h.elections).Seconds(), "s")
	t.record("median time to the right verdict", h.verdicts[len(h.verdicts)/2].Seconds(), "s")
	t.atMost(5, "longest time to the right verdict", slices.Max(h.verdicts).Seconds(), "s")
	t.none("client errors", h.errors)
	return t.Verify(ctx, clients)
}

// failOver plays one failover, and leaves the cluster healthy.
func (t *trial) failOver(ctx context.Context, f fault, h *harm) error {
	before, err := t.calm(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(t.inflict(f), bench.Sleep(ctx, t.between(0, 6*time.Second))); err != nil {
		return err
	}
	revive, err := t.depose(ctx, before.Leader, h)
	if err != nil {
		return err
	}
	heard := time.Now()
	// Running out of patience counts as a verdict that took that long.
	if _, err := t.Await(ctx, 20*time.Second, "the right verdict", f.judged); err != nil {
		t.notef("After a failover with %v: %v", f, err)
	}
	h.verdicts = append(h.verdicts, time.Since(heard))
	// A leader that took silence for health would lift the verdict within this time.
	if err := bench.Sleep(ctx, time.Until(heard.Add(cluster.DefaultSettings().Calm+2*time.Second))); err != nil {
		return err
	}
	decisions, err := t.decisions(ctx, before.Epoch)
	if err != nil {
		return err
	}
	t.blame(f, decisions, h)
	return errors.Join(t.Lab.HealAll(), revive(before.Leader), t.Lab.Start("all"), t.Lab.WaitHealthy(ctx, "all"))
}

// depose kills or pauses the leader, and returns once there is another that
// reports can reach. Meanwhile some nodes are cut from the managers, so that
// their reports come late, by detours; or all are, so that none come.
func (t *trial) depose(ctx context.Context, leader string, h *harm) (revive func(string) error, err error) {
	muted := slices.Concat(t.names(cluster.Server), t.names(cluster.Gateway))
	if t.rand.IntN(4) > 0 {
		muted = t.draw(muted, 1+t.rand.IntN(len(muted)))
	}
	stop, revive := t.Lab.Kill, t.Lab.Start
	if t.rand.IntN(2) == 0 {
		stop, revive = t.Lab.Pause, t.Lab.Resume
	}
	if err := errors.Join(t.Lab.Cut(list(muted), "managers", lab.Fault{}), stop(leader)); err != nil {
		return nil, err
	}
	began := time.Now()
	if _, err := t.leader(ctx, slices.DeleteFunc(t.names(cluster.Manager), func(m string) bool { return m == leader })); err != nil {
		return nil, err
	}
	h.elections = append(h.elections, time.Since(began))
	return revive, errors.Join(bench.Sleep(ctx, t.between(0, 8*time.Second)), t.Lab.Heal(list(muted), "managers"))
}

func (t *trial) blame(f fault, decisions []admin.Decision, h *harm) {
	innocent := func(names []string) bool { return len(names) > 0 && !slices.Contains(names, f.culprit) }
	was := *h
	h.fenced += t.count(decisions, func(d admin.Decision) bool {
		return did(d, placement.ActionFence, placement.ActionDown) && innocent(d.Gateways)
	})
	h.blamed += t.count(decisions, func(d admin.Decision) bool {
		return did(d, placement.ActionDemote, placement.ActionDown, placement.ActionStartMove) && innocent(d.Servers)
	})
	h.lifted += t.count(decisions, func(d admin.Decision) bool {
		return did(d, placement.ActionLift, placement.ActionReadmit) && d.Verdict == f.verdict &&
			(f.culprit == "" || !innocent(slices.Concat(d.Servers, d.Gateways)))
	})
	if h.fenced+h.blamed+h.lifted > was.fenced+was.blamed+was.lifted {
		t.notef("That was with %v.", f)
	}
}

// leader waits until one of some running managers leads.
func (t *trial) leader(ctx context.Context, among []string) (string, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, time.Minute, errors.New("no manager became the leader within a minute"))
	defer cancel()
	for {
		managers, err := t.scrape(ctx, list(among))
		if err != nil {
			return "", err
		}
		for name, r := range managers {
			if r.values["causeway_manager_leader"] == 1 {
				return name, nil
			}
		}
		if err := bench.Sleep(ctx, 50*time.Millisecond); err != nil {
			return "", err
		}
	}
}
