package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Why a server that was reverted with its memory is found out before it changes the log, or keeps a head that hides the revert.
//
// Each call to a manager leaves a signed count there (seal/counts.go), which a snapshot from before the call lacks. A later call
// to that manager then stops the process. So a server calls most managers before it asks the log to count or to promote a copy,
// and soon after each change of a head. Copies that have changed since its last round give up their heads: see server/disown.go.
//
// Once most managers are late, nothing waits for them until they are prompt again. The durations here choose only between waiting
// and doing without. rounds.go has the guard of requests. See journal/design/managers-as-witnesses.md.

// unawaitedWithin is how soon a round follows a change for which no request waits.
const unawaitedWithin = 250 * time.Millisecond

// CountRounds leaves a server's counts with most managers. One round of calls is in flight while the next gathers.
type CountRounds struct {
	managers *countCalls
	links    *link.Node
	wake     chan struct{}
	// planned is set while a round that nobody waits for is on its way.
	planned atomic.Bool

	mu sync.Mutex
	// late is set from a round that most managers answered late, until they are prompt again.
	late bool
	// waiting has a channel to close for each who waits for the next round.
	waiting []chan struct{}
}

// NewCountRounds returns those of a server, which must Run them.
func (m *Member) NewCountRounds() *CountRounds {
	return &CountRounds{managers: newCountCalls(m), links: m.cfg.Link, wake: make(chan struct{}, 1)}
}

// Await returns once most managers have heard from this process, or after a timing.Retry. That outlasts the repairing of
// connections that a snapshot has broken.
func (w *CountRounds) Await(ctx context.Context) {
	heard := make(chan struct{})
	w.mu.Lock()
	late := w.late
	if !late {
		w.waiting = append(w.waiting, heard)
		wait.Signal(w.wake)
	}
	w.mu.Unlock()
	if !late {
		wait.Happens(ctx, heard)
	}
}

// NextRound returns the number of a round that has yet to begin, and sees to it that one soon does.
func (w *CountRounds) NextRound() Round {
	next := w.managers.begun() + 1
	if !w.planned.Load() && w.planned.CompareAndSwap(false, true) {
		time.AfterFunc(unawaitedWithin, func() {
			w.planned.Store(false)
			wait.Signal(w.wake)
		})
	}
	return next
}

// Answered reports whether most managers have answered that round, or a later one.
func (w *CountRounds) Answered(round Round) bool { return w.managers.lastAnswered() >= round }

// Run returns when ctx ends. What waits then is never let go, since the process may be stopping for having been reverted.
func (w *CountRounds) Run(ctx context.Context) {
	for wait.Happens(ctx, w.wake) {
		began := time.Now()
		if !w.round(ctx) {
			w.awaitPromptness(ctx)
		}
		if rest := w.managers.gap() - time.Since(began); rest > 0 {
			wait.Sleep(ctx, rest)
		}
	}
}

// round serves all who wait, and reports whether the managers were prompt. If not, nothing is left waiting.
func (w *CountRounds) round(ctx context.Context) (prompt bool) {
	waiting := w.take()
	w.managers.tell()
	if prompt = w.hearBriefly(ctx); !prompt {
		w.managers.heard(ctx, timing.Retry-timing.QuorumRead)
		waiting = append(waiting, w.setLate(true)...)
	}
	for i := 0; i < len(waiting) && ctx.Err() == nil; i++ {
		close(waiting[i])
	}
	return prompt
}

// hearBriefly waits for most managers. It waits longer while this server hears no node at all, since the fault may then be its own.
func (w *CountRounds) hearBriefly(ctx context.Context) (prompt bool) {
	const forPing = 2 * timing.Stall
	if w.managers.heard(ctx, timing.QuorumRead-forPing) {
		return true
	}
	if w.links.DeafFor(timing.Stall) {
		w.managers.ping()
	}
	prompt = w.managers.heard(ctx, forPing)
	for waited := timing.QuorumRead; !prompt && waited < timing.Retry && w.links.DeafFor(waited-timing.Stall); waited += timing.Stall {
		prompt = w.managers.heard(ctx, timing.Stall)
	}
	return prompt
}

func (w *CountRounds) take() (waiting []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wait.Happened(w.wake) // this round answers it
	waiting, w.waiting = w.waiting, nil
	return waiting
}

// setLate returns those who had begun to wait.
func (w *CountRounds) setLate(late bool) (waiting []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.late = late
	waiting, w.waiting = w.waiting, nil
	return waiting
}

// awaitPromptness asks no more often than a server reports, since the managers may be late for want of CPU.
func (w *CountRounds) awaitPromptness(ctx context.Context) {
	for prompt := false; !prompt && wait.Sleep(ctx, wire.ReportEvery); {
		w.managers.tell()
		prompt = w.managers.heard(ctx, timing.QuorumRead)
	}
	w.setLate(false)
}
