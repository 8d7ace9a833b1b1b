package store

import (
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
)

const (
	// longestSpread keeps a checkpoint ahead of Linux, which writes pages in one burst once they have been dirty for 30 s.
	longestSpread = 15 * time.Second
	// closingSyncs is the time, in syncs, that is left for a checkpoint's last steps.
	closingSyncs = 8
	// Steps that are due within leastPause follow each other at once, since each pause wakes several threads.
	// The disk still has only one of them at a time.
	leastPause = 40 * time.Millisecond
)

// pace spreads a checkpoint's writes over time. In one burst they would stand ahead
// of the journal in the disk's queue, and every commit would wait for them.
// It bears only on when they are made. A nil pace never waits.
type pace struct {
	began time.Time
	over  time.Duration
	// owed is the share of the work, in thousandths, that must be done by now whatever the clock says.
	owed atomic.Int32
	// due is the share that the checkpoint has done, while it waits.
	due  atomic.Int32
	wake chan struct{}
}

const allOwed = 1000

func newPace(over time.Duration) *pace {
	return &pace{began: time.Now(), over: min(over, longestSpread), wake: make(chan struct{}, 1)}
}

// demand has a share of the work done without further delay.
func (p *pace) demand(share float64) {
	if p == nil {
		return
	}
	owed := max(p.owed.Load(), int32(min(share, 1)*allOwed)) // only the committer raises it
	if p.owed.Store(owed); owed >= p.due.Load() {
		wait.Signal(p.wake)
	}
}

// await waits until the work after a share of it is due. It returns the share up to which the work may then go on.
func (p *pace) await(share float64) (until float64) {
	if p == nil || p.over <= 0 {
		return 1
	}
	p.sleep(share)
	return max(float64(p.owed.Load())/allOwed, float64(time.Since(p.began)+leastPause)/float64(p.over))
}

func (p *pace) sleep(share float64) {
	due := int32(min(share, 1) * allOwed)
	p.due.Store(due)
	timer := time.NewTimer(time.Duration(share*float64(p.over)) - time.Since(p.began))
	defer timer.Stop()
	for p.owed.Load() < due {
		select {
		case <-timer.C:
			return
		case <-p.wake:
		}
	}
}
