package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// waiter is a write, or a piece of one, that needs its writer to be the owner.
type waiter struct {
	began   time.Time
	timeout time.Duration
	givenUp *atomic.Bool // as in piece
	job     *job
	// resume is set in place of job for a piece that is to be repeated, or a handshake that claims the volume.
	resume func(wire.Code, time.Time)
}

// unwanted reports whether the write's connection has ended, or another part of its request has failed.
func (next waiter) unwanted() bool {
	return next.givenUp.Load() || next.job != nil && next.job.req.Failed()
}

// withGrace returns a beginning that leaves the write time to try a route.
func (next waiter) withGrace() time.Time {
	return later(next.began, time.Now().Add(min(grace-next.timeout, 0)))
}

// submit starts a write, or queues it until the log has made this writer the owner.
func (w *Writer) submit(next waiter) {
	if !w.waitsForTwins(next) {
		w.submitInOrder(next)
	}
}

// submitInOrder is submit for a write that no earlier one of its client, through another attach, can undo.
func (w *Writer) submitInOrder(next waiter) {
	w.mu.Lock()
	w.away = w.away && next.givenUp.Load()
	w.sent++
	if w.ousted {
		w.refuse(wire.Replaced)
	}
	if w.holdsBack(next) {
		w.enqueue(next)
		w.mu.Unlock()
		return
	}
	code := w.start(next)
	w.mu.Unlock()
	next.release(code)
}

// enqueue has a waiter wait for the claim. The caller holds w.mu.
func (w *Writer) enqueue(next waiter) {
	w.waiting = append(w.waiting, next)
	if len(w.waiting) == 1 {
		w.pauses.begin(time.Now())
		w.writes.Go(w.claim)
	}
}

// holdsBack reports whether a write can neither start nor be refused yet. The caller holds w.mu.
func (w *Writer) holdsBack(next waiter) bool {
	return w.refusal == 0 && !w.writing && !next.unwanted()
}

// start submits a write's pieces, or says why not. The caller holds w.mu, and releases the waiter afterwards.
func (w *Writer) start(next waiter) wire.Code {
	switch j := next.job; {
	case w.refusal != 0:
		return wire.Denied
	case w.holdsBack(next):
		return wire.TimedOut
	case next.unwanted():
		return wire.Superseded
	case j != nil && j.e.isOvertaken():
		w.log.Warn("hanging up on a client, which must connect again: it may have written through another attach while this one was fenced; give each attach its own credential")
		j.e.session.HangUp()
		return wire.Superseded
	case j != nil && w.isClosing(j.e):
		j.e.holdBack(next)
	case j != nil:
		w.startUnlessUnfenced(j, next.began)
	}
	return wire.OK
}

func (next waiter) release(code wire.Code) {
	if next.job == nil {
		next.resume(code, next.began)
		return
	}
	next.job.fail(code)
	next.job.release()
}

// claim asks the log for the volume, for as long as any write waits.
func (w *Writer) claim() {
	watching, stop := context.WithCancel(w.ctx)
	defer stop()
	go w.watchPauses(watching)
	for more := true; more; {
		w.mu.Lock()
		ctx, cancel := context.WithCancel(w.ctx)
		w.rethink = cancel
		wanted := !slices.ContainsFunc(w.waiting, waiter.unwanted)
		w.mu.Unlock()
		err := context.Canceled
		if wanted {
			err = w.own(ctx)
		}
		cancel()

		w.mu.Lock()
		ending := w.claimed(err)
		more = len(w.waiting) > 0
		codes := make([]wire.Code, len(ending))
		for i, next := range ending { // none has tried a route yet
			ending[i].began = next.withGrace()
			codes[i] = w.start(ending[i])
			if codes[i] == wire.TimedOut && errors.Is(err, wire.Denied) { // an attach has lost its access, which it may get back
				codes[i] = wire.Denied
			}
		}
		w.mu.Unlock()
		for i, next := range ending {
			next.release(codes[i])
		}
	}
}

// dropGivenUp ends the waiting writes of a connection that has ended. Their claim must not take the volume for nobody.
func (w *Writer) dropGivenUp() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.rethink != nil && slices.ContainsFunc(w.waiting, waiter.unwanted) {
		w.rethink()
	}
	for _, p := range w.processes {
		if p.rethink != nil && slices.ContainsFunc(p.waiting, waiter.unwanted) {
			p.rethink()
		}
	}
}

