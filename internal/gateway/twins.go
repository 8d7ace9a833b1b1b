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

// A shared volume's socket is one writer for many clients. Any of them may give its writes up, and go over to a twin:
// another writer that may have the same client (see owners/same_client.go). Other clients may keep both writers open
// meanwhile, so neither one's end nor its start can be relied on.
//
// So every handshake on such a socket registers, which asks the twins. Each must say that no write of a connection that
// has ended can still land, nor one that has failed. Otherwise it is fenced, and the later writes carry that fence.
//
// A process that is connected to two sockets can move with no handshake, so each of its writes asks in the same way. That
// is enough: it closed the connection before it sent the later write, a Unix socket shows a close at once, and the
// question is put after that write was read.
//
// Both sockets know of such a process before its second handshake ends. Each is listed in the log before it asks, so the
// later of the two asks the earlier. The question tells that one, and the answer tells the asker. One that gives no
// answer is fenced and overtaken, so the process must connect to it again. Until a unit has that fence the old connection
// can still write there, so the new one never does: see startUnlessUnfenced.

// SettleTwins ends the handshake of a connection that has joined a shared volume's writer. It withdraws the connection if that fails.
func (w *Writer) SettleTwins(ctx context.Context, s frontend.Session) (*Writer, error) {
	refusal, err := w.askTwins(ctx, w.processAt(s), s, false)
	if err != nil {
		w.Withdraw(s)
		return nil, Unsettled(w.volume.Name)
	}
	if refusal == 0 { // otherwise it may still read
		w.renewIfFenced(ctx)
	}
	return w, nil
}

// askTwins registers again for a process. If it succeeds, no write that the process gave up before can land on a later one.
// One that peeks may instead leave the process twinned.
func (w *Writer) askTwins(ctx context.Context, p *process, opening frontend.Session, peeks bool) (wire.Refusal, error) {
	q := w.request
	q.Since, q.Fence, q.Peeks = w.Identity().Generation, nil, peeks
	granted, err := w.register(ctx, q, p, opening)
	if err == nil && granted.Generation != q.Since { // only the claim may take a new one
		w.NoteFenced(q.Since)
	}
	return granted.Refusal, err
}

// register makes every registration of a writer. It is for one process if p is set, and for a handshake if opening is.
func (w *Writer) register(ctx context.Context, q wire.Register, p *process, opening frontend.Session) (wire.Registered, error) {
	var asked uint64
	w.mu.Lock()
	w.listProcesses(&q)
	if p != nil {
		q.Process, asked = p.name, p.asked
	}
	w.mu.Unlock()
	granted, err := w.registry.Register(ctx, q)
	if err != nil || granted.Generation == 0 { // it has no pass for a later fence
		return granted, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fence.Store(max(w.fence.Load(), uint64(granted.Fence)))
	if w.writing {
		w.beginNumbering()
	}
	if opening != nil && len(granted.Unfenced) > 0 {
		w.unfenced[opening] = granted.Unfenced
	}
	if p != nil {
		p.twinned = granted.Twinned || p.asked != asked
	}
	return granted, nil
}

// LifeForTwin is what a shared volume's socket answers while it has a client.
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

// noteStrayed takes note of a write that has failed, and may still land. One of an
// overtaken connection cannot: it was sent only under generations that are fenced.
func (w *Writer) noteStrayed(e *export) {
	if w.numbers.wasOvertaken(e.joined) {
		return
	}
	w.strayed.Store(true)
	if e.client != nil {
		e.client.strayed.Store(true)
	}
}

func (e *export) hasWrites() bool { return e.writes.Load() > 0 }

// noteParted remembers a connection that is ending, until its writes have. The caller holds w.mu.
func (w *Writer) noteParted(s frontend.Session) {
	delete(w.unfenced, s)
	for _, p := range w.processes {
		delete(p.sessions, s)
	}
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
