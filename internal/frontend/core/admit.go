package core

import (
	"cmp"
	"context"
	"errors"
	"time"

	"causeway/internal/frontend"
)

// lookWhileWaitingEvery is how often a request that waits for room looks whether it is still wanted.
const lookWhileWaitingEvery = 20 * time.Millisecond

// ErrNoRoute means that a large request was not charged, since it would only have failed.
var ErrNoRoute = errors.New("the request has no route")

// Need describes a request that wants memory.
type Need struct {
	Cost int64
	// Op and Length are what the export will be asked for. Length is zero if it will not be asked.
	Op     frontend.Op
	Length int64
}

// Grant is what a request has been given. Its Charge must go to Reply, after a call of Spend or Forgo.
type Grant struct {
	Charge Charge
	// Allowed is for the frontend.Request. Only a request without it has memory in which it may wait for a limit.
	Allowed bool
	permit  frontend.Permit
}

// Spend is called as the request is submitted.
func (g *Grant) Spend() {
	if g.permit != nil {
		g.permit.Spend()
		g.permit = nil
	}
}

// Forgo gives back the request's turn at its limits, unless that has been spent.
func (g *Grant) Forgo() {
	if g.permit != nil {
		g.permit.Forgo()
		g.permit = nil
	}
}

func (c *Conn) isLimited(n Need) bool { return n.Length > 0 && c.limits.Limited() }

// Try charges the connection for one more request, if there is room.
// Only one goroutine at a time may call Try or Await, so what it sees of the connection's charges errs on the safe side.
func (c *Conn) Try(n Need) (_ Grant, ok bool) {
	allowed := !c.isLimited(n)
	taken := c.memory.try(c.holding(), max(n.Cost, MinCost), allowed)
	if taken.requests == 0 {
		return Grant{}, false
	}
	c.hold(taken)
	return Grant{Charge: taken, Allowed: allowed}, true
}

// Await is a Try that waits. It calls look now and then, and at the end, and gives up with its error.
// reach, if set, tells whether the request has a route. It is asked only above ModestCost.
func (c *Conn) Await(ctx context.Context, n Need, look func() error, reach func() <-chan bool) (Grant, error) {
	c.awaiting.Store(c.memory.now())
	defer c.awaiting.Store(0)
	looks := time.NewTicker(lookWhileWaitingEvery)
	defer looks.Stop()
	n.Cost = max(n.Cost, MinCost)
	var g Grant
	err := c.await(watcher{ctx, looks.C, look}, n, &g, reach)
	if err == nil {
		err = cmp.Or(ctx.Err(), look())
	}
	if err != nil {
		g.Forgo()
		c.memory.served(g.Charge)
		c.memory.give(g.Charge)
		return Grant{}, err
	}
	c.hold(g.Charge)
	return g, nil
}

func (c *Conn) hold(taken Charge) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = c.held.plus(taken)
}

// await fills in a grant. It waits for the connection's own requests to make room, and queues behind other connections only when it has none.
// A limited request that finds no memory to wait in takes its turn at the limits first, and is then like any other.
func (c *Conn) await(w watcher, n Need, g *Grant, reach func() <-chan bool) (err error) {
	for err == nil {
		held := c.holding()
		g.Allowed = g.permit != nil || !c.isLimited(n)
		g.Charge = c.memory.try(held, n.Cost, g.Allowed)
		switch {
		case g.Charge.requests > 0:
			return nil
		case !g.Allowed && held.leavesRoomFor(n.Cost):
			g.permit = c.limits.AskPermit(n.Op, n.Length)
			_, err = receive(w, g.permit.Granted())
			c.awaiting.Store(c.memory.now())
		case held.requests > 0:
			_, err = receive(w, c.freed)
		default:
			g.Charge, err = c.queue(w, n.Cost, reach)
			return err
		}
	}
	return err
}

func (c *Conn) queue(w watcher, cost int64, reach func() <-chan bool) (Charge, error) {
	if cost <= ModestCost || reach == nil {
		return c.memory.queue(w.ctx, cost)
	}
	for {
		reached, err := receive(w, reach())
		if !reached {
			return Charge{}, cmp.Or(err, ErrNoRoute)
		}
		taken, err := c.memory.queueOrBypass(w.ctx, cost)
		if taken.requests > 0 || err != nil {
			return taken, err
		}
	}
}

// watcher ends the waits of a request that is no longer wanted.
type watcher struct {
	ctx   context.Context
	looks <-chan time.Time
	look  func() error
}

func receive[T any](w watcher, from <-chan T) (none T, _ error) {
	for {
		select {
		case got := <-from:
			return got, nil
		case <-w.looks:
			if err := w.look(); err != nil {
				return none, err
			}
		case <-w.ctx.Done():
			return none, w.ctx.Err()
		}
	}
}
