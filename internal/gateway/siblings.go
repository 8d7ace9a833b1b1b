package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// On a shared volume, a connection's first write fences the earlier ones of its client, its siblings. But its client may
// have given that very write up while the network held it, and written the same blocks on a sibling. To carry it out would undo that.
//
// Such a sibling's write was sent after this connection opened. So each sibling's gateway counts its writes: once
// in the handshake, and again after the log has fenced it, from when it starts no more. If no count has changed, there was no
// such write. In any doubt the connection is hung up on, and a client that still wants the write sends it again on a new one.
//
// A sibling that the log had fenced before this connection opened is not asked. But a unit that is cut off with its gateway serves
// it still. So the handshake learns which units may lack that fence, and this connection never writes to those.

// askSiblings waits only briefly: a client that has left a dead gateway comes this way too.
func (g *Gateway) askSiblings(ctx context.Context, volume cluster.VolumeID, siblings []wire.Sibling, ousted bool) []wire.LifeSign {
	signs := make([]wire.LifeSign, len(siblings))
	var asking sync.WaitGroup
	for i, s := range siblings {
		asking.Go(func() {
			patience := pauseWait
			if s.Writer.Attach { // it finds the question in the answer to its next heartbeat
				patience += beatEvery
			}
			brief, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			signs[i] = g.askLife(brief, wire.AskLife{Volume: volume, Writer: s.Writer, Passive: true, Ousted: ousted}, pauseWait)
		})
	}
	asking.Wait()
	return signs
}

// mayStillWrite returns the siblings that are not known to have ended, with their counts. It first waits for their leftovers.
func (g *Gateway) mayStillWrite(ctx context.Context, volume cluster.VolumeID, siblings []wire.Sibling) (open []wire.Sibling, _ error) {
	if len(siblings) >= wire.MaxBeside { // there may be more
		return siblings, nil
	}
	signs := g.askSiblings(ctx, volume, siblings, false)
	for began := time.Now(); slices.ContainsFunc(signs, showsLeftovers); {
		wait.Sleep(ctx, min(lookEvery+time.Since(began), askAgainAfter))
		signs = g.askSiblings(ctx, volume, siblings, false)
		if err := ctx.Err(); err != nil {
			return siblings, err
		}
	}
	for i, sign := range signs {
		if sign.Life != wire.Lost && sign.Life != wire.Left && sign.Life != wire.Unopened {
			open = append(open, wire.Sibling{Writer: siblings[i].Writer, Writes: sign.Writes})
		}
	}
	return open, nil
}

func showsLeftovers(s wire.LifeSign) bool { return s.Leftovers }
func uncounted(s wire.Sibling) bool       { return s.Writes == nil }

// outwaitSiblings keeps a first write from fencing the writes before a sibling's clean disconnect. Those may need the memory that
// this connection holds. So if they last, it is hung up on before it has fenced anybody, and its client's next handshake waits instead.
func (w *Writer) outwaitSiblings(wanted context.Context, siblings []wire.Sibling) error {
	ctx, cancel := context.WithTimeout(wanted, OpenWait)
	defer cancel()
	for began := time.Now(); w.registry.HaveLeftovers(wanted, w.volume.ID, siblings); {
		if !wait.Sleep(ctx, min(lookEvery+time.Since(began), askAgainAfter)) {
			return cmp.Or[error](wanted.Err(), wire.Replaced)
		}
		w.mu.Lock()
		for i, next := range w.waiting {
			w.waiting[i].began = next.withGrace()
		}
		w.mu.Unlock()
	}
	return wanted.Err()
}

// HaveLeftovers implements Registry. It also asks those that the handshake could not count.
func (d direct) HaveLeftovers(ctx context.Context, volume cluster.VolumeID, siblings []wire.Sibling) bool {
	return slices.ContainsFunc(d.g.askSiblings(ctx, volume, siblings, false), showsLeftovers)
}

// siblingsStayedIdle takes a full list for doubt: there may be more, which nobody has counted.
func (w *Writer) siblingsStayedIdle(ctx context.Context, siblings []wire.Sibling) bool {
	return len(siblings) < wire.MaxBeside && w.registry.StayedIdle(ctx, w.volume.ID, siblings)
}

// StayedIdle implements Registry.
func (d direct) StayedIdle(ctx context.Context, volume cluster.VolumeID, siblings []wire.Sibling) bool {
	if slices.ContainsFunc(siblings, uncounted) {
		return false
	}
	for i, sign := range d.g.askSiblings(ctx, volume, siblings, true) {
		if sign.Writes == nil || *sign.Writes != *siblings[i].Writes {
			return false
		}
	}
	return true
}

// CountWrites returns how many writes the client has sent. With oust, every later one is refused.
func (w *Writer) CountWrites(oust bool) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ousted = w.ousted || oust
	return w.sent
}

// firstUnfenced returns one of a write's units that may lack a sibling's fence, or zero.
func (w *Writer) firstUnfenced(j *job) cluster.UnitID {
	if len(j.e.unfenced) == 0 {
		return 0
	}
	for x := range w.volume.Layout().Extents(j.req.Offset, j.req.Length) {
		unit := cluster.UnitOf(w.volume.ID, x.Unit)
		if _, found := slices.BinarySearch(j.e.unfenced, unit); found {
			return unit
		}
	}
	return 0
}

// startUnlessUnfenced starts a write, unless a fenced sibling may have written to one of its units since this connection
// opened. It is then hung up on, but only once that unit has the fence, or the next connection would fare no better.
func (w *Writer) startUnlessUnfenced(j *job, began time.Time) {
	unit := w.firstUnfenced(j)
	if unit == 0 {
		j.start(began)
		return
	}
	j.left.Add(1)
	t := terms{opened: w.volume.Swapped + 1, givenUp: &j.e.ended}.lasting(began, j.timeout)
	p := routeSeeker(wire.IO{Unit: unit, Fence: cluster.Generation(w.fence.Load())}, t)
	p.done = func(code wire.Code, _ []byte, _ buf.Buf) {
		if code == wire.OK || code == wire.Corrupt {
			j.e.session.HangUp()
			code = wire.Superseded
		}
		j.fail(code)
		j.release()
	}
	w.dispatcher.submit(p)
}

// departedKept is how many shared writers' final counts a gateway keeps. The siblings of earlier ones are in doubt.
const departedKept = 4096

type departedSharedWriter struct {
	token  cluster.Nonce
	writes uint64
}

// forget is called once the log knows of a writer's end. A sibling that opened before then may still ask for its count.
func (c *connections) forget(w *Writer) {
	last := departedSharedWriter{w.request.Writer.Token, w.CountWrites(true)}
	c.change(func() {
		delete(c.writers, last.token)
		if w.volume.Shared {
			c.departed = append(c.departed[max(len(c.departed)+1-departedKept, 0):], last)
		}
	})
}

// finalCount returns how many writes a shared writer that has ended had sent, or nil.
func (c *connections) finalCount(token cluster.Nonce) *uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range c.departed {
		if d.token == token {
			return &d.writes
		}
	}
	return nil
}
