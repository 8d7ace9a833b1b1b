package gateway

import (
	"context"
	"errors"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// submit starts a write, or queues it until the log has made this writer the owner.
func (w *writer) submit(j *job) {
	w.mu.Lock()
	if w.numbers == nil && w.refusal == 0 {
		if w.waiting = append(w.waiting, j); len(w.waiting) == 1 {
			w.writes.Go(w.claim)
		}
		w.mu.Unlock()
		return
	}
	w.start(j, j.began)
	w.mu.Unlock()
	j.release()
}

// start submits a write's pieces, or fails it. The caller holds w.mu, and releases the job afterwards.
//
// A client that closes one of its connections may repeat that one's writes on another, and go on to newer ones.
// So a write is started only while its connection is still open, which numbers it before those.
func (w *writer) start(j *job, began time.Time) {
	switch {
	case w.refusal != 0:
		j.fail(wire.Denied)
	case w.numbers == nil:
		j.fail(wire.TimedOut)
	case j.req.Failed(), w.multiConn && j.e.session.Closed():
		j.fail(wire.Superseded)
	default:
		j.numbers = w.numbers
		j.start(began)
	}
}

// claim asks the log for the volume, for as long as any write waits.
func (w *writer) claim() {
	for more := true; more; {
		w.mu.Lock()
		deadline := w.waiting[0].began.Add(w.waiting[0].timeout)
		w.mu.Unlock()
		ctx, cancel := context.WithDeadline(w.ctx, deadline)
		err := w.own(ctx)
		cancel()

		w.mu.Lock()
		ending := w.waiting[:w.claimed(err)]
		w.waiting = w.waiting[len(ending):]
		more = len(w.waiting) > 0
		for _, j := range ending { // none has tried a route yet
			w.start(j, later(j.began, time.Now().Add(min(grace-j.timeout, 0))))
		}
		w.mu.Unlock()
		for _, j := range ending {
			j.release()
		}
	}
}

// claimed takes a claim's outcome, and returns how many of the writes need wait no longer.
func (w *writer) claimed(err error) (n int) {
	var refusal wire.Refusal
	switch {
	case err == nil:
		w.beginNumbering()
	case errors.As(err, &refusal):
		w.refuse(refusal)
	case errors.Is(err, context.DeadlineExceeded):
		for n < len(w.waiting) && time.Since(w.waiting[n].began) >= w.waiting[n].timeout {
			n++
		}
		return n
	default:
		w.log.Warn("cannot claim a volume for a client", "error", err)
	}
	return len(w.waiting)
}

// own makes the writer the owner. One that was fenced first needs a new generation.
func (w *writer) own(ctx context.Context) error {
	w.mu.Lock()
	fenced := w.fenced
	w.listed = true
	w.mu.Unlock()
	if fenced {
		granted, err := w.keeper.register(ctx)
		if err != nil {
			return err
		}
		w.registered(granted)
	}
	if w.settleAgain != nil {
		granted, err := w.settleAgain(ctx)
		outdated := granted.Generation != w.identity().Generation // it was fenced itself, and this write may be why
		if w.registered(granted); outdated {
			return wire.Outdated
		}
		return err
	} else if w.volume.Shared {
		return nil
	}
	owning, err := w.registry.Own(ctx, wire.Own{Volume: w.volume.ID, Writer: w.identity()})
	switch {
	case err != nil:
		return err
	case owning.Refusal == 0 && w.keeper != nil:
		return w.keeper.owns()
	case owning.Refusal == 0:
		return nil
	case w.keeper != nil && !fenced: // it may only have been fenced, with nobody writing since
		w.mu.Lock()
		w.fenced = true
		w.mu.Unlock()
		return w.own(ctx)
	}
	return owning.Refusal
}

func (w *writer) beginNumbering() {
	w.numbers = &numbering{dispatcher: w.dispatcher, generation: w.record.Generation, shared: w.volume.Shared, units: map[cluster.UnitID]*sequence{}}
}

func (w *writer) refuse(why wire.Refusal) {
	if w.refusal == 0 {
		w.refusal = why
		w.log.Warn("refused a writer", "reason", why)
	}
}

// finished takes note of a write's end. It reports whether the write has been queued again instead.
//
// A plain connection that is fenced stays so. An attach may only have been cut off for a while, so it
// asks the log for a new generation. It gets one if nobody else has owned the volume since, and then it
// is also safe to repeat the write. On a shared volume it is not: the first attempt may have landed,
// and another client may have written there after it.
func (w *writer) finished(j *job, code wire.Code) (again bool) {
	if code != wire.OK && j.numbers != nil {
		w.doubtful.Store(true)
	}
	if code != wire.Displaced {
		return false
	}
	w.mu.Lock()
	if w.keeper == nil {
		w.refuse(wire.Outdated)
	} else if w.numbers == j.numbers {
		w.numbers, w.fenced = nil, true
	}
	w.mu.Unlock()
	if w.keeper == nil || j.repeated {
		return false
	} else if w.volume.Shared {
		j.failure.Store(uint32(wire.Superseded)) // EIO and not EPERM, since its next write may succeed
		return false
	}
	j.repeated, j.numbers = true, nil
	j.failure.Store(0)
	j.left.Store(1)
	w.submit(j)
	return true
}
