package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/quota"
	"causeway/internal/transport/timing"
)

// limiter gives package quota its locks, clock and calls.
type limiter struct {
	// report takes a report to the volume's ledger, and returns the pause that it asks for.
	report  func(context.Context, quota.Report) (time.Duration, error)
	volumes sync.Map // []*throttle by cluster.VolumeID, with the clients' limits first
	running context.Context
	stop    context.CancelFunc
}

func newLimiter(report func(context.Context, quota.Report) (time.Duration, error)) *limiter {
	l := &limiter{report: report}
	l.running, l.stop = context.WithCancel(context.Background())
	return l
}

// limitBy has the limits hold until the process stops.
func (p *pipeline) limitBy(l *limiter) {
	p.limiter = l
	context.AfterFunc(p.ctx, l.stop)
}

func (l *limiter) throttles(id cluster.VolumeID) []*throttle {
	found, _ := l.volumes.Load(id)
	throttles, _ := found.([]*throttle)
	return throttles
}

// set replaces a volume's limits. Nothing waits any longer for one that has gone. Calls must not overlap.
func (l *limiter) set(id cluster.VolumeID, limits []cluster.Limit) {
	old := l.throttles(id)
	var throttles []*throttle
	// A request that waits for its client's limit must not yet have a place in the volume's line.
	for _, limit := range slices.Backward(limits) {
		i := slices.IndexFunc(old, func(t *throttle) bool { return t.bucket.Limit == limit })
		if i >= 0 {
			throttles = append(throttles, old[i])
			continue
		}
		throttles = append(throttles, l.newThrottle(quota.Key{Volume: id, Limit: limit}))
	}
	if len(throttles) == 0 {
		l.volumes.Delete(id)
	} else {
		l.volumes.Store(id, throttles)
	}
	for _, t := range old {
		if !slices.Contains(throttles, t) {
			t.lift()
		}
	}
}

// startReport needs the throttle's lock. While the ledger is out of reach, each sender has the whole limit.
func (l *limiter) startReport(t *throttle) {
	if t.reporting {
		return
	}
	report, due := t.bucket.Report(time.Now())
	if !due {
		return
	}
	t.reporting = true
	go func() {
		ctx, cancel := context.WithTimeout(t.inForce, timing.Retry)
		defer cancel()
		pause, err := l.report(ctx, report)
		t.mu.Lock()
		defer t.mu.Unlock()
		if err == nil {
			t.bucket.Pause(time.Now(), pause)
		}
		t.reporting = false
		l.startReport(t)
	}()
}

// reportSpent tells the primary of the volume's first unit, which every gateway knows and has a link to.
func (g *Gateway) reportSpent(ctx context.Context, r quota.Report) (time.Duration, error) {
	var preferredGateway *link.Peer
	g.dispatcher.mu.Lock()
	if first := g.routes.units[cluster.UnitOf(r.Key.Volume, 0)]; first != nil {
		preferredGateway = g.routes.peer(first.primary)
	}
	g.dispatcher.mu.Unlock()
	if preferredGateway == nil {
		return 0, wire.NoRoute
	}
	return link.Ask[quota.Report, time.Duration](ctx, preferredGateway, wire.KindSpent, r)
}

// answerSpent passes on an attach's report.
func (g *Gateway) answerSpent(ctx context.Context, from cluster.Caller, r quota.Report) (time.Duration, wire.Code) {
	v := g.volume(r.Key.Volume)
	if v == nil || !slices.Contains(v.Limits, r.Key.Limit) {
		return 0, wire.NotFound
	}
	if read, _ := g.may(from, v); !read || !r.Key.Limit.Concerns(from.Credential.Name) {
		return 0, wire.Denied
	}
	r.Client = from.Credential.Name
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	pause, err := g.reportSpent(ctx, r)
	if err != nil {
		return 0, wire.NoRoute
	}
	return pause, wire.OK
}

func (r *Remote) reportSpent(ctx context.Context, report quota.Report) (time.Duration, error) {
	gateway := besideTheQueue(r.cfg.Link.Peer(r.Linked()[0], link.Main))
	return link.Ask[quota.Report, time.Duration](ctx, gateway, wire.KindAttachSpent, report)
}

// limitsFor leaves out the limits of other workstations.
func limitsFor(certificate string, all []cluster.Limit) []cluster.Limit {
	return slices.DeleteFunc(slices.Clone(all), func(l cluster.Limit) bool { return !l.Concerns(certificate) })
}
