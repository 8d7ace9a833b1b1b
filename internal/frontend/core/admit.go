package core

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// lookWhileWaitingEvery is how often a request that waits for room looks whether it is still wanted.
const lookWhileWaitingEvery = 20 * time.Millisecond

// ErrNoRoute means that a large request was not charged, since it would only have failed.
var ErrNoRoute = errors.New("the request has no route")

// Try charges the connection for one more request, if there is room. The charge must go to Reply.
// Only one goroutine at a time may call Try or Await, so what it sees of the connection's charges errs on the safe side.
func (c *Conn) Try(cost int64) (_ Charge, ok bool) {
	taken := c.memory.try(c.holding(), max(cost, MinCost))
	if taken.requests == 0 {
		return taken, false
	}
	c.hold(taken)
	return taken, true
}

// Await is a Try that waits. It calls look now and then, and at the end, and gives up with its error.
// reach, if set, tells whether the request has a route. It is asked only above ModestCost.
func (c *Conn) Await(ctx context.Context, cost int64, look func() error, reach func() <-chan bool) (Charge, error) {
	c.awaiting.Store(c.memory.now())
	defer c.awaiting.Store(0)
	taken, err := c.await(ctx, max(cost, MinCost), look, reach)
	if err != nil {
		return Charge{}, err
	}
	if err := cmp.Or(ctx.Err(), look()); err != nil {
		c.memory.served(taken)
		c.memory.give(taken)
		return Charge{}, err
	}
	c.hold(taken)
	return taken, nil
}

func (c *Conn) hold(taken Charge) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = c.held.plus(taken)
}

// await waits for the connection's own requests to make room, and queues behind
// other connections only when it has none.
func (c *Conn) await(ctx context.Context, cost int64, look func() error, reach func() <-chan bool) (Charge, error) {
	looks := time.NewTicker(lookWhileWaitingEvery)
	defer looks.Stop()
	for held := c.holding(); held.requests > 0; held = c.holding() {
		if taken := c.memory.try(held, cost); taken.requests > 0 {
			return taken, nil
		}
		select {
		case <-c.freed:
		case <-looks.C:
			if err := look(); err != nil {
				return Charge{}, err
			}
		case <-ctx.Done():
			return Charge{}, ctx.Err()
		}
	}
	if taken := c.memory.try(Charge{}, cost); taken.requests > 0 {
		return taken, nil
	}
	if cost > ModestCost && reach != nil {
		if err := awaitRoute(ctx, reach(), looks.C, look); err != nil {
			return Charge{}, err
		}
	}
	return c.memory.queue(ctx, cost)
}

func awaitRoute(ctx context.Context, answer <-chan bool, looks <-chan time.Time, look func() error) error {
	for {
		select {
		case reached := <-answer:
			if !reached {
				return ErrNoRoute
			}
			return nil
		case <-looks:
			if err := look(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
