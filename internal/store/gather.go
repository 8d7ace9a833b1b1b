package store

import (
	"os"
	"time"

	"causeway/internal/wait"
)

var maxGather, _ = time.ParseDuration(os.Getenv("X_G"))
var xmode = os.Getenv("X_M")

func (c *committer) gather(since time.Time, want int) {
	left := maxGather - time.Since(since)
	if want < 3 || left <= 0 {
		return
	}
	if xmode == "all" {
		want = 200
	}
	q := &c.queue
	q.mu.Lock()
	if len(q.tasks) >= want {
		q.mu.Unlock()
		return
	}
	q.wanted = want
	q.mu.Unlock()
	select {
	case <-c.work:
	default:
	}
	if c.timer == nil {
		c.timer = time.NewTimer(left)
	}
	c.timer.Reset(left)
	select {
	case <-c.timer.C:
	case <-c.work:
		c.timer.Stop()
	}
	q.mu.Lock()
	q.wanted = 0
	q.mu.Unlock()
	_ = wait.Signal
}
