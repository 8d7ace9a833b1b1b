package server

import (
	"cmp"
	"sync"
	"time"
)

// pausesLast is the least time for which a pause is remembered, unless lasts is set. The most is twice that.
const pausesLast = 5 * time.Second

// pauses remembers the longest of some recent waits that came to an end.
type pauses struct {
	lasts time.Duration

	mu            sync.Mutex
	since         time.Time
	longest, last time.Duration // since then, and in the period before
}

func (p *pauses) note(pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.age()
	p.longest = max(p.longest, pause)
}

func (p *pauses) worst() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.age()
	return max(p.longest, p.last)
}

func (p *pauses) age() {
	lasts := cmp.Or(p.lasts, pausesLast)
	switch age := time.Since(p.since); {
	case age >= 2*lasts:
		p.since, p.longest, p.last = time.Now(), 0, 0
	case age >= lasts:
		p.since, p.longest, p.last = p.since.Add(lasts), 0, p.longest
	}
}
