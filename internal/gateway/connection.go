package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/frontend"
)

// connections are a gateway's NBD clients.
type connections struct {
	mu   sync.Mutex
	open map[*guarded]struct{}
	// connected has those that are open, and those that have closed their volume but may still be sent replies.
	connected map[*guarded]struct{}
	// writers has each by its token, from before the log lists it until the log knows of its end.
	writers map[cluster.Nonce]*Writer
	// departed has the last shared writers to be taken from writers, oldest first.
	departed []departedSharedWriter
}

func (c *connections) all() []*guarded {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.open))
}

// allConnected returns the clients that a hang-up must reach.
func (c *connections) allConnected() []*guarded {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.connected))
}

func (c *connections) writer(token cluster.Nonce) *Writer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writers[token]
}

func (c *connections) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// answerClients returns the identities that have a volume open on this gateway, in order.
func (g *Gateway) answerClients(_ context.Context, _ cluster.Identity, q wire.Clients) ([]string, wire.Code) {
	identities := g.callers.of(q.Name) // first, since each goes on to one of the other lists
	identities = append(identities, g.attached.holders(q.Volume)...)
	for _, e := range g.connections.all() {
		if e.volume.ID == q.Volume {
			identities = append(identities, e.who.identity())
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities), wire.OK
}

// hangUpRevoked closes the connections whose certificates are no longer good.
func (g *Gateway) hangUpRevoked(view *member.View) {
	for _, e := range g.connections.allConnected() {
		if view.Revoked.Covers(e.who.Credential) {
			g.pipeline.log.Warn("hung up on a client whose credential was revoked", "client", e.who.identity(), "volume", e.volume.Name)
			e.session.HangUp()
		}
	}
}

// direct is the registry as a gateway's own clients reach it.
type direct struct {
	*member.Member
	g *Gateway
}

// Register implements Registry.
func (d direct) Register(ctx context.Context, q wire.Register) (wire.Registered, error) {
	return d.g.register(ctx, q)
}

// openWriter makes a connection's writer. It returns nil for a client that may only read.
func (g *Gateway) openWriter(ctx context.Context, v cluster.Volume, who caller, s frontend.Session, name ExportName) (*Writer, error) {
	q := wire.Register{Volume: v.ID, Name: v.Name, Shared: v.Shared, Writer: cluster.Writer{Identity: who.identity(), Token: cluster.NewNonce(), Caller: who.Caller}, Plain: true}
	name.Describe(&q)
	q.Writer.Session = name.session
	return g.pipeline.pacer.open(ctx, pacedClient{volume: v.ID, identity: q.Writer.Identity}, func() (*Writer, error) {
		leave, err := g.pipeline.pacer.opening.Enter(ctx, v.ID, openingAtOnce)
		if err != nil {
			return nil, Unsettled(v.Name)
		}
		defer leave()
		w := g.pipeline.newWriter(v, q, direct{g.member, g}, s)
		g.connections.change(func() { g.connections.writers[q.Writer.Token] = w })
		w.Forget = func() { g.connections.forget(w) }
		return w.Open(ctx, s, name.Own)
	})
}

// Open registers a new writer. It returns nil if the log is sure that the client may only
// read. Doubt is an error: QEMU takes a read-only answer to a reconnection as the end of its disk.
func (w *Writer) Open(ctx context.Context, s frontend.Session, own bool) (*Writer, error) {
	defer close(w.opened)
	ctx, cancel := context.WithTimeout(ctx, OpenWait)
	defer cancel()
	granted, err := w.register(ctx, w.request, w.processAt(s), s)
	w.registered(granted)
	if err != nil && ctx.Err() != nil {
		w.unanswered()
	}
	err = refusalOr(err, granted)
	if err == nil && s.Closed() { // or the log would count this as a connection that was lost
		err = errors.New("the client gave its handshake up")
	}
	if err == nil && (own || granted.Resumes) && !w.volume.Shared {
		err = w.claimAtOpen(ctx)
	}
	if err == nil {
		return w, nil
	}
	w.Withdraw(s)
	var refusal wire.Refusal
	switch {
	case errors.As(err, &refusal) && refusal != wire.Crowded:
		w.log.Warn("gave a client a read-only export", "owner", granted.Owner, "reason", refusal)
		return nil, nil
	case errors.Is(err, wire.NotFound):
		err = frontend.ErrUnknownExport
	case ctx.Err() != nil:
		err = Unsettled(w.volume.Name)
	}
	w.log.Warn("refused a writer", "reason", err)
	return nil, err
}

// Unsettled is the error of a handshake that could not learn whether its client may write.
func Unsettled(volume string) error {
	return fmt.Errorf("%w to volume %s: the managers have no leader in reach, or an earlier writer is still ending or has yet to be fenced on every unit; try again", frontend.ErrUnsettled, volume)
}

// refusalOr returns the error of a registration, or else its refusal, if it has either.
func refusalOr(err error, a wire.Registered) error {
	if err == nil && a.Generation == 0 {
		return a.Refusal
	}
	return err
}
