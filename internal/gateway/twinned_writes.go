package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/cluster/wire"
)

// These hold back the writes of a process that is connected to two sockets. twins.go says why that is enough.

// waitsForTwins keeps a write back, if its process may be connected to a twin.
func (w *Writer) waitsForTwins(next waiter) bool {
	if next.job == nil || next.job.e.client == nil {
		return false
	}
	p := next.job.e.client
	w.mu.Lock()
	defer w.mu.Unlock()
	if !p.twinned && !p.asking {
		return false
	}
	p.waiting = append(p.waiting, next)
	if !p.asking {
		p.asking = true
		w.writes.Go(func() { w.askForWrites(p) })
	}
	return true
}

// askForWrites asks the twins for as long as any of a process's writes wait. An answer
// serves all those that were waiting as the question was put, and they keep their order.
func (w *Writer) askForWrites(p *process) {
	for {
		w.mu.Lock()
		if p.asking = len(p.waiting) > 0; !p.asking {
			w.mu.Unlock()
			return
		}
		covered, needless := len(p.waiting), !p.twinned || w.refusal != 0
		ctx, cancel := context.WithDeadline(w.ctx, p.waiting[0].began.Add(p.waiting[0].timeout))
		p.rethink = cancel
		wanted := !slices.ContainsFunc(p.waiting, waiter.unwanted)
		w.mu.Unlock()

		var err error
		switch {
		case needless:
		case wanted:
			_, err = w.askTwins(ctx, p, nil, false) // after a refusal, the claim refuses the writes
		default:
			err = context.Canceled
		}
		hopeless := err != nil && wanted && ctx.Err() == nil || w.ctx.Err() != nil
		cancel()
		if err != nil {
			w.failWaiting(p, hopeless, err)
			continue
		}
		w.mu.Lock()
		ready := p.waiting[:covered]
		p.waiting = p.waiting[covered:]
		w.mu.Unlock()
		for _, next := range ready {
			next.began = next.withGrace()
			w.submitInOrder(next)
		}
	}
}

// failWaiting ends those of a process's writes that were given up or have had their time, or all if asking is hopeless.
func (w *Writer) failWaiting(p *process, hopeless bool, why error) {
	var ending []waiter
	w.mu.Lock()
	p.waiting = slices.DeleteFunc(p.waiting, func(next waiter) bool {
		ends := hopeless || next.unwanted() || time.Since(next.began) >= next.timeout
		if ends {
			ending = append(ending, next)
		}
		return ends
	})
	w.mu.Unlock()
	code := wire.TimedOut
	if errors.Is(why, wire.Denied) {
		code = wire.Denied
	}
	if hopeless {
		w.log.Warn("cannot ask a client's other attach about its writes", "error", why)
		w.turnedAway.Store(true)
	}
	for _, next := range ending {
		next.release(code)
	}
}

// peekEvery is how often an idle process's twins are asked whether it has left them. Each question is an entry in the log.
const peekEvery = 2 * time.Second

// PeekAtTwins finds the processes that have left their other sockets, so that their next writes need no leader. It does not block.
func (w *Writer) PeekAtTwins() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, p := range w.processes {
		if !w.writing || !p.twinned || p.asking || len(p.sessions) == 0 || time.Since(p.peekedAt) < peekEvery {
			continue
		}
		p.peekedAt = time.Now()
		w.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(w.ctx, peekEvery)
			defer cancel()
			_, _ = w.askTwins(ctx, p, nil, true) // its writes then ask for themselves
		})
	}
}
