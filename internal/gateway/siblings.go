package gateway

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// On a shared volume a client may have several connections. It may also give one up, and write the same blocks on a new
// one, before any gateway can know. So before a connection writes to a unit, each earlier one of its identity must be
//
//   - fenced; or
//   - proven open, and so not given up; or
//   - without a write to that unit that may still land, and challenged: it starts no other until it has proven itself open.
//
// The last needs no word from the client. So a connection waits for another only if they write to the same unit.

// maxBusyUnits bounds the units in one answer. A connection with more must prove itself open.
const maxBusyUnits = 256

// sibling is an earlier connection of the same identity that may still be in the way.
type sibling struct {
	cluster.Writer
	// busy lists, in order, the units where it had writes when it was challenged. Until then it is nil.
	busy []cluster.UnitID
}

// span is a run of units. The zero span is empty.
type span struct{ first, end cluster.UnitID }

func (j *job) span() span {
	first, _ := j.locate(0)
	last, _ := j.locate(j.req.Length - 1)
	return span{first.Unit, last.Unit + 1}
}

func (s span) meets(units []cluster.UnitID) bool {
	at, _ := slices.BinarySearch(units, s.first)
	return at < len(units) && units[at] < s.end
}

func (s sibling) blocks(units span) bool { return s.busy == nil || units.meets(s.busy) }

// behindSibling reports whether a write must wait for another connection. The caller holds w.mu.
func (w *writer) behindSibling(j *job) bool {
	return len(w.siblings) > 0 && j != nil && slices.ContainsFunc(w.siblings, func(s sibling) bool { return s.blocks(j.span()) })
}

// passSiblings takes one step for the first waiting write. It challenges all of them at first, so that
// writes to other units go ahead. After that it settles those which are in that write's way.
func (g *Gateway) passSiblings(ctx context.Context, w *writer) error {
	w.mu.Lock()
	siblings, units := w.siblings, span{}
	if siblings[0].busy != nil {
		units = w.waiting[0].job.span()
	}
	w.mu.Unlock()

	var left []sibling
	var asked []wire.AskLife
	for _, s := range siblings {
		if !s.blocks(units) {
			left = append(left, s)
			continue
		}
		asked = append(asked, wire.AskLife{Volume: w.volume.ID, Writer: s.Writer, Prove: true, Challenge: true, First: units.first, End: units.end})
	}
	signs, err := g.settleEach(ctx, w.volume.Name, asked, frontend.SilentAfter)
	if err != nil {
		return err
	}
	q := w.request
	for i, sign := range signs {
		if sign.Life != wire.Alive {
			q.Fence = append(q.Fence, asked[i].Writer.Generation)
		} else if len(sign.Busy) > 0 {
			left = append(left, sibling{asked[i].Writer, sign.Busy})
		}
	}
	if len(q.Fence) > 0 {
		w.log.Info("fencing a client's earlier connections", "generations", q.Fence)
		if err := w.fenceOthers(ctx, q); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.siblings = left
	if !w.fenced {
		w.beginNumbering() // so that no write passes without the new fence
	}
	return nil
}

// fenceOthers registers again, for the fence that its requests must then carry.
func (w *writer) fenceOthers(ctx context.Context, q wire.Register) error {
	q.Since = w.identity().Generation
	granted, err := w.registry.Register(ctx, q)
	if err != nil || granted.Generation == 0 {
		return refusalOr(err, granted)
	}
	if granted.Generation != q.Since { // it was fenced itself, and perhaps by a client that had given it up
		w.mu.Lock()
		w.writing, w.fenced, w.record.Generation = false, true, granted.Generation
		w.mu.Unlock()
		return w.renew(ctx)
	}
	w.registered(granted)
	return nil
}

// challenge answers a later connection of the same identity.
func (w *writer) challenge(ctx context.Context, wanted span) wire.LifeSign {
	w.mu.Lock()
	sessions := slices.Clone(w.sessions)
	w.mu.Unlock()
	for _, s := range sessions {
		s.Challenge()
	}
	busy := w.busyUnits()
	if len(busy) > maxBusyUnits || wanted.meets(busy) {
		return wire.LifeSign{Life: w.life(ctx, true)}
	}
	return wire.LifeSign{Life: wire.Alive, Busy: busy}
}

// busyUnits returns, in order, the units where a write of this writer's is unfinished, or has failed and may still land.
func (w *writer) busyUnits() []cluster.UnitID {
	w.mu.Lock()
	defer w.mu.Unlock()
	busy := w.numbers.busyUnits()
	for _, next := range w.waiting {
		if next.job == nil { // numbering has it
			continue
		}
		for units := next.job.span(); units.first < units.end; units.first++ {
			busy = append(busy, units.first)
		}
	}
	slices.Sort(busy)
	return slices.Compact(busy)
}

func (n *numbering) busyUnits() (busy []cluster.UnitID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for unit, s := range n.units {
		if len(s.open)+len(s.held) > 0 || s.barrier != 0 {
			busy = append(busy, unit)
		}
	}
	return busy
}
