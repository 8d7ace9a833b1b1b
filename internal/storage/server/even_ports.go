package server

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Behind a narrow port, one write holds a ping up for as long as a pause does, and the leader's small pings find the idle
// servers prompt. If all ports are that narrow, a drop only moves the queue. So before a server asks for a deputy
// because of a missed ping, the two exchange a body, beside the round that the request needs anyway.

const (
	// An echo of portTestSize that takes over portTestTime shows a port of under 12 MiB/s.
	portTestSize, portTestTime = 64 << 10, 2 * timing.Tick
	// A pass holds for passLasts. A failure holds for failureLasts times the excess, so the tests take little of a narrow port.
	passLasts, failureLasts = wire.Hiccup, 16
)

// portFinding is the outcome of a server's last test, with any deputy.
type portFinding struct {
	wide  bool
	until time.Time
}

// ports is what a server knows of the width of its own port, and of its deputies'.
type ports struct{ found atomic.Pointer[portFinding] }

// test begins a test, unless the last one's finding holds. The function that it returns waits for the outcome.
func (ps *ports) test(ctx context.Context, deputy *partner) (wide func() bool) {
	if f := ps.found.Load(); f != nil && time.Now().Before(f.until) {
		return func() bool { return f.wide }
	}
	ended := deputy.portTests.DoChan("", func() (any, error) { return ps.echo(ctx, deputy), nil })
	return func() bool { return awaitPortTest(ended) }
}

// allowDrop is test, but refuses if the links to the silent server and to the deputy have both lately had a queue.
// After an overload one queue is always the last to end.
func (ps *ports) allowDrop(ctx context.Context, silent, deputy *partner) (wide func() bool) {
	if silent != nil && silent.main.Queued() && deputy.main.Queued() {
		return func() bool { return false }
	}
	return ps.test(ctx, deputy)
}

// areWide is test for a caller that cannot wait, and asks again soon.
func (ps *ports) areWide(ctx context.Context, deputy *partner) bool {
	ps.test(ctx, deputy)
	f := ps.found.Load()
	return f != nil && f.wide && time.Now().Before(f.until)
}

func (ps *ports) echo(ctx context.Context, deputy *partner) (wide bool) {
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	if !deputy.main.Reach(ctx) { // a silence says nothing of a port
		return false
	}
	began := time.Now()
	err := exchange(ctx, deputy, raceBody[:portTestSize])
	excess := time.Since(began) - portTestTime
	switch {
	case excess > 0:
		ps.found.Store(&portFinding{until: time.Now().Add(min(failureLasts*excess, timing.Retry))})
	case err == nil:
		ps.found.Store(&portFinding{wide: true, until: time.Now().Add(passLasts)})
	}
	return excess <= 0 && err == nil
}

func awaitPortTest(ended <-chan singleflight.Result) (wide bool) {
	select {
	case result := <-ended:
		return result.Val.(bool)
	case <-time.After(portTestTime):
		return false
	}
}
