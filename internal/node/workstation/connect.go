package workstation

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/frontend"
	"causeway/internal/gateway/attach"
	"causeway/internal/node/host"
	"causeway/internal/transport/link"
)

// Connection is an export that this process uses itself, with no socket between. To the log it is a plain client with no tag.
type Connection struct {
	attachment *attach.Attachment
	link       *link.Node
	session    ownSession
	export     frontend.Export

	mu     sync.Mutex
	closed bool
}

// Connect opens o.Volume through whichever of one cluster's gateways works.
func Connect(ctx context.Context, o Options, in cluster.Nonce) (*Connection, error) {
	if err := host.CheckProcessor(); err != nil {
		return nil, err
	}
	credentials, err := o.Cluster.Client()
	if err != nil {
		return nil, err
	}
	gateways, err := o.gateways()
	if err != nil {
		return nil, err
	}
	c := &Connection{link: link.New(link.Config{Self: credentials.Identity(), Network: link.TCP{}, Security: link.TLS(credentials),
		Release: cluster.ThisRelease(o.Version), Log: o.Log})}
	// It has cached nothing, as after a reboot. So an earlier connection that died does not shut it out.
	tokens := noTokenFile()
	tokens.Boot = rand.Text()
	c.attachment, err = attach.Start(ctx, attach.Config{
		Link: c.link, Identity: credentials.Identity().Name, Volume: o.Volume, Cluster: in, Gateways: gateways,
		Tokens: tokens, Heard: o.Cluster.Heard(credentials), Deadline: o.Deadline, Log: o.Log,
	})
	if err != nil {
		c.link.Close()
		return nil, err
	}
	c.session.open, c.session.end = context.WithCancel(context.Background())
	c.export, err = c.attachment.Open(ctx, o.Volume, frontend.ClientInfo{Cacheless: true, Session: &c.session})
	if err != nil {
		c.stop()
		return nil, err
	}
	c.session.AfterEnd(func() { c.close(false) })
	return c, nil
}

// Info describes the export.
func (c *Connection) Info() frontend.Info { return c.export.Info() }

// Bases returns a snapshot's earlier ones.
func (c *Connection) Bases() []frontend.Base {
	if versioned, ok := c.export.(frontend.Versioned); ok {
		return versioned.Bases()
	}
	return nil
}

// Submit starts a request, from any goroutine.
func (c *Connection) Submit(r *frontend.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		r.Done(frontend.Denied)
		return
	}
	c.export.Submit(r)
}

// Disconnect disconnects cleanly, which frees a volume that this connection owns.
func (c *Connection) Disconnect() {
	c.close(true)
	c.stop()
}

func (c *Connection) close(orderly bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.closed = true
		c.export.Close(orderly)
	}
}

func (c *Connection) stop() {
	c.session.end()
	c.attachment.Close()
	c.link.Close()
}

// ownSession is a frontend.Session whose client is alive for as long as it is open.
type ownSession struct {
	open context.Context
	end  context.CancelFunc
}

func (s *ownSession) HangUp()           { s.end() }
func (s *ownSession) AfterEnd(f func()) { context.AfterFunc(s.open, f) }
func (s *ownSession) Closed() bool      { return s.open.Err() != nil }
func (s *ownSession) Answers() bool     { return !s.Closed() }

func (s *ownSession) HeldUp() time.Duration { return 0 }

func (s *ownSession) Probe(ctx context.Context, _ bool) frontend.Life { return s.Prove(ctx) }

func (s *ownSession) Prove(context.Context) frontend.Life {
	if s.Closed() {
		return frontend.Ended
	}
	return frontend.Alive
}
