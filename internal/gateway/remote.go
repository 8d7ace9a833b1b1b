package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/transport/link"
)

// RemoteConfig is what a Remote needs.
type RemoteConfig struct {
	Link *link.Node
	// Gateways are tried in this order. The link must know their addresses.
	Gateways []string
	Volume   string
	// Identity is the name in the link's credential.
	Identity string
	// Deadline, if set, is how long requests wait for a route, in place of the cluster's setting.
	Deadline time.Duration
	Log      *slog.Logger
}

// Remote is the data path of a process outside the cluster. It sends the pieces of one volume through gateways.
type Remote struct {
	cfg        RemoteConfig
	router     remoteRouter
	dispatcher *dispatcher // its lock guards the router
	pipeline   *pipeline   // from Start on
	failures   *failureLog
	limiter    *limiter
	stuck      stuckFlows
	// As of the last Learn.
	latest   atomic.Pointer[cluster.Volume]
	deadline atomic.Int64
}

// remoteRouter sends every piece through a gateway. It ends at once any piece of a volume that has lost the name.
type remoteRouter struct {
	handover
	named atomic.Uint64 // the cluster.VolumeID that has the name as of the last Learn, or zero
}

func (r *remoteRouter) route(p *piece) (hop, wire.Code) {
	if uint64(p.io.Unit.Volume()) != r.named.Load() {
		return hop{}, wire.NotFound
	}
	return r.handover.route(p)
}

// NewRemote returns one that can put questions to gateways. It serves clients once it has learnt of its volume, and is started.
func NewRemote(cfg RemoteConfig) *Remote {
	r := &Remote{cfg: cfg, stuck: stuckFlows{}}
	r.failures = &failureLog{log: cfg.Log.With("volume", cfg.Volume), last: map[any]time.Time{}}
	r.router.handover = handover{link: cfg.Link, insists: true, left: r.failures.left}
	r.router.offer(cfg.Gateways)
	r.dispatcher, r.limiter = newDispatcher(&r.router), newLimiter(r.reportSpent)
	r.dispatcher.rivalry = &rivalry{d: r.dispatcher, gateways: &r.router.handover, left: r.failures.leftSlow}
	return r
}

// Start keeps pieces moving until ctx ends.
func (r *Remote) Start(ctx context.Context) {
	usual := func() time.Duration { return time.Duration(r.deadline.Load()) }
	r.pipeline = newPipeline(ctx, r.dispatcher, usual, r.cfg.Log)
	r.pipeline.deadline = func() time.Duration { return cmp.Or(r.cfg.Deadline, usual()) }
	r.pipeline.failures = r.failures
	r.pipeline.limitBy(r.limiter)
	r.pipeline.latest = func(cluster.VolumeID) *cluster.Volume { return r.latest.Load() }
	r.cfg.Link.OnSuspect(func(string) { r.dispatcher.review(false) }) // and not up to a tick later
	r.Go(func() { r.dispatcher.run(ctx) })
}

// Go starts a task that Wait waits for.
func (r *Remote) Go(task func()) { r.pipeline.tasks.Go(task) }

// Wait returns once all tasks have ended, its own too.
func (r *Remote) Wait() { r.pipeline.tasks.Wait() }

// Deadline is how long requests wait for a route.
func (r *Remote) Deadline() time.Duration { return r.pipeline.deadline() }

// Learn takes the newest answer from a gateway, and returns the volume that had the name before.
func (r *Remote) Learn(found *wire.Attached) (had cluster.VolumeID) {
	r.deadline.Store(int64(found.Deadline))
	r.latest.Store(new(found.Volume))
	r.limiter.set(found.Volume.ID, found.Volume.Limits)
	r.dispatcher.mu.Lock()
	r.dispatcher.deadlines.stallAfter = found.StallAfter
	r.dispatcher.origin.Cluster, r.dispatcher.readsNameWriters = found.Cluster, found.ReadsNameWriters
	if found.Volume.Size > 0 && !found.ReadOnly || r.dispatcher.origin.Granted == 0 {
		r.dispatcher.origin.Granted = found.Epoch
	}
	r.dispatcher.mu.Unlock()
	return cluster.VolumeID(r.router.named.Swap(uint64(found.Volume.ID)))
}

