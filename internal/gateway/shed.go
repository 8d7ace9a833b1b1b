package gateway

import (
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A unit that has shed its blocks leaves them to an archive, its base, as a clone leaves its own to a parent. So an heir
// fetches those too. But the unit's answer names the base, and no record of the gateway's does: storage/replica/bases.go says why.

// longestBasePause bounds the pause before a unit is asked again, when it has named a base that this gateway cannot read.
const longestBasePause = 100 * time.Millisecond

// base returns the key of the archive to which a reply leaves some blocks, or zero if it leaves them to a parent. It must need either.
func (r reply) base(io *wire.IO) cluster.Nonce {
	switch {
	case r.code != wire.OK:
		return wire.ParseBase(r.header)
	case io.Op == wire.Map:
		return wire.BaseOf(r.extents())
	}
	return wire.Overlay(r.body.B).Base(io)
}

// onBase returns the heir that reads from the archive with a key, or with zero from the parent. known is false if it has no record of that.
func (h heir) onBase(key cluster.Nonce) (_ heir, known bool) {
	if key == 0 {
		return h, h.base == 0 && h.parent != cluster.Parent{}
	}
	h.base = key
	v := h.d.archives.g.volume(h.p.io.Unit.Volume())
	if v == nil {
		return h, false
	}
	a, found := v.ArchiveWithKey(key)
	h.parent = cluster.Parent{Volume: v.ID, Snapshot: a.AsSnapshot().ID}
	return h, found
}

// meetsBase reports whether a unit has refused a piece because this gateway did not know that its volume may have a base.
// The piece is then ready to be sent again. The dispatcher's lock is held.
func (d *dispatcher) meetsBase(p *piece, code wire.Code, header []byte) bool {
	if code != wire.NeedsParent || p.io.ReadsBases || wire.ParseBase(header) == 0 || d.archives == nil {
		return false
	}
	p.io.ReadsBases = true
	d.inherit(p)
	return true
}

// askUnitAgain follows a base that could not be found. This gateway may have yet to hear of it, or the unit may have been
// flattened since it answered. Only a copy that an operator has accepted names one that has gone for good.
func (h heir) askUnitAgain() reply {
	for pause := timing.Tick; ; pause = min(2*pause, longestBasePause) {
		again := h.repeat()
		again.withoutParent = true
		own := h.call(again)
		if !own.needsParent(&h.p.io) {
			return own
		}
		whole := reply{code: wire.NotFound}
		if next, known := h.onBase(own.base(&h.p.io)); known {
			whole = next.complete(own)
		}
		if own.body.Release(); whole.code != wire.NotFound {
			return whole
		}
		if time.Now().After(h.p.deadline) || !wait.Sleep(h.d.archives.g.pipeline.ctx, pause) {
			return reply{code: wire.TimedOut}
		}
	}
}
