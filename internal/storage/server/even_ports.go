package server

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Behind a narrow port, one write holds a ping up for as long as a pause does, and the leader's small pings find the idle
// servers prompt. If all ports are that narrow, a drop only moves the queue. So before a server asks for a deputy
// because of a missed ping, the two exchange a body, beside the round that the request needs anyway.

const (
	// An echo of portTestSize that takes portTestTime longer than a bare round trip shows a port of under 12 MiB/s.
	portTestSize, portTestTime = 64 << 10, 2 * timing.Tick
	// A pass holds for passLasts. A failure holds for failureLasts times the excess, so the tests take little of a narrow port.
	passLasts, failureLasts = wire.Hiccup, 16
)

// portFinding is the outcome of a server's last test, with any deputy.
type portFinding struct {
	wide  bool
	until time.Time
}

func (f *portFinding) holds() bool { return f != nil && time.Now().Before(f.until) }

// testPorts begins a test, unless the last one's finding holds. The function that it returns waits for the outcome.
func (sp *spares) testPorts(ctx context.Context, deputy *partner) (wide func() bool) {
	if f := sp.portFinding.Load(); f.holds() {
		return func() bool { return f.wide }
	}
	return sp.awaitTest(deputy.portTests.DoChan("", func() (any, error) { return sp.echo(ctx, deputy), nil }))
}

// allowDrop is testPorts, for a deputy that may be nil, and must answer afresh. It refuses if the links to the silent server and
// to the deputy have both lately had a queue. After an overload one queue is always the last to end.
func (sp *spares) allowDrop(ctx context.Context, silent, deputy *partner) (allowed func() bool) {
	f := sp.portFinding.Load()
	switch {
	case deputy == nil || silent != nil && silent.main.Queued() && deputy.main.Queued():
		return func() bool { return false }
	case !f.holds() || !f.wide:
		return sp.testPorts(ctx, deputy)
	}
	return sp.awaitTest(deputy.portTests.DoChan("ping", func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, timing.Retry)
		defer cancel()
		return deputy.main.Reach(ctx), nil
	}))
}

// portsAreWide is testPorts for a caller that cannot wait, and asks again soon.
func (sp *spares) portsAreWide(ctx context.Context, deputy *partner) bool {
	sp.testPorts(ctx, deputy)
	f := sp.portFinding.Load()
	return f.holds() && f.wide
}

func (sp *spares) echo(ctx context.Context, deputy *partner) (wide bool) {
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	pinged := time.Now()
	if !deputy.main.Reach(ctx) { // a silence says nothing of a port
		return false
	}
	began := time.Now()
	bareTrip := min(began.Sub(pinged), sp.usualChange.Value(), timing.Stall) // the ping may have met the queue too
	err := exchange(ctx, deputy, raceBody[:portTestSize])
	excess := time.Since(began) - bareTrip - portTestTime
	switch last := sp.portFinding.Load(); {
	case excess > 0 && (last == nil || last.wide || time.Since(last.until) > timing.Retry): // it may have been a hiccup
		sp.portFinding.Store(&portFinding{until: time.Now()})
	case excess > 0:
		sp.portFinding.Store(&portFinding{until: time.Now().Add(min(failureLasts*excess, timing.Retry))})
	case err == nil:
		sp.portFinding.Store(&portFinding{wide: true, until: time.Now().Add(passLasts)})
	}
	return excess <= 0 && err == nil
}

// awaitTest gives a test the time for its two round trips, on busy machines too.
func (sp *spares) awaitTest(ended <-chan singleflight.Result) (passed func() bool) {
	return func() bool {
		select {
		case result := <-ended:
			return result.Val.(bool)
		case <-time.After(max(portTestTime, sp.pingPatience()/2)):
			return false
		}
	}
}
