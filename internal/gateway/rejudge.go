package gateway

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// judged returns how far this gateway has heard of changes of access. It is taken before the check that it vouches for.
func (g *Gateway) judged() wire.Judged {
	return wire.Judged{Epoch: cluster.Epoch(g.applied.Load()), Revoked: g.revoked.Load()}
}

// rejudge judges a piece again, by the lists and revocations of a server that knows better. OK means that it may be sent again.
//
// The server's word counts for this piece alone. A made-up one can only deny what that server could have withheld.
func (p *piece) rejudge(header []byte) wire.Code {
	var news wire.Access
	switch {
	case wire.Unmarshal(header, &news) != nil:
		return wire.Invalid
	case news.Deleted && !p.forwarded():
		return wire.NotFound
	case news.Admits(*p.client, p.io.Op):
		p.io.Judged = news.Judged
		return wire.OK
	case p.forwarded(): // its attach may have been let in again since, by a gateway that knows still better
		return wire.NoRoute
	}
	return wire.Denied
}
