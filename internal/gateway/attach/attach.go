// Package attach serves a volume on a workstation, through whichever gateway works.
//
// A gateway.Remote carries the requests. This package has the rest: the questions and heartbeats
// to gateways, and the local programs that write, which it remembers in a file across its own restarts.
package attach

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
	"causeway/internal/transport/link"
)

// Config is what a workstation needs to serve a volume locally.
type Config struct {
	Link *link.Node
	// Identity is the name in the link's credential.
	Identity string
	Volume   string
	// Cluster is the only one whose gateways are used. With zero it is that of the first to answer: see CheckSoleCluster.
	Cluster cluster.Nonce
	// Gateways are tried in this order.
	Gateways []cluster.Address
	Tokens   TokenFile
	// Heard, if set, keeps revocations from one start to the next.
	Heard Heard
	// Place names the host and the address that it serves, if any.
	Place cluster.Nonce
	// KeepDefault, if set, must succeed before a client is given the empty export name.
	KeepDefault func() error
	// Exited reports whether a local process is known to have ended.
	Exited func(frontend.Process) bool
	// SameProcess reports whether two names are of one process. They may come from different runs of attach.
	SameProcess func(a, b frontend.Process) bool
	// ProcessKey returns a name for a process on which all the attaches of this host agree, until it restarts.
	ProcessKey func(frontend.Process) string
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
	outage        outage
	cfg           Config
	snapshot      string // if set, the only export: it was started for VOLUME@SNAPSHOT
	process       cluster.Nonce
	remote        *gateway.Remote
	tokens        tokens
	sharedWriters sharedWriters
	home          home
	opening       opening
	listing       listing
	exits         exits
	turn          *semaphore.Weighted // held while a handshake chooses its writer
	running       context.Context     // ends with stop
	stop          context.CancelFunc
	reached       atomic.Pointer[string] // the last gateway to have had its turn in a lap of questions
	// Since askSpares last looked, a gateway that hears a leader has answered, or one that hears none.
	led, unled atomic.Bool

	mu       sync.Mutex
	programs []*program    // oldest first; some have ended
	cluster  cluster.Nonce // the one that it started in
	revoked  revocations
	vetted   bool          // until then, a gateway's answer counts only for its revocations
	epoch    cluster.Epoch // the highest that a gateway has answered from
	// answeredAt is when each gateway last answered a call for which it counts this attach.
	answeredAt map[string]time.Time
}

// Start returns once the leader has confirmed that this client may use
// the volume. The attachment runs until Close.
func Start(ctx context.Context, cfg Config) (*Attachment, error) {
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("there are no gateways to attach through")
	}
	volume, snapshot, ok := cluster.SplitExport(cfg.Volume)
	if !ok {
		return nil, gateway.ErrMalformedSnapshot
	}
	cfg.Volume = volume
	a := &Attachment{cfg: cfg, snapshot: snapshot, cluster: cfg.Cluster, process: cluster.NewNonce(), turn: semaphore.NewWeighted(1), sharedWriters: sharedWriters{open: map[sharedWriterKey]*sharedWriter{}}}
	a.answeredAt = map[string]time.Time{}
	cfg.Link.Learn(cfg.Gateways...)
	var names []string
	for _, g := range cfg.Gateways {
		names = append(names, g.Name)
	}
	a.remote = gateway.NewRemote(gateway.RemoteConfig{Link: cfg.Link, Gateways: names, Volume: cfg.Volume, Identity: cfg.Identity,
		Deadline: cfg.Deadline, Log: cfg.Log})
	found, err := a.lookUp(ctx, a.snapshot)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	a.cluster = found.Cluster
	a.mu.Unlock()
	if a.vetGateways(ctx) { // the one that answered may be among the revoked
		if found, err = a.lookUp(ctx, a.snapshot); err != nil {
			return nil, fmt.Errorf("%w; the gateway that answered first may be refused as revoked: take revoked gateways out of cluster.toml", err)
		}
	}
	a.learn(&found)
	a.tokens.name = cfg.Volume
	a.tokens.file, a.tokens.scope = cfg.Tokens, tokenScope{Boot: cfg.Tokens.Boot, Cluster: found.Cluster, Volume: found.Volume.ID}
	if _, err := a.tokens.load(); err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	a.running, a.stop = running, stop
	a.remote.Start(running)
	a.remote.Go(func() { a.stopIfReverted(running) })
	a.remote.Go(func() { a.beat(running) })
	a.remote.Go(func() { a.askSpares(running) })
	a.remote.Go(func() { a.reportStuck(running) })
	a.remote.Go(func() { a.leaveLossyGateways(running) })
	a.remote.Go(func() { a.watchExits(running) })
	a.remote.Go(func() { a.remote.ReportServed(a.reportServed) })
	return a, nil
}

