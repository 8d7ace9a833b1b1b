package link

import (
	"context"
	"errors"
	"syscall"
)

var errNoAddress = errors.New("the node's address is not known")

// Listens reports whether the peer's kernel accepts a connection on the direct link. It does so at once for
// a process that is slow or paused. For one that has ended it refuses at once, and a dead machine says nothing.
func (p *Peer) Listens(ctx context.Context) bool { return p.connectBare(ctx) == nil }

// Refuses reports whether a connection on the direct link is refused. Either the peer's process has ended, or a firewall is in the way.
func (p *Peer) Refuses(ctx context.Context) bool {
	return errors.Is(p.connectBare(ctx), syscall.ECONNREFUSED)
}

func (p *Peer) connectBare(ctx context.Context) error {
	to, known := p.node.lookUp(p.name)
	if !known {
		return errNoAddress
	}
	conn, err := p.node.network.Dial(ctx, to.Addr)
	if err == nil {
		abort(conn) // so that the peer drops it unread
	}
	return err
}
