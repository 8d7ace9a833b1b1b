package gateway

import (
	"context"
	"slices"

	"causeway/internal/base/wait"
)

// A client may close right after its clean disconnect, and leave writes behind that are still to be carried out. Those come before
// whatever it does next: its writes on other connections wait for them, and so do its handshakes, which could fence them.
//
// Once they have been read they are in their writer's order. So that writer's other connections wait only for that, and another
// writer until they have ended. Nobody waits for reads, nor for a connection that stands still because its client takes no replies.

// mayHaveUnreadWrites reports whether a connection can still submit any. The caller holds its writer's mu.
func (e *export) mayHaveUnreadWrites() bool { return !e.disconnectedCleanly || e.writesAhead }

// noteCleanDisconnect is called once a connection is known to have one, and again when no write is left before it.
func (w *Writer) noteCleanDisconnect(e *export, writesAhead bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e.disconnectedCleanly, e.writesAhead = true, writesAhead
}

// MayWrite implements frontend.Export. Connections that have closed go in the order in which that was seen, so no two wait for each other.
func (e *export) MayWrite() bool {
	w := e.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	related := func(other *export) bool { return other.process == e.process && other.mayHaveUnreadWrites() }
	if !slices.ContainsFunc(w.exports, func(other *export) bool { return other != e && related(other) }) {
		return true
	}
	for _, other := range w.exports {
		if related(other) && !slices.Contains(w.closedExports, other) && other.session.Closed() {
			w.closedExports = append(w.closedExports, other)
		}
	}
	first := slices.IndexFunc(w.closedExports, related)
	return first < 0 || w.closedExports[first] == e
}

// hasUnreadLeftovers reports whether a connection that has closed may have writes that have yet to be read.
func (w *Writer) hasUnreadLeftovers() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.exports, func(e *export) bool { return e.mayHaveUnreadWrites() && e.session.Closed() })
}

// HasLeftovers reports whether it has any, unread or unfinished.
func (w *Writer) HasLeftovers() bool {
	return w.hasUnreadLeftovers() || w.cleanDisconnectProgress().busy || !w.Standing().Connected && w.unfinished.Load() > 0
}

// progress is that of the connections which have writes before a clean disconnect that the front end has yet to take.
type progress struct {
	// any means that there are such, and busy that they wait for this gateway, and not for their clients.
	any, busy bool
	served    uint64
}

func (w *Writer) cleanDisconnectProgress() (p progress) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range w.exports {
		if e.writesAhead {
			p = progress{true, p.busy || e.reads.Load()+e.writes.Load()+e.heldPermits.Load() > 0, p.served + e.served.Load()}
		}
	}
	return p
}

// AwaitClosed is for a connection that is to join the writer. It reports whether all leftovers were read before ctx ended.
func (w *Writer) AwaitClosed(ctx context.Context) bool { return outwait(ctx, w.hasUnreadLeftovers) }

// AwaitLeftovers is for one that is to replace it. It reports whether they all ended before ctx did.
func (w *Writer) AwaitLeftovers(ctx context.Context) bool { return outwait(ctx, w.HasLeftovers) }

func outwait(ctx context.Context, lasts func() bool) bool {
	for lasts() {
		if !wait.Sleep(ctx, lookEvery) {
			return false
		}
	}
	return true
}
