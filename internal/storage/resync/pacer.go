package resync

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

const (
	// copySlots bounds the chunks that a server has in flight to learners.
	copySlots = 8
	// A copy that gives way rests for restShare times as long as its chunk took, up to maxRest.
	restShare, maxRest = 3, time.Second
)

// Pacer keeps moves, resyncs and scrubs within the server's budget.
type Pacer struct {
	budget  func() int64
	limiter *rate.Limiter
	slots   *semaphore.Weighted
	born    time.Time // the zero of the clock that times pieces

	// restoring counts the copies that are sending a chunk of a unit which has only one.
	restoring atomic.Int32
	spare     *semaphore.Weighted // held by the one other copy that uses what they leave
}

// NewPacer takes a function that returns the budget, in bytes a second.
func NewPacer(budget func() int64) *Pacer {
	return &Pacer{
		budget: budget, limiter: rate.NewLimiter(cluster.ChunkSize, cluster.ChunkSize), born: time.Now(),
		slots: semaphore.NewWeighted(copySlots), spare: semaphore.NewWeighted(1),
	}
}

// inTurn runs the sending of one chunk. Redundancy comes first: while any copy
// restores it, all the others together work for a quarter of the time, one at a
// time. That holds whether the budget, the network or a disk sets the pace.
func (p *Pacer) inTurn(ctx context.Context, restores bool, send func() error) error {
	if restores {
		p.restoring.Add(1)
		defer p.restoring.Add(-1)
		return send()
	}
	if p.restoring.Load() == 0 {
		return send()
	}
	if err := p.spare.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.spare.Release(1)
	began := time.Now()
	err := send()
	if err == nil && p.restoring.Load() > 0 {
		wait.Sleep(ctx, min(restShare*time.Since(began), maxRest))
	}
	return err
}

// admit waits until another chunk may be in flight. The caller calls free when it has landed.
func (p *Pacer) admit(ctx context.Context) (free func(), err error) {
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { p.slots.Release(1) }, nil
}

// Spend waits until the budget covers up to a chunk of bytes.
func (p *Pacer) Spend(ctx context.Context, size int) error {
	p.limiter.SetLimit(rate.Limit(max(p.budget(), 64<<10)))
	return p.limiter.WaitN(ctx, size)
}
