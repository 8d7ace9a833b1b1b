// Package chores runs a server's background work. A chore has a goroutine only while it runs, and a timer only while it is due.
//
// Each chore runs once at a time, and none waits for another: several wait for a disk that may have hung, and others must find that out.
// See journal/design/one-scheduler-for-background-work.md.
package chores

import (
	"context"
	"sync"
	"time"

	"causeway/internal/base/crew"
)

// Plan says when a chore runs. With the zero Plan it runs as soon as it is woken.
type Plan struct {
	// Gather is the time from a Wake to the run, which then serves the later ones too.
	Gather time.Duration
	// Rest is the least time between the end of a run and the start of the next.
	Rest time.Duration
	// Every, unless zero, is the most.
	Every time.Duration
}

// Scheduler runs chores until its context ends.
type Scheduler struct {
	ctx     context.Context
	running crew.Crew
	// starting orders the start of a run against Wait.
	starting sync.RWMutex
}

// New returns a Scheduler with no chores.
func New(ctx context.Context) *Scheduler { return &Scheduler{ctx: ctx} }

// Add gives a chore its work, which should end soon after the Scheduler's context. If it has been woken already, it runs.
func (s *Scheduler) Add(c *Chore, plan Plan, work func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.scheduler, c.plan, c.work = s, plan, work
	context.AfterFunc(s.ctx, c.stopTimer)
	c.idle()
}

// Wait returns once no chore runs. The context must have ended.
func (s *Scheduler) Wait() {
	s.starting.Lock()
	s.starting.Unlock() //nolint:staticcheck // it only waits
	s.running.Wait()
}

func (s *Scheduler) start(run func()) bool {
	s.starting.RLock()
	defer s.starting.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.running.Go(run)
	return true
}

// Chore is one kind of work. The zero Chore may be woken before it is added. No method blocks or takes a lock of the caller's.
// A run begins after every call of Wake, so the work sees whatever its waker had done.
type Chore struct {
	mu        sync.Mutex
	scheduler *Scheduler
	plan      Plan
	work      func()

	running   bool
	due       time.Time // zero unless a run is wanted
	restUntil time.Time
	// rest follows the present run, and takes the place of the Plan's.
	rest  time.Duration
	timer *time.Timer
}

// Wake asks for a run.
func (c *Chore) Wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.want(c.plan.Gather)
}

// WakeIn asks for a run within some time. One that begins sooner takes its place.
func (c *Chore) WakeIn(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.want(d)
}

// Hurry asks for a run with no rest before it.
func (c *Chore) Hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rest, c.restUntil, c.due = 0, time.Time{}, time.Now()
	c.consider()
}

// BackOff lengthens the rest after the present run, unless the next has been hurried. Only the work may call it.
func (c *Chore) BackOff(rest time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rest > 0 {
		c.rest = rest
	}
}

// Served says that the present run serves all that has woken the chore so far. Only the work may call it.
func (c *Chore) Served() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due, c.rest = time.Time{}, c.plan.Rest
}

// Wanted reports whether a run has been asked for, and has not begun.
func (c *Chore) Wanted() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.due.IsZero()
}

func (c *Chore) want(within time.Duration) {
	if due := time.Now().Add(within); c.due.IsZero() || due.Before(c.due) {
		c.due = due
		c.consider()
	}
}

// consider starts the chore, or its timer, if it is wanted.
func (c *Chore) consider() {
	if c.scheduler == nil || c.running || c.due.IsZero() || c.scheduler.ctx.Err() != nil {
		return
	}
	switch wait := max(time.Until(c.due), time.Until(c.restUntil)); {
	case wait > 0 && c.timer == nil:
		c.timer = time.AfterFunc(wait, c.ring)
	case wait > 0:
		c.timer.Reset(wait)
	case c.scheduler.start(c.run):
		c.running, c.due, c.rest = true, time.Time{}, c.plan.Rest
	}
}

func (c *Chore) ring() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.consider()
}

func (c *Chore) run() {
	c.work()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running, c.restUntil = false, time.Now().Add(c.rest)
	c.idle()
}

// idle plans the next run.
func (c *Chore) idle() {
	if c.plan.Every > 0 {
		c.want(c.plan.Every)
	}
	c.consider()
}

func (c *Chore) stopTimer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.timer != nil {
		c.timer.Stop()
	}
}
