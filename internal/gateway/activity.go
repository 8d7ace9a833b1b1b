package gateway

import (
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway/speed"
	"causeway/internal/gateway/traffic"
	"causeway/internal/transport/link"
)

// count notes a finished request. One that fails because its client has left is no error: nobody gets it.
func (e *export) count(req *frontend.Request, code wire.Code, took time.Duration) {
	for range 1 + req.Joined {
		e.meter.Took(took)
		if code != wire.OK && !e.ended.Load() {
			e.meter.Failed(code)
		}
	}
	switch {
	case code != wire.OK:
	case req.Op == frontend.OpRead:
		e.meter.Read(req.Length)
	case req.Op == frontend.OpWrite:
		e.meter.Wrote(req.Length)
	}
}

// Unfinished implements traffic.Connection. A wait for a limit was asked for, and is no harm.
func (e *export) Unfinished() int {
	return int(max(e.reads.Load()+e.writes.Load()-e.heldJobs.Load(), 0))
}

// HeldUp implements traffic.Connection.
func (e *export) HeldUp() time.Duration {
	if e.heldJobs.Load()+e.heldPermits.Load() > 0 {
		return 0
	}
	return e.session.HeldUp()
}

// atEachSample calls f until the process stops.
func (p *pipeline) atEachSample(f func()) { p.every(traffic.Every, f) }

func (p *pipeline) every(period time.Duration, f func()) {
	ticks := time.NewTicker(period)
	defer ticks.Stop()
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-ticks.C:
			f()
		}
	}
}

// watchTraffic samples the clients' meters, and lets the managers ask about them.
func (g *Gateway) watchTraffic(l *link.Node) {
	p := g.pipeline
	failed := errorLog{log: p.log}
	sample := func() {
		served := p.traffic.Sample(time.Now(), g.attaches())
		g.routes.speed.NoteBehind(traffic.MostWaited(&served, speed.OldQueue))
		failed.afterSample(time.Now(), &p.traffic)
		g.attached.accesses.closeIdle(attachIdleFor)
	}
	p.tasks.Go(func() {
		p.atEachSample(sample)
		g.attached.accesses.closeIdle(0)
	})
	link.Answer(l, wire.KindActivity, func(context.Context, cluster.Identity, struct{}) ([]wire.Activity, wire.Code) {
		return p.traffic.Activities(), wire.OK
	})
	link.Answer(l, wire.KindHarm, func(_ context.Context, _ cluster.Identity, after uint64) ([]wire.Harm, wire.Code) {
		return p.traffic.Harms(time.Now(), after), wire.OK
	})
}

func (g *Gateway) attaches() map[wire.Use]int {
	counts := map[wire.Use]int{}
	for _, at := range g.attached.atHome() {
		if v := g.volume(at.volume); v != nil {
			counts[wire.Use{Volume: v.Name, Client: at.identity}]++
		}
	}
	return counts
}

// takeServed counts what an attach's clients have seen. It is listed only under its own name, and for a volume that it may use or has open.
func (g *Gateway) takeServed(from cluster.Caller, q *wire.Attach) {
	var use wire.Use
	if v := g.volumeNamed(q.Volume); v != nil {
		read, _ := g.may(from, v)
		if read || slices.Contains(g.attached.holders(v.ID), from.Credential.Name) {
			use = wire.Use{Volume: v.Name, Client: from.Credential.Name}
			g.attached.house(holder{use.Client, v.ID}, q)
		}
	}
	g.pipeline.traffic.Add(time.Now(), use, q.Served)
}

// ReportServed has tell pass on what the clients see, until the Remote stops, and then once more. The counts wait while no gateway takes them.
// If only the answer is lost they count twice, which is better than an error that nobody hears of.
func (r *Remote) ReportServed(tell func(context.Context, *wire.Served) error) {
	var owed wire.Served
	report := func(ctx context.Context, patience time.Duration) {
		traffic.Add(&owed, new(r.pipeline.traffic.Sample(time.Now(), nil)))
		if owed == (wire.Served{}) {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if tell(ctx, &owed) == nil {
			owed = wire.Served{}
		}
	}
	r.pipeline.atEachSample(func() { report(r.pipeline.ctx, traffic.Every) })
	report(context.Background(), AskNextAfter)
}