// Serve runs a front end for local clients until ctx ends. A client that has disconnected by then frees
// the volume first: at a shutdown, its clean disconnect comes only a moment before the signal to stop.
func (a *Attachment) Serve(ctx context.Context, frontEnd func(context.Context) error) error {
	serving, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(gateway.LeaveWait, func() {
			hangUp() // first, or its clients would get errors for the requests that the stop ends
			a.stop()
		})
		for _, p := range a.allPrograms() {
			p.Life(serving, true) // which reads all that its client has sent
		}
		hangUp()
	})()
	err := frontEnd(serving)
	waiting, cancel := context.WithTimeout(a.running, gateway.LeaveWait)
	defer cancel()
	for _, p := range a.allPrograms() {
		wait.Happens(waiting, p.Left())
		p.WarnIfUnfreed()
	}
	return err
}

// Close stops the attachment. Requests that are still waiting fail.
func (a *Attachment) Close() {
	a.stop()
	a.remote.Wait()
	a.listExits()
	ctx, cancel := context.WithTimeout(context.Background(), 2*gateway.AskNextAfter)
	defer cancel()
	var telling sync.WaitGroup // otherwise the volume counts as open for gateway.AttachedFor, at each that has lately heard from it
	for _, name := range a.leftLately() {
		telling.Go(func() { _, _ = a.call(ctx, name, wire.Attach{Stopping: true}) })
	}
	for _, q := range a.exits.take(a.cfg.Exited) {
		_ = a.Leave(ctx, q) // otherwise it counts as a lost connection
	}
	_, _ = a.ask(ctx, wire.Attach{Stopping: true})
	telling.Wait()
}

// leftLately returns the gateways, other than the current one, that may still count this attach.
func (a *Attachment) leftLately() (names []string) {
	current := a.remote.Linked()[0]
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, at := range a.answeredAt {
		if name != current && time.Since(at) < gateway.AttachedFor {
			names = append(names, name)
		}
	}
	return names
}

// List implements frontend.Backend.
func (a *Attachment) List(frontend.ClientInfo) []string {
	if a.snapshot != "" {
		return []string{cluster.SnapshotExport(a.cfg.Volume, a.snapshot)}
	}
	return []string{a.cfg.Volume}
}

// lookUp returns the leader's word on the volume, and on its snapshot if one is named.
func (a *Attachment) lookUp(ctx context.Context, snapshot string) (wire.Attached, error) {
	if wait.Happened(a.cfg.Link.Reverted()) {
		return wire.Attached{}, errReverted
	}
	ctx, cancel := context.WithTimeout(ctx, gateway.OpenWait)
	defer cancel()
	found, err := a.ask(ctx, wire.Attach{LookUp: true, Snapshot: snapshot})
	switch {
	case errors.Is(err, wire.Denied):
		err = fmt.Errorf("%w: add this credential's name to the readers or writers of volume %q", frontend.ErrDenied, a.cfg.Volume)
	case errors.Is(err, wire.NotFound) && snapshot != "":
		err = fmt.Errorf("%w: `causeway snapshot list %s` has no snapshot %q, or this credential's name is not among the readers or writers", gateway.ErrNotOpen, a.cfg.Volume, snapshot)
	case errors.Is(err, wire.NotFound):
		err = fmt.Errorf("%w: `causeway volume list` has no volume %q, or this credential's name is not among its readers or writers", gateway.ErrNotOpen, a.cfg.Volume)
	case err != nil:
		err = fmt.Errorf("no gateway answered for volume %q, or none that hears the managers' leader: check `causeway status`, and that this host's credential has not expired or been revoked, and try again: %w", a.cfg.Volume, err)
	}
	return found, err
}

