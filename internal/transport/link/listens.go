package link

import "context"

// Listens reports whether the peer's kernel accepts a connection on the direct link. It does so at once for
// a process that is slow or paused. For one that has ended it refuses at once, and a dead machine says nothing.
func (p *Peer) Listens(ctx context.Context) bool {
	to, known := p.node.lookUp(p.name)
	if !known {
		return false
	}
	conn, err := p.node.network.Dial(ctx, to.Addr)
	if err == nil {
		abort(conn) // so that the peer drops it unread
	}
	return err == nil
}
