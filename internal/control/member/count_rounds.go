package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Why, at level 7, a server that is reverted, by however little, serves no old data. rounds.go has the rule that replaces this.
//
// Its partner and the writer's gateway know better, but may be silent, or reverted too. So no copy acknowledges a write
// until most managers have answered a call that it made after it had that write. The call leaves a signed count with each
// (seal/counts.go). A snapshot that lacks the write also lacks those counts. Before a copy answers a read,
// or asks to serve alone, it calls most managers too. One of them has such a count, and that stops the process.
//
// A primary's call also has the unit's floor. The managers hold that against a disk that was reverted (manager/floors.go).
//
// Clients must go on without the managers. So once most of them are late, nothing waits for them until they are prompt
// again. What is acknowledged meanwhile has only its partners and gateways as witnesses, and the reports that get through.
// While they are only slow, they are still told at once, but no request waits for their answer.
// The durations here choose only between waiting and doing without. See journal/design/managers-as-witnesses.md.

const (
	// unawaitedWithin is how soon a round follows a change for which no request waits.
	unawaitedWithin = 250 * time.Millisecond
)

// Patience is how long something waits for managers that were prompt until now.
type Patience uint8

const (
	// Briefly, or timing.QuorumRead, is for what another copy knows too.
	Briefly Patience = iota
	// Patiently, or timing.Retry, is for acting without a partner. It outlasts the repairing of connections that a snapshot has broken.
	Patiently
	patiences
)

// CountRounds holds back what a server does until most managers have heard from it. One round of calls is in flight while the next gathers.
type CountRounds struct {
	managers *countCalls
	links    *link.Node
	wake     chan struct{}
	// planned is set while a round that nobody waits for is on its way.
	planned atomic.Bool

	mu sync.Mutex
	// least is the least Patience that still waits.
	least Patience
	// tooSlow is set while the managers are steadily slow.
	tooSlow bool
	waiting [patiences][]waiter
	floors  map[cluster.UnitID]cluster.Head

	// held has the writes that wait for the log, since heldAt. Only Run uses them.
	held   []waiter
	heldAt time.Time
	// slow is Run's too.
	slow slowRounds
}

type waiter struct {
	hasFloor bool
	done     func()
}

// NewCountRounds returns those of a server, which must Run them.
func (m *Member) NewCountRounds() *CountRounds {
	return &CountRounds{managers: newCountCalls(m), links: m.cfg.Link, wake: make(chan struct{}, 1), floors: map[cluster.UnitID]cluster.Head{}}
}

// Defer has done called once most managers have heard from this process, and of the floor unless that is zero, or once they are late.
// If they are late already, or steadily slow, it returns false, and the caller goes on by itself.
func (w *CountRounds) Defer(patience Patience, floor wire.Floor, done func()) (deferred bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if patience < w.least {
		return false
	}
	hasFloor := floor != wire.Floor{}
	if hasFloor {
		w.floors[floor.Unit] = cluster.MaxHead(w.floors[floor.Unit], floor.Head())
	}
	if !w.tooSlow {
		w.waiting[patience] = append(w.waiting[patience], waiter{hasFloor, done})
	}
	wait.Signal(w.wake)
	return !w.tooSlow
}

// Await waits Patiently, even for managers that are slow. It is for what needs them anyway.
func (w *CountRounds) Await(ctx context.Context) {
	probed := make(chan struct{})
	w.mu.Lock()
	late := Patiently < w.least
	if !late {
		w.waiting[Patiently] = append(w.waiting[Patiently], waiter{done: func() { close(probed) }})
		wait.Signal(w.wake)
	}
	w.mu.Unlock()
	if !late {
		wait.Happens(ctx, probed)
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

// Run returns when ctx ends. What waits then is never done, since the process may be stopping for having been reverted.
func (w *CountRounds) Run(ctx context.Context) {
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-w.wake:
		case <-again:
		}
		began := time.Now()
		if !w.round(ctx) {
			w.awaitPromptness(ctx)
		}
		again = nil
		if len(w.held) > 0 {
			again = time.After(timing.QuorumRead)
		} else if w.slow.steady() { // or an idle server would never find them prompt again
			again = time.After(wire.ReportEvery)
		}
		if rest := w.managers.gap() - time.Since(began); rest > 0 {
			wait.Sleep(ctx, rest)
		}
	}
}

