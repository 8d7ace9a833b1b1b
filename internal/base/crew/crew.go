// Package crew runs short tasks on goroutines that stay. A new goroutine's stack is copied several times as it
// grows, which costs as much as a small request. See journal/design/small-requests.md.
package crew

import "sync"

// mostIdle bounds the goroutines that wait for a task.
const mostIdle = 32

// Crew is like a sync.WaitGroup's Go and Wait. Its zero value is ready.
type Crew struct {
	workers sync.WaitGroup

	mu      sync.Mutex
	idle    []chan func() // the last is the likeliest to be in a cache
	stopped bool
}

// Go starts a task at once: none waits for another.
func (c *Crew) Go(task func()) {
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		c.workers.Go(func() { c.work(task) })
		return
	}
	worker := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	worker <- task
}

func (c *Crew) work(task func()) {
	next := make(chan func(), 1)
	for task != nil {
		task()
		c.rest(next)
		task = <-next
	}
}

// rest lists a worker as idle, or ends it.
func (c *Crew) rest(worker chan func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped || len(c.idle) == mostIdle {
		close(worker)
	} else {
		c.idle = append(c.idle, worker)
	}
}

// Wait waits until every task and goroutine has ended. From then on none stays.
func (c *Crew) Wait() {
	c.mu.Lock()
	for _, worker := range c.idle {
		close(worker)
	}
	c.idle, c.stopped = nil, true
	c.mu.Unlock()
	c.workers.Wait()
}
