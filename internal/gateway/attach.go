package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/transport/link"
)

// AttachConfig is what a workstation needs to serve a volume locally.
type AttachConfig struct {
	Link *link.Node
	// Identity is the name in the link's credential.
	Identity string
	Volume   string
	// Cluster is the only one whose gateways are used. With zero it is that of the first to answer: see CheckSoleCluster.
	Cluster cluster.Nonce
	// Gateways are tried in this order.
	Gateways []cluster.Address
	Tokens   TokenFile
	// Exited reports whether a local process is known to have ended.
	Exited func(frontend.Process) bool
	// SameProcess reports whether two names are of one process. They may come from different runs of attach.
	SameProcess func(a, b frontend.Process) bool
	// Deadline, if set, is how long requests wait for a route, in place of the cluster's setting.
	Deadline time.Duration
	Log      *slog.Logger
}

// Attachment serves a volume's name through whichever gateway works. If the name passes to another volume,
// the clients that are connected get errors, and new ones get the new volume. It is a
// frontend.Backend, whose exports are that name and the empty name, with or without a tag.
//
// It belongs to the cluster that it started in, and names that in every call. Its volume's ID,
// its generations and its receipts would mean something else in one that was made afresh.
type Attachment struct {
	cfg        AttachConfig
	process    cluster.Nonce
	router     attachRouter
	dispatcher *dispatcher // its lock guards the router
	pipeline   *pipeline
	failures   *failureLog
	tokens     tokens
	sharers    sharers
	turn       *semaphore.Weighted // held while a handshake chooses its writer
	stop       context.CancelFunc
	reached    atomic.Pointer[string]         // the last gateway to have had its turn in a lap of questions
	latest     atomic.Pointer[cluster.Volume] // the last that a gateway has described
	// Since askSpares last looked, a gateway that hears a leader has answered, or one that hears none.
	led, unled atomic.Bool

	mu       sync.Mutex
	programs []*program    // oldest first; some have ended
	cluster  cluster.Nonce // the one that it started in
	revoked  uint64        // the Extent of the revocations that the link has
	epoch    cluster.Epoch // the highest that a gateway has answered from
	deadline atomic.Int64  // as of that epoch
}

// attachRouter sends every piece through a gateway. It ends at once any piece of a volume that has lost the name.
type attachRouter struct {
	handover
	named atomic.Uint64 // the cluster.VolumeID that has the name as of the attachment's epoch, or zero
}

func (r *attachRouter) route(p *piece) (hop, wire.Code) {
	if uint64(p.io.Unit.Volume()) != r.named.Load() {
		return hop{}, wire.NotFound
	}
	return r.handover.route(p)
}

// Attach returns once the leader has confirmed that this client may use
// the volume. The attachment runs until Close.
func Attach(ctx context.Context, cfg AttachConfig) (*Attachment, error) {
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("there are no gateways to attach through")
	}
	a := &Attachment{cfg: cfg, cluster: cfg.Cluster, process: cluster.NewNonce(), turn: semaphore.NewWeighted(1), sharers: sharers{open: map[sharerKey]*sharer{}}}
	cfg.Link.Learn(cfg.Gateways...)
	var names []string
	for _, g := range cfg.Gateways {
		names = append(names, g.Name)
	}
	a.failures = &failureLog{log: cfg.Log.With("volume", cfg.Volume), last: map[any]time.Time{}}
	a.router.handover = handover{link: cfg.Link, insists: true, left: a.failures.left}
	a.router.offer(names)
	a.dispatcher = newDispatcher(&a.router)
	found, err := a.lookUp(ctx)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	a.cluster = found.Cluster
	a.mu.Unlock()
	a.learn(&found)
	a.tokens.file, a.tokens.scope = cfg.Tokens, tokenScope{Boot: cfg.Tokens.Boot, Cluster: found.Cluster, Volume: found.Volume.ID}
	if _, err := a.tokens.load(); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	a.stop = stop
	a.pipeline = newPipeline(running, a.dispatcher, func() time.Duration { return time.Duration(a.deadline.Load()) }, cfg.Log)
	a.pipeline.deadline = func() time.Duration { return cmp.Or(cfg.Deadline, a.pipeline.usualDeadline()) }
	a.pipeline.failures, a.pipeline.latest = a.failures, func(cluster.VolumeID) *cluster.Volume { return a.latest.Load() }
	cfg.Link.OnSuspect(func(string) { a.dispatcher.review(false) }) // and not up to a tick later
	a.pipeline.tasks.Go(func() { a.dispatcher.run(running) })
	a.pipeline.tasks.Go(func() { a.stopIfPutBack(running) })
	a.pipeline.tasks.Go(func() { a.beat(running) })
	a.pipeline.tasks.Go(func() { a.askSpares(running) })
	a.pipeline.tasks.Go(func() { a.reportStuck(running) })
	a.pipeline.tasks.Go(func() { a.watchExits(running) })
	a.pipeline.tasks.Go(func() { a.reportServed(running) })
	return a, nil
}

