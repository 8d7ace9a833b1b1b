package fleet

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	stormRate  = 40 // requests a second through each gateway
	stormFlap  = time.Second
	handshakes = "causeway_link_handshakes_total"
)

// storm flaps a block of half of the links. The block leaves some servers and
// some gateways out, and among those a second fault starts half way through.
func (t *trial) storm(ctx context.Context) error {
	servers, gateways := t.names(cluster.Server), t.names(cluster.Gateway)
	inG := int(math.Round(float64(len(gateways)) / math.Sqrt2))
	inS := (len(servers)*len(gateways)/2 + inG - 1) / inG
	clients, victim, err := t.stormClients(ctx, servers[inS:])
	if err != nil {
		return err
	}
	status, err := t.AwaitLinks(ctx)
	if err != nil {
		return err
	}
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	if err := bench.Sleep(ctx, 5*time.Second); err != nil {
		return err
	}
	calm, err := t.scrape(ctx, "all")
	if err != nil {
		return err
	}
	before, err := t.scrape(ctx, "managers")
	if err != nil {
		return err
	}

	if err := t.Lab.Cut(list(servers[:inS]), list(gateways[:inG]), lab.Fault{Down: stormFlap, Up: stormFlap}); err != nil {
		return err
	}
	began := time.Now()
	t.record("links flapping", float64(inS*inG), "")
	if err := errors.Join(bench.Sleep(ctx, t.config.Storm/2), t.Lab.Cut(victim, list(gateways[inG:]), lab.Fault{})); err != nil {
		return err
	}
	cut := time.Now()
	if _, err := t.Await(ctx, t.config.Storm/2, "a verdict on "+victim, stands(cluster.VerdictServer, victim)); err != nil {
		t.notef("%v", err) // which counts as a verdict that took that long
	}
	t.atMost((cluster.DefaultSettings().Window + time.Second).Seconds(), "verdict on an unrelated server after", time.Since(cut).Seconds(), "s")
	if err := bench.Sleep(ctx, time.Until(began.Add(t.config.Storm))); err != nil {
		return err
	}
	after, err := t.scrape(ctx, "managers")
	if err != nil {
		return err
	}
	stormy, later := run.Window(began, time.Now()), run.Window(cut, time.Now())
	if err := t.Lab.HealAll(); err != nil {
		return err
	}
	healed := time.Now()
	t.managersIn(before, after, status.Leader)
	t.record("load", stormy.IOPS(), "IOPS")
	t.record("client p99", ms(stormy.P99), "ms")
	t.record("client p99 in the second half", ms(later.P99), "ms")

	if _, err := t.AwaitLinks(ctx); err != nil {
		return err
	}
	t.atMost(30, "every link up and no verdict after the heal", time.Since(healed).Seconds(), "s")
	end, err := t.scrape(ctx, "all")
	if err != nil {
		return err
	}
	decisions, err := t.decisions(ctx, status.Epoch)
	if err != nil {
		return err
	}
	t.record("TLS handshakes, storm and heal", (end.sum(handshakes)-calm.sum(handshakes))/2, "")
	t.record("CPU of all nodes, storm and heal", end.rates(calm).sum(cpuSeconds), "cores")
	t.none("elections", int(end.most(raftTerm)-calm.most(raftTerm)))
	t.record("log entries, storm and heal", end.most(logIndex)-calm.most(logIndex), "")
	t.record("decisions, storm and heal", float64(len(decisions)), "")
	t.none("healthy nodes blamed", t.count(decisions, func(d admin.Decision) bool {
		return givesVerdict(d) && d.Verdict != cluster.VerdictAmbiguous && d.Verdict != cluster.VerdictLink && !slices.Equal(d.Servers, []string{victim})
	}))
	return t.finish(ctx, run, clients)
}

// stormClients returns a load on every gateway, and one of some servers that the last gateway keeps busy.
func (t *trial) stormClients(ctx context.Context, among []string) (clients []load.Client, victim string, err error) {
	if clients, err = t.volumes(ctx, "v", len(t.Gateways), t.config.Busy, mib, light(stormRate)); err != nil {
		return nil, "", err
	}
	for i := len(clients) - 1; i >= 0; i-- {
		units, err := t.Admin.Placement(ctx, clients[i].Volume.Name())
		if err != nil {
			return nil, "", err
		}
		if at := slices.IndexFunc(units, func(u admin.Unit) bool { return slices.Contains(among, u.Copies[0]) }); at >= 0 {
			clients[i].Dial, clients[i].Rate = load.Addr("tcp", t.Gateway(len(t.Gateways)-1).NBD), 5*stormRate
			return clients, units[at].Copies[0], nil
		}
	}
	return nil, "", errors.New("no server outside the storm leads a unit: give more gateways")
}

func (t *trial) managersIn(before, after readings, leader string) {
	rates := after.rates(before)
	t.record("reports to the busiest manager", rates.most("causeway_manager_reports_total"), "/s")
	t.record("requests for deltas to the busiest manager", rates.most("causeway_manager_watches_total"), "/s")
	t.atMost(2000, "messages to the busiest manager", rates.most("causeway_link_received_frames_total"), "/s")
	t.record("sent by the busiest manager", rates.most("causeway_link_sent_bytes_total")/1024, "KiB/s")
	t.atMost(0.5, "CPU of the leader", rates[leader].values[cpuSeconds], "cores")
}
