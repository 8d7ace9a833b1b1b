package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// A shared volume's socket is one writer for many clients. Any of them may give its writes up, and go over to a twin: another
// attach with the credential. Other clients may keep both writers open meanwhile, so neither one's end nor its start can be relied on.
//
// So every handshake on such a socket registers, which asks the twins. Each must say that no write of a connection that has ended
// can still land, nor one that has failed. Otherwise it is fenced, and the new connection's writes carry that fence.

// SettleTwins ends the handshake of a connection that has joined a shared volume's writer. It withdraws the connection if that fails.
func (w *Writer) SettleTwins(ctx context.Context, s frontend.Session) (*Writer, error) {
	q := w.request
	q.Since, q.Fence = w.Identity().Generation, nil
	granted, err := w.registry.Register(ctx, q)
	if err != nil {
		w.Withdraw(s)
		return nil, Unsettled(w.volume.Name)
	}
	if granted.Generation != q.Since { // only the claim may take a new one
		w.NoteFenced(q.Since)
	}
	if granted.Generation == 0 { // it may still read, but has no pass for a later fence
		return w, nil
	}
	w.mu.Lock()
	w.fence.Store(max(w.fence.Load(), uint64(granted.Fence)))
	if w.writing {
		w.beginNumbering()
	}
	w.mu.Unlock()
	w.renewIfFenced(ctx)
	return w, nil
}

// LifeForTwin is what such a writer answers while it has a client.
func (w *Writer) LifeForTwin() wire.Life {
	if w.HasLeftovers() {
		return wire.Unsure
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case slices.ContainsFunc(w.draining, (*export).hasWrites):
		return wire.Unsure
	case w.strayed.Load():
		return wire.Lost
	}
	return wire.Alive
}

func (e *export) hasWrites() bool { return e.writes.Load() > 0 }

// noteDraining remembers a connection that is ending, until its writes have. The caller holds w.mu.
func (w *Writer) noteDraining(s frontend.Session) {
	for _, e := range w.exports {
		if e.session == s {
			w.draining = append(w.draining, e)
		}
	}
	w.draining = slices.DeleteFunc(w.draining, func(e *export) bool { return !e.hasWrites() })
}

// renewIfFenced keeps a joining connection from counting as one of a generation that is overtaken. It only spares that a hang-up.
// It leaves out a writer whose first write has yet to replace others, since a look must not do that.
func (w *Writer) renewIfFenced(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, frontend.SilentAfter)
	defer cancel()
	done := make(chan struct{})
	next := waiter{began: time.Now(), timeout: OpenWait, givenUp: new(atomic.Bool), resume: func(wire.Code, time.Time) { close(done) }}
	w.mu.Lock()
	renews := w.fenced && w.replaces == 0 && len(w.sessions) > 0 && w.holdsBack(next)
	if renews {
		w.enqueue(next)
	}
	w.mu.Unlock()
	if renews && !wait.Happens(ctx, done) {
		next.givenUp.Store(true)
		w.dropGivenUp()
	}
}
