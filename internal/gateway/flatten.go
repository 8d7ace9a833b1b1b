package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// flattenFor is how long one call starts new copies, and flattenAtOnce how many it has under way.
	flattenFor    = time.Second
	flattenAtOnce = 4
)

// answerFlatten fills a prefix of a range with all that it inherits.
func (g *Gateway) answerFlatten(ctx context.Context, _ cluster.Identity, q wire.Flatten) (int64, wire.Code) {
	v := g.volume(q.Unit.Volume())
	if v == nil || v.Parent == (cluster.Parent{}) {
		return 0, wire.Busy // this gateway is behind
	}
	began := time.Now()
	newHeir := func() heir {
		first := newPiece(wire.IO{Unit: q.Unit}, terms{}.lasting(began, g.pipeline.deadline()))
		return heir{g.dispatcher, first, v.Parent}
	}
	extents, code := newHeir().mapBottom(q.From, q.To-q.From)
	if code != wire.OK {
		return 0, code
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(flattenAtOnce)
	at := q.From
	for len(extents) > 0 && ctx.Err() == nil && (at == q.From || time.Since(began) < flattenFor) {
		e, offset := extents[0], at
		if e.Inherited {
			e.Length = min(e.Length, longestFill(offset, e.Hole))
			copies.Go(func() error { return newHeir().flatten(offset, e) })
		}
		at, extents = at+e.Length, skip(extents, e.Length)
	}
	code, _ = errors.AsType[wire.Code](copies.Wait())
	return at, code
}

func longestFill(offset int64, hole bool) int64 {
	if hole {
		return wire.MaxFill - offset%cluster.ChunkSize
	}
	return cluster.ChunkSize - offset%cluster.ChunkSize
}

// mapBottom maps layer 0, since the clone's snapshots may inherit what it has itself overwritten since.
func (h heir) mapBottom(offset, length int64) ([]wire.Extent, wire.Code) {
	p := h.piece(wire.IO{Op: wire.Map, Unit: h.p.io.Unit, Offset: offset, Length: length, Snapshot: cluster.Bottom})
	own := h.call(p)
	extents := own.extents()
	if len(extents) == 0 {
		return nil, cmp.Or(own.code, wire.Invalid)
	}
	return h.mapParent(offset, extents)
}

func (h heir) flatten(offset int64, e wire.Extent) error {
	var code wire.Code
	if e.Hole {
		code = h.fill(offset, e.Length, buf.Buf{})
	} else {
		code = h.copyUp(offset, e.Length)
	}
	if code != wire.OK {
		return code
	}
	return nil
}
