package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway/traffic"
)

// pipeline is what all the connections of a gateway, or of an attach, have in common.
type pipeline struct {
	ctx        context.Context // ends when the process stops
	tasks      sync.WaitGroup
	dispatcher *dispatcher
	deadline   func() time.Duration
	// usualDeadline is the cluster's deadline. Only an attach has another.
	usualDeadline func() time.Duration
	// latest returns what is known now of a volume. It may return nil, or another volume.
	latest   func(cluster.VolumeID) *cluster.Volume
	counts   counters
	traffic  traffic.Table
	pacer    pacer
	limiter  *limiter
	failures *failureLog // nil on a gateway, which has metrics
	log      *slog.Logger
}

func newPipeline(ctx context.Context, d *dispatcher, deadline func() time.Duration, log *slog.Logger) *pipeline {
	return &pipeline{ctx: ctx, dispatcher: d, deadline: deadline, usualDeadline: deadline, log: log}
}

// export is one connection's use of a volume.
type export struct {
	*pipeline
	volume  cluster.Volume
	info    frontend.Info
	session frontend.Session
	writer  *Writer // nil if read-only
	// joined is its writer's generation as it opened.
	joined cluster.Generation
	// client is set on a shared volume's socket. unfenced is as in Writer.
	client   *process
	unfenced []cluster.UnitID
	// snapshot, unless zero, is what it reads. volume then has the size that it had.
	snapshot cluster.SnapshotID
	earlier  []cluster.Snapshot
	// reader is its client, and judged is what its access was last checked by. An attach leaves both to its gateway.
	reader *cluster.Caller
	judged wire.Judged
	// identity is its client's, by which limits go.
	identity string
	// process is its client's, on a Unix socket. Its writer's mu guards the other two. See leftovers.go.
	process                          frontend.Process
	disconnectedCleanly, writesAhead bool
	// patience is the least that its requests wait for a route.
	patience time.Duration
	// ended is set once the connection has ended, and its requests are given up.
	ended atomic.Bool
	// wanted ends then too, and with it the waits for limits. heldJobs and heldPermits count those.
	wanted                context.Context
	stopWaiting           context.CancelFunc
	heldJobs, heldPermits atomic.Int64
	// reads and writes count the unfinished requests, and served the pieces that have succeeded.
	reads, writes atomic.Int64
	served        atomic.Uint64
	// parting is set once its client is known to have disconnected cleanly, and closed once no more requests will come.
	parting, closed atomic.Bool
	closing         []waiter // its writer's mu guards them. See closing.go.
	sender          sender   // of its reads
	meter           traffic.Meter
}

func (p *pipeline) newExport(name ExportName, found wire.LookedUp, w *Writer, s frontend.Session, joinable bool) *export {
	p.counts.clients.Add(1)
	v, snapshot := found.Volume, found.Snapshot.ID
	if snapshot != 0 {
		v.Size = found.Snapshot.Size
	}
	info := describe(&v, w == nil, joinable)
	p.dispatcher.mu.Lock()
	info.Serial = Serial(p.dispatcher.origin.Cluster, v.ID, snapshot)
	p.dispatcher.mu.Unlock()
	e := &export{pipeline: p, volume: v, snapshot: snapshot, earlier: found.Earlier,
		info: info, session: s, writer: w, patience: name.patience, process: name.process}
	e.wanted, e.stopWaiting = context.WithCancel(context.Background())
	if w != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.exports, e.joined = append(w.exports, e), w.record.Generation
		e.client, e.unfenced = w.processes[name.process], w.unfenced[s]
	}
	return e
}

// Serial returns the frontend.Info.Serial of a volume, or of one of its snapshots.
func Serial(in cluster.Nonce, volume cluster.VolumeID, snapshot cluster.SnapshotID) uint64 {
	serial := uint64(NonceFor(fmt.Sprintf("%d %d", in, volume)))
	if snapshot != 0 { // or a host would take it for another path to its volume
		serial = uint64(NonceFor(fmt.Sprintf("%d %d", serial, snapshot)))
	}
	return serial
}

// describe offers multi-conn only where a second connection would not be refused as a
// second writer. joinable means that it would count as the same writer.
func describe(v *cluster.Volume, readOnly, joinable bool) frontend.Info {
	return frontend.Info{Device: v.ID, Size: v.Size, ReadOnly: readOnly, MultiConn: readOnly || joinable, Stretch: v.UnitSize,
		Turns: int64(v.Stripe.Width)}
}

// Info implements frontend.Export.
func (e *export) Info() frontend.Info { return e.info }

// CurrentSize implements frontend.Export.
func (e *export) CurrentSize() int64 {
	if v := e.latest(e.volume.ID); v != nil && v.ID == e.volume.ID && e.snapshot == 0 {
		return max(v.Size, e.info.Size)
	}
	return e.info.Size
}

// timeout is how long its requests wait for a route.
func (e *export) timeout() time.Duration { return max(e.deadline(), e.patience) }

// Close implements frontend.Export.
func (e *export) Close(orderly bool) {
	e.counts.clients.Add(-1)
	e.meter.Close()
	e.closed.Store(true)
	if !orderly {
		e.giveUp()
	} else {
		e.Parting(false)
	}
	if e.writer != nil && !orderly {
		e.writer.lose()
	}
	if e.writer != nil && e.writer.part(e.session, orderly) && orderly {
		e.writer.awaitLeave()
	}
}

// giveUp fails the unfinished requests. So the writer leaves at once, and is fenced if a write may
// still land. Reads would hold memory until their deadline.
func (e *export) giveUp() {
	writing := e.writer != nil && e.writer.unfinished.Load() > 0
	if writing || e.reads.Load() > 0 {
		e.dispatcher.giveUp(&e.ended)
		e.dispatcher.admission.giveUp(e)
	}
	if writing {
		e.writer.dropGivenUp()
		e.writer.settleClosing(e)
	}
}

// Withdraw implements frontend.Export.
func (e *export) Withdraw() {
	e.meter.Close()
	e.counts.clients.Add(-1)
	if e.writer != nil {
		e.writer.Withdraw(e.session)
	}
}

// Submit implements frontend.Export.
func (e *export) Submit(req *frontend.Request) {
	j := newJob()
	j.e, j.req, j.began, j.timeout = e, req, e.dispatcher.admission.time(), e.timeout()
	j.left.Store(1)
	j.trace = e.dispatcher.phases.Begin(j.writes(), j.bytes())
	if j.writes() {
		e.writes.Add(1)
		e.writer.writes.Add(1)
		e.writer.unfinished.Add(1)
		e.writer.submit(waiter{began: j.began, timeout: j.timeout, givenUp: &e.ended, job: j})
		return
	}
	e.reads.Add(1)
	j.start(j.began)
	j.release()
}