// round serves all who wait, and reports whether the managers were prompt. If not, nothing is left waiting.
func (w *CountRounds) round(ctx context.Context) (prompt bool) {
	waiting, floors := w.take()
	began := time.Now()
	w.managers.tell(floors)
	logLag, prompt := w.hearBriefly(ctx)
	w.notePace(time.Since(began), logLag)
	if prompt {
		release(ctx, w.holdForLog(append(waiting[Briefly], waiting[Patiently]...), logLag))
		return true
	}
	release(ctx, w.held, waiting[Briefly], w.giveUp(Briefly))
	w.held = nil
	w.managers.heard(ctx, timing.Retry-timing.QuorumRead)
	release(ctx, waiting[Patiently], w.giveUp(Patiently))
	return false
}

// hearBriefly holds it against the managers that they are unheard only once the server hears somebody. A deaf server that
// gave up would answer its callers so late that it passed for one with a full port. Those may not ping it in time, so it pings the managers.
func (w *CountRounds) hearBriefly(ctx context.Context) (logLag time.Duration, prompt bool) {
	const forPing = 2 * timing.Stall
	logLag, prompt = w.managers.heard(ctx, timing.QuorumRead-forPing)
	if prompt {
		return logLag, true
	}
	if w.links.DeafFor(timing.Stall) {
		w.managers.ping()
	}
	logLag, prompt = w.managers.heard(ctx, forPing)
	for waited := timing.QuorumRead; !prompt && waited < timing.Retry && w.links.DeafFor(waited-timing.Stall); waited += timing.Stall {
		logLag, prompt = w.managers.heard(ctx, timing.Stall)
	}
	return logLag, prompt
}

// notePace lets requests go on without slow managers, unless writes must wait for their log.
func (w *CountRounds) notePace(took, logLag time.Duration) {
	w.slow.note(took)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tooSlow = w.slow.steady() && !holdsWrites(logLag)
}

func (w *CountRounds) take() (waiting [patiences][]waiter, floors []wire.Floor) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wait.Happened(w.wake) // this round answers it
	for unit, head := range w.floors {
		floors = append(floors, wire.Floor{Unit: unit, Epoch: head.Epoch, Seq: head.Seq})
	}
	clear(w.floors)
	waiting, w.waiting = w.waiting, waiting
	return waiting, floors
}

// giveUp returns those who wait with a patience, and lets no more of them wait.
func (w *CountRounds) giveUp(patience Patience) (waiting []waiter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.least = patience + 1
	waiting, w.waiting[patience] = w.waiting[patience], nil
	return waiting
}

// holdForLog takes those who have been witnessed, and returns all who may go on.
func (w *CountRounds) holdForLog(probed []waiter, logLag time.Duration) (free []waiter) {
	behind := holdsWrites(logLag)
	if !behind || time.Since(w.heldAt) >= longestHold {
		free, w.held = w.held, nil
	}
	if len(w.held) == 0 {
		w.heldAt = time.Now()
	}
	for _, one := range probed {
		if behind && one.hasFloor {
			w.held = append(w.held, one)
		} else {
			free = append(free, one)
		}
	}
	return free
}

// awaitPromptness asks no more often than a server reports, since the managers may be late for want of CPU.
func (w *CountRounds) awaitPromptness(ctx context.Context) {
	for prompt := false; !prompt && wait.Sleep(ctx, wire.ReportEvery); {
		w.managers.tell(nil)
		_, prompt = w.managers.heard(ctx, timing.QuorumRead)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.least = Briefly
}

func release(ctx context.Context, lists ...[]waiter) {
	if ctx.Err() != nil {
		return
	}
	for _, list := range lists {
		for _, one := range list {
			one.done()
		}
	}
}
