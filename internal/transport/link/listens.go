package link

import (
	"context"
	"errors"
	"syscall"
)

var errNoAddress = errors.New("the node's address is not known")

func (p *trunk) listens(ctx context.Context) bool { return p.connectBare(ctx) == nil }

func (p *trunk) refuses(ctx context.Context) bool {
	return errors.Is(p.connectBare(ctx), syscall.ECONNREFUSED)
}

func (p *trunk) connectBare(ctx context.Context) error {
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