// claimed takes a claim's outcome, and removes the writes that need wait no longer.
func (w *Writer) claimed(err error) (ending []waiter) {
	var refusal wire.Refusal
	hopeless := false
	switch {
	case err == nil && !w.fenced:
		w.beginNumbering()
	case errors.As(err, &refusal):
		w.refuse(refusal)
	case err == nil, w.ctx.Err() == nil && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)):
	default:
		w.log.Warn("cannot claim a volume for a client", "error", err)
		hopeless = true
		w.turnedAway.Store(true)
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(next waiter) bool {
		ends := hopeless || !w.holdsBack(next) || !time.Now().Before(w.deadlineOf(next))
		if ends {
			ending = append(ending, next)
		}
		return ends
	})
	return ending
}

// own makes the writer the owner, or on a shared volume has it replace its identity's earlier connections.
//
// A fence, or a later connection, may have come from this very client, which gave this connection up. Its old writes must
// not take the volume then. So the client must first show that it still wants them. So must one that is about to replace
// others: it may have given this connection up, and gone back to one of those.
//
// A claim that is refused may only have met a fence, with nobody writing since. So only a refusal of a new generation is final.
func (w *Writer) own(wanted context.Context) error {
	ctx, cancel := w.untilDeadline(wanted)
	defer cancel()
	w.mu.Lock()
	fenced, replaces, beside := w.fenced, w.replaces, w.beside
	w.listed, w.holds = true, true
	w.mu.Unlock()
	if replaces != 0 {
		if err := w.outwaitSiblings(wanted, beside); err != nil {
			return err
		}
	}
	for contested, proven := replaces != 0, false; ; {
		if (fenced || contested) && !proven {
			if err := w.stillWanted(wanted); err != nil {
				return err
			}
			proven = true
			ctx, cancel = w.untilDeadline(wanted)
			defer cancel()
		}
		if fenced {
			if err := w.renew(ctx); err != nil {
				return err
			}
		}
		if w.volume.Shared && replaces == 0 {
			return nil
		}
		owning, err := w.registry.Own(ctx, wire.Own{Volume: w.volume.ID, Writer: w.Identity(), Unproven: !proven, Began: replaces})
		contested = owning.Refusal == wire.Contested
		fenced = !contested
		switch {
		case err != nil:
			return err
		case owning.Refusal == 0 && replaces != 0 && !w.siblingsStayedIdle(ctx, beside):
			return wire.Replaced // which hangs up on it
		case owning.Refusal == 0:
			w.replaced(owning.Fence)
			return nil
		case contested:
		case proven && !wait.Sleep(ctx, askAgainAfter):
			return ctx.Err()
		default:
			w.mu.Lock()
			w.fenced = true
			w.mu.Unlock()
		}
	}
}

// untilDeadline returns a context that ends when the first waiting write has had its time.
func (w *Writer) untilDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return context.WithDeadline(ctx, w.deadlineOf(w.waiting[0]))
}

// deadlineOf returns when a waiting write will have had its time. The caller holds w.mu.
func (w *Writer) deadlineOf(next waiter) time.Time {
	return later(next.began.Add(next.timeout), w.pauses.look(time.Now(), beatEvery))
}

// watchPauses keeps looking until ctx ends, since a claim has no reviews.
func (w *Writer) watchPauses(ctx context.Context) {
	for wait.Sleep(ctx, beatEvery) {
		w.mu.Lock()
		w.pauses.look(time.Now(), beatEvery)
		w.mu.Unlock()
	}
}

// discount gives the waiting writes back the time since a moment.
func (w *Writer) discount(since time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, next := range w.waiting {
		w.waiting[i].began = next.began.Add(time.Since(later(since, next.began)))
	}
}

// replaced takes the fence that shuts out the connections which this one has replaced, if any.
func (w *Writer) replaced(fence cluster.Generation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.replaces = 0
	w.fence.Store(max(w.fence.Load(), uint64(fence)))
}

// stillWanted returns nil once the client has shown that it has not given its writes up: it has the connection open, or has disconnected cleanly.
//
// A client with a full window shows nothing until it reads. That wait is its own, and so is no part of a write's deadline.
func (w *Writer) stillWanted(ctx context.Context) error {
	defer w.discount(time.Now())
	open, err := w.prove(ctx)
	switch {
	case open || err != nil:
		return err
	case !outwait(ctx, w.mayLackCleanDisconnect):
		return ctx.Err()
	case wait.Happened(w.ended) && !w.orderly:
		return wire.Outdated
	}
	return nil
}

