package gateway

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A volume's name may be a secret. So to a client that may not read the volume, every call is answered as if there were none.
// An attach that loses its access knows the name already, and the gateways that have had it go on telling it the truth.

// mayKnowOf reports whether a volume has a name, and the caller may read it or has it attached.
func (g *Gateway) mayKnowOf(from cluster.Caller, name string) bool {
	g.mu.RLock()
	v := g.named[name]
	g.mu.RUnlock()
	if v == nil {
		return false
	}
	read, _ := g.may(from, v)
	return read || slices.Contains(g.attached.holders(v.ID), from.Credential.Name)
}

// disguise turns an answer into that for a missing volume. A clean disconnect has been passed on all the same.
func disguise(a *wire.Attached, code wire.Code) wire.Code {
	a.Volume, a.Ended = cluster.Volume{}, 0
	if code == wire.Busy {
		return code
	}
	return wire.NotFound
}
