package attach

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
	"causeway/internal/transport/timing"
)

// An attach does for the siblings on its own port what gateways ask each other. See gateway/siblings.go. Any other sibling is in doubt.

// awaitSiblings reports whether the leftovers of a plain connection's siblings ended before ctx did.
func (a *Attachment) awaitSiblings(ctx context.Context, v *cluster.Volume, name gateway.ExportName, client frontend.ClientInfo) bool {
	if !v.Shared || !isPlain(v, name, client) {
		return true
	}
	for _, p := range a.allPrograms() {
		q := p.Request()
		sibling := q.Plain && q.Volume == v.ID && q.Writer.Identity == a.remote.IdentityOf(name)
		if sibling && !p.AwaitLeftovers(ctx) {
			return false
		}
	}
	return true
}

// countSiblings fills in their writes so far.
func (p *program) countSiblings(siblings []wire.Sibling) {
	p.siblings = map[cluster.Nonce]*gateway.Writer{}
	for i, s := range siblings {
		if other := p.a.program(s.Writer.Token); other != nil {
			p.siblings[s.Writer.Token], siblings[i].Writes = other.Writer, new(other.CountWrites(false))
		}
	}
}

// HaveLeftovers implements gateway.Registry. A gateway asks those that are elsewhere.
func (p *program) HaveLeftovers(ctx context.Context, _ cluster.VolumeID, siblings []wire.Sibling) bool {
	for _, other := range p.siblings {
		if other.HasLeftovers() {
			return true
		}
	}
	elsewhere := slices.DeleteFunc(slices.Clone(siblings), func(s wire.Sibling) bool { return p.siblings[s.Writer.Token] != nil })
	if len(elsewhere) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	found, _ := p.a.ask(ctx, wire.Attach{Siblings: elsewhere})
	return found.Leftovers
}

// StayedIdle implements gateway.Registry.
func (p *program) StayedIdle(_ context.Context, _ cluster.VolumeID, siblings []wire.Sibling) bool {
	for _, s := range siblings {
		if other := p.siblings[s.Writer.Token]; other == nil || other.CountWrites(true) != *s.Writes {
			return false
		}
	}
	return true
}
