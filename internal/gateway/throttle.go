package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/transport/quota"
)

// throttle keeps one limit. Requests come to its front in order, and each is charged only as it leaves. So one that is given up costs nothing.
type throttle struct {
	limiter *limiter
	inForce context.Context
	lift    context.CancelFunc
	// front is full while a request is there.
	front    chan struct{}
	refunded chan struct{}

	mu        sync.Mutex
	bucket    quota.Bucket
	reporting bool
}

func (l *limiter) newThrottle(key quota.Key) *throttle {
	t := &throttle{limiter: l, bucket: quota.Bucket{Key: key}, front: make(chan struct{}, 1), refunded: make(chan struct{}, 1)}
	t.inForce, t.lift = context.WithCancel(l.running)
	return t
}

func (e *export) coveredBy(t *throttle) bool { return t.bucket.Limit.Covers(e.identity) }

// Limited implements frontend.Limits.
func (e *export) Limited() bool {
	return slices.ContainsFunc(e.limiter.throttles(e.volume.ID), e.coveredBy)
}

// awaitLimits returns when a request of so many bytes may go, or ctx ends. If a limit changes meanwhile, it waits for the new one.
func (e *export) awaitLimits(ctx context.Context, bytes int64) (_ reservation, wanted bool) {
	for ctx.Err() == nil && e.limiter.running.Err() == nil {
		if turn, ok := e.reserve(ctx, bytes); ok {
			return turn, true
		}
	}
	return reservation{}, ctx.Err() == nil
}

// reserve stays at the front of each throttle until the last allows the request too. All take them in the same order.
func (e *export) reserve(ctx context.Context, bytes int64) (turn reservation, ok bool) {
	for _, t := range e.limiter.throttles(e.volume.ID) {
		if !e.coveredBy(t) {
			continue
		}
		if !t.awaitFront(ctx) {
			return reservation{}, false
		}
		defer t.leaveFront()
		if !t.awaitDue(ctx) {
			return reservation{}, false
		}
		turn.throttles = append(turn.throttles, t)
	}
	turn.at, turn.bytes = time.Now(), bytes
	turn.each(func(t *throttle) { t.bucket.Reserve(turn.at, bytes) })
	return turn, true
}

func (t *throttle) awaitFront(ctx context.Context) bool {
	select {
	case t.front <- struct{}{}:
		return true
	case <-t.inForce.Done():
	case <-ctx.Done():
	}
	return false
}

func (t *throttle) leaveFront() { <-t.front }

// awaitDue looks again after each wait, since the ledger may have asked for a pause.
func (t *throttle) awaitDue(ctx context.Context) bool {
	for ctx.Err() == nil && t.inForce.Err() == nil {
		t.mu.Lock()
		left := time.Until(t.bucket.Due())
		t.mu.Unlock()
		if left <= 0 {
			return true
		}
		select {
		case <-time.After(left):
		case <-t.refunded:
		case <-t.inForce.Done():
		case <-ctx.Done():
		}
	}
	return false
}

// reservation is a request's turn at all its limits. Their ledger hears of it only once it is spent.
type reservation struct {
	throttles []*throttle
	at        time.Time
	bytes     int64
}

func (r reservation) each(f func(*throttle)) {
	for _, t := range r.throttles {
		t.mu.Lock()
		f(t)
		t.mu.Unlock()
	}
}

func (r reservation) spend() {
	r.each(func(t *throttle) {
		t.bucket.Spend(time.Now(), r.bytes)
		t.limiter.startReport(t)
	})
}

func (r reservation) refund() {
	r.each(func(t *throttle) {
		t.bucket.Refund(time.Since(r.at), r.bytes)
		wait.Signal(t.refunded)
	})
}