// Named returns the volume that has the name, or zero.
func (r *Remote) Named() cluster.VolumeID { return cluster.VolumeID(r.router.named.Load()) }

// Linked returns the few gateways that it has links to, the current one first.
func (r *Remote) Linked() []string {
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	r.router.tend(time.Now())
	return r.router.linked()
}

// Use makes a gateway the current one.
func (r *Remote) Use(gateway string) {
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	r.router.use(r.router.candidate(gateway))
}

// Suspect reports whether a gateway owes an answer, and nothing explains its silence.
func (r *Remote) Suspect(gateway string) bool { return suspect(r.cfg.Link.Peer(gateway, link.Main)) }

// Ask puts a question to one gateway.
func (r *Remote) Ask(ctx context.Context, gateway string, q wire.Attach) (wire.Attached, error) {
	peer := besideTheQueue(r.cfg.Link.Peer(gateway, link.Main))
	found, err := link.Ask[wire.Attach, wire.Attached](ctx, peer, wire.KindAttach, q)
	if q.Cluster != 0 && found.Cluster != 0 && found.Cluster != q.Cluster {
		r.failures.foreign(gateway)
	}
	if found.Busy {
		r.dispatcher.admission.noteBusyGateway()
	}
	if found.Slow {
		r.leaveSlow(gateway)
	}
	return found, err
}

// leaveSlow changes to the spare, if a slow gateway is the current one and the spare answers. Pieces that are under way stay.
func (r *Remote) leaveSlow(gateway string) {
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	h := &r.router.handover
	if len(h.near) == 0 || h.near[0].name != gateway {
		return
	}
	if spare := h.spare(h.fresh); spare != nil {
		h.near[0].failed = true
		h.use(spare)
		r.failures.leftSlow(gateway)
	}
}

// Stuck returns the units that stand still. Only one goroutine may call it.
func (r *Remote) Stuck() []cluster.UnitID { return r.stuck.find(r.dispatcher) }

// ReceiptsBeyond returns up to most of its receipts that differ from the known ones.
func (r *Remote) ReceiptsBeyond(known wire.Receipts, most int) wire.Receipts {
	found := wire.Receipts{}
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	for id, receipt := range r.dispatcher.receipts {
		if known[id] != receipt {
			found[id] = receipt
		}
		if len(found) == most {
			break
		}
	}
	return found
}

// Pace calls a function that makes a client's writer, or returns nil if it may only read. One that keeps getting nil waits first.
func (r *Remote) Pace(ctx context.Context, v cluster.VolumeID, tag string, process frontend.Process, open func() (*Writer, error)) (*Writer, error) {
	return r.pipeline.pacer.open(ctx, pacedClient{v, tag, process}, open)
}

// NewWriter returns a writer that has yet to Open.
func (r *Remote) NewWriter(v cluster.Volume, q wire.Register, log Registry, first frontend.Session) *Writer {
	return r.pipeline.newWriter(v, q, log, first)
}

// ListReader returns a new export once the log lists it, if it is a reader's that needs that.
func (r *Remote) ListReader(ctx context.Context, e frontend.Export, v *wire.LookedUp, name ExportName, log Lister) (frontend.Export, error) {
	return r.pipeline.listReader(ctx, e, v, name, r.IdentityOf(name), log)
}

// IdentityOf returns that of a plain client, which its limits go by too.
func (r *Remote) IdentityOf(name ExportName) string {
	if name.Tag == "" {
		return r.cfg.Identity
	}
	return cluster.Tagged(r.cfg.Identity, name.Tag)
}

// NewExport returns a connection's export, which is read-only without a writer.
// joinable means that a second connection would count as the same writer.
func (r *Remote) NewExport(name ExportName, v wire.LookedUp, w *Writer, s frontend.Session, joinable bool) frontend.Export {
	e := r.pipeline.newExport(name, v, w, s, joinable)
	e.traffic.Open(time.Now(), wire.Use{Volume: r.cfg.Volume}, &e.meter, e)
	e.identity = r.IdentityOf(name)
	return e
}