// mayLackCleanDisconnect reports whether it is still unknown how the writer's connections end. A clean disconnect that has
// been seen ahead counts: the front end may have no room to read up to it until the waiting writes have ended.
func (w *Writer) mayLackCleanDisconnect() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	allSaidIt := len(w.exports) > 0 && !slices.ContainsFunc(w.exports, func(e *export) bool { return !e.disconnectedCleanly })
	return !allSaidIt && !wait.Happened(w.ended)
}

// claimAtOpen makes a writer the owner in its handshake. To the log that is a first write, so the same rules keep it safe.
//
// The claim may take the place of the client's earlier connection in the client table. So from here on, a handshake that
// fails counts as a lost connection, and the log goes on remembering a client that may have a cache.
func (w *Writer) claimAtOpen(ctx context.Context) error {
	w.mu.Lock()
	w.listed, w.holds = true, true
	w.mu.Unlock()
	owning, err := w.registry.Own(ctx, wire.Own{Volume: w.volume.ID, Writer: w.Identity()})
	if err == nil && owning.Refusal != 0 { // the winner may be a handshake that this client gave up, which the next one will fence
		return Unsettled(w.volume.Name)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.claimedAtOpen, w.away = true, false
	if err == nil {
		w.beginNumbering()
	}
	return err
}

// renew gets a fenced writer a new generation. The log refuses if another has owned the volume since the last.
func (w *Writer) renew(ctx context.Context) error {
	q := w.request
	q.Since, q.Rival = w.Identity().Generation, 0
	q.Fence = []cluster.Generation{q.Since}
	granted, err := w.register(ctx, q, nil, nil)
	if err = refusalOr(err, granted); err == nil {
		w.registered(granted)
	}
	return err
}

func (w *Writer) beginNumbering() {
	w.writing = true
	w.numbers.use(w.record.Generation, cluster.Generation(w.fence.Load()), w.overtaken)
}

func (w *Writer) refuse(why wire.Refusal) {
	if w.refusal == 0 {
		w.refusal = why
		w.log.Warn("refused a writer", "reason", why)
	}
	// A migration's target is replaced if its source reconnects. An error would end the guest that has just
	// arrived, and a new connection lets it write. One that has written is refused, or two guests would take turns for ever.
	// An owner's session is replaced only if it was silent at a later login, so those cannot take turns.
	mayReturn := !w.wrote.Load() || !w.volume.Shared
	if why == wire.Replaced && w.request.Plain && mayReturn {
		for _, s := range w.sessions {
			s.HangUp()
		}
	}
}

// rewound refuses the writer for good. Its client's cache lacks writes that the volume has, and a new generation would not repair that.
func (w *Writer) rewound() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refuse(wire.Rewound)
}

// finished takes note of a write's end.
func (w *Writer) finished(j *job, code wire.Code) {
	if code == wire.OK {
		w.wrote.Store(true)
	} else if j.started {
		w.doubtful.Store(true)
		w.noteStrayed(j.e)
	}
}

// NoteFenced has later writes wait for a new generation, if the writer still uses this one.
func (w *Writer) NoteFenced(generation cluster.Generation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.writing && w.record.Generation == generation {
		w.writing, w.fenced = false, true
	}
}

// NoteFencedUpTo is NoteFenced for every generation up to one. A renewal
// fences the writes that are open, so while there are any it is left to those to find the fence.
func (w *Writer) NoteFencedUpTo(ended cluster.Generation) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.writing && w.unfinished.Load() == 0 && w.record.Generation <= ended {
		w.writing, w.fenced = false, true
	}
}

// displaced takes a piece that a fence has refused.
//
// The writer may only have been cut off for a while, and fenced on suspicion. So it asks the log for a new
// generation. It gets one if nobody else has owned the volume since, and then repeats the piece if
// numbering finds that safe.
//
// The refusal shows that the piece had a route, however long it waited its turn. So its deadline starts again.
func (w *Writer) displaced(p *piece, repeatable bool, resume func(wire.Code, time.Time)) {
	w.NoteFenced(p.io.Writer.Generation)
	w.submit(waiter{began: time.Now(), timeout: p.timeout(), givenUp: p.givenUp, resume: func(code wire.Code, began time.Time) {
		if code == wire.OK && (!repeatable || w.wasOvertaken(p.io.Writer.Generation)) {
			code = wire.Superseded // EIO and not EPERM, since its next write may succeed
		}
		resume(code, began)
	}})
}