// Serve runs a front end for local clients until ctx ends. A client that has disconnected by then frees
// the volume first: at a shutdown, its goodbye comes only a moment before the signal to stop.
func (a *Attachment) Serve(ctx context.Context, frontEnd func(context.Context) error) error {
	serving, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(leaveWait, func() {
			hangUp() // first, or its clients would get errors for the requests that the stop ends
			a.stop()
		})
		for _, p := range a.allPrograms() {
			p.life(serving, true) // which reads all that its client has sent
		}
		hangUp()
	})()
	err := frontEnd(serving)
	waiting, cancel := context.WithTimeout(a.pipeline.ctx, leaveWait)
	defer cancel()
	for _, p := range a.allPrograms() {
		happens(waiting, p.left)
		if happened(p.drained) && p.orderly && p.holds && !p.told.Load() {
			p.log.Warn("the managers have not confirmed that the volume is free: any gateway that heard the goodbye will pass it on, and otherwise it needs `causeway volume release`")
		}
	}
	return err
}

// Close stops the attachment. Requests that are still waiting fail.
func (a *Attachment) Close() {
	a.stop()
	a.pipeline.tasks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), 2*askNextAfter)
	defer cancel()
	_, _ = a.ask(ctx, wire.Attach{Stopping: true}) // otherwise the volume counts as open for attachedFor
}

// List implements frontend.Backend.
func (a *Attachment) List(frontend.ClientInfo) []string { return []string{a.cfg.Volume} }

// lookUp returns the leader's word on the volume.
func (a *Attachment) lookUp(ctx context.Context) (wire.Attached, error) {
	if happened(a.cfg.Link.PutBack()) {
		return wire.Attached{}, errPutBack
	}
	ctx, cancel := context.WithTimeout(ctx, openWait)
	defer cancel()
	found, err := a.ask(ctx, wire.Attach{LookUp: true})
	switch {
	case errors.Is(err, wire.Denied):
		err = fmt.Errorf("%w: add this credential's name to the readers or writers of volume %q", frontend.ErrDenied, a.cfg.Volume)
	case errors.Is(err, wire.NotFound):
		err = fmt.Errorf("%w: `causeway volume list` has no volume %q", frontend.ErrUnknownExport, a.cfg.Volume)
	case err != nil:
		err = fmt.Errorf("no gateway answered for volume %q, or none that hears the managers' leader: check `causeway status`, and that this host's credential has not expired or been revoked, and try again: %w", a.cfg.Volume, err)
	}
	return found, err
}

// Open implements frontend.Backend.
func (a *Attachment) Open(ctx context.Context, export string, client frontend.ClientInfo) (frontend.Export, error) {
	name, err := exportFor(export, client)
	if err != nil {
		return nil, err
	}
	if name.volume != "" && name.volume != a.cfg.Volume {
		return nil, frontend.ErrUnknownExport
	}
	if name.own { // a guest that is saved and resumed is a new process, so only the log can know it again
		client.Process, client.Local = "", false
	}
	// Even while a client here writes as the owner: the volume may have been released, grown and written elsewhere.
	found, err := a.lookUp(ctx)
	var w *writer
	if err == nil && !found.ReadOnly && !client.Viewer {
		a.checkSharers(ctx)
		w, err = a.writerFor(ctx, found.Volume, name, client)
	}
	if err != nil {
		return nil, err
	}
	e := a.pipeline.newExport(name, found.Volume, w, client.Session, client.Process != "")
	if w != nil && found.Volume.Shared && client.Process != "" {
		return a.share(e, client.Process)
	}
	return e, nil
}
