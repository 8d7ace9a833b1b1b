package gateway

import (
	"maps"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
)

// passes are those that an attach holds: see wire.Pass. The dispatcher's lock guards them.
type passes struct {
	writes map[cluster.Generation]heldPass
	reads  map[cluster.VolumeID]wire.Pass // the one with the highest fence
}

type heldPass struct {
	wire.Pass
	writer cluster.Writer
}

// of returns the pass for a piece, or the zero one.
func (ps *passes) of(io *wire.IO) wire.Pass {
	if io.Op.Writes() {
		return ps.writes[io.Writer.Generation].Pass
	}
	return ps.reads[io.Unit.Volume()]
}

// KeepPass takes a pass that has come for a writer, and drops those of the writers that are not remembered.
func (r *Remote) KeepPass(volume cluster.VolumeID, w cluster.Writer, pass *wire.Pass, remembered []cluster.Writer) {
	r.dispatcher.mu.Lock()
	defer r.dispatcher.mu.Unlock()
	ps := &r.dispatcher.passes
	if ps.writes == nil {
		ps.writes, ps.reads = map[cluster.Generation]heldPass{}, map[cluster.VolumeID]wire.Pass{}
	}
	maps.DeleteFunc(ps.writes, func(g cluster.Generation, held heldPass) bool {
		// A later generation may be of a program that came after the list was taken.
		return g < pass.Generation && !slices.ContainsFunc(remembered, func(w cluster.Writer) bool { return w.Same(held.writer) })
	})
	if pass.Generation != 0 && pass.Fence >= ps.writes[pass.Generation].Fence {
		ps.writes[pass.Generation] = heldPass{*pass, w}
	}
	if pass.Fence >= ps.reads[volume].Fence {
		ps.reads[volume] = *pass
	}
}

// maxChecked bounds the passes that a gateway remembers having checked.
const maxChecked = 1 << 16

// checkedPasses spares a gateway a signature's check for each piece.
type checkedPasses struct {
	mu   sync.Mutex
	good map[borne]bool
}

type borne struct {
	wire.Bearer
	wire.Pass
}

func (c *checkedPasses) genuine(view *member.View, b wire.Bearer, pass wire.Pass) bool {
	c.mu.Lock()
	known := c.good[borne{b, pass}]
	c.mu.Unlock()
	if known || !view.Issued(&pass, b) {
		return known
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.good == nil || len(c.good) == maxChecked {
		c.good = map[borne]bool{}
	}
	c.good[borne{b, pass}] = true
	return true
}