// fullName fills in the volume, if an export's name has none.
func (a *Attachment) fullName(export string) (_ string, err error) {
	if volume, _, _ := strings.Cut(export, "/"); volume != "" {
		return export, nil
	}
	if a.cfg.KeepDefault != nil {
		err = a.cfg.KeepDefault()
	}
	return a.List(frontend.ClientInfo{})[0] + export, err
}

// Open implements frontend.Backend.
func (a *Attachment) Open(ctx context.Context, export string, client frontend.ClientInfo) (frontend.Export, error) {
	export, err := a.fullName(export)
	if err != nil {
		return nil, err
	}
	name, err := gateway.ExportFor(export, client)
	if err != nil {
		return nil, err
	}
	if name.Volume != a.cfg.Volume || a.snapshot != "" && name.Snapshot != a.snapshot {
		return nil, frontend.ErrUnknownExport
	}
	if client.Reinstates && a.cfg.Deadline != 0 {
		if err := a.outage.admitLogin(); err != nil {
			return nil, err
		}
	}
	if name.Own { // a guest that is saved and resumed is a new process, so only the log can know it again
		client.Process, client.Local = "", false
	}
	if name.Snapshot == "" || a.cfg.Place != 0 { // a backup has no place, and one that is killed must not keep its volume open
		a.opening.add(client.Session)
	}
	// Even while a client here writes as the owner: the volume may have been released, grown and written elsewhere.
	found, err := a.lookUp(ctx, name.Snapshot)
	var w *gateway.Writer
	if err == nil && !found.ReadOnly && !client.Viewer && name.Snapshot == "" {
		w, err = a.writerFor(ctx, found.Volume, name, client)
	}
	if err == nil && w == nil && client.Process != "" && name.Snapshot == "" {
		err = a.listForeignReader(ctx, &found, client.Process)
	}
	if w != nil && !w.Request().Plain && name.Tag != "" {
		w, err = a.vetTag(ctx, w, name, client)
	}
	if err != nil {
		return nil, err
	}
	return a.export(ctx, &found, name, client, w)
}

// export ends a handshake. The writer is nil for a client that may only read.
func (a *Attachment) export(ctx context.Context, found *wire.Attached, name gateway.ExportName, client frontend.ClientInfo, w *gateway.Writer) (_ frontend.Export, err error) {
	served := wire.LookedUp{Volume: found.Volume, Snapshot: found.Snapshot, Earlier: found.Earlier}
	joinable := client.Process != "" && !isPlain(&found.Volume, name, client)
	e := a.remote.NewExport(name, served, w, client.Session, joinable)
	if w == nil || client.Process == "" {
		return a.remote.ListReader(ctx, e, &served, name, a.listerFor(found, name, client))
	}
	if found.Volume.Shared {
		if e, err = a.share(e, w, client.Process); err != nil {
			return nil, err
		}
	}
	refusal, err := a.vetProcess(ctx, found, client.Process, w)
	if err == nil && refusal == 0 {
		return e, nil
	}
	e.Withdraw()
	if err != nil {
		return nil, err
	}
	w, _ = a.readOnly(client, refusal)
	return a.export(ctx, found, name, client, w)
}
