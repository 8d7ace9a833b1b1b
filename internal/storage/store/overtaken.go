package store

import (
	"slices"
	"time"

	"causeway/internal/cluster"
)

// A staged write can stick in a disk that does all its other work. How long it has taken says little, since
// an overloaded disk has a long queue. But a queue does not let what came much later go first. So a
// staged write is overtaken by the time between its start and that of the last batch that is durable.

// passing follows how far staged writes are overtaken. It is under queue.mu.
type passing struct {
	// taken is when the last batch that writes was taken, and durable is the same for the last that has ended.
	taken, durable time.Time
	// held has the units that wait for a write that is overtaken.
	held []overtaken
	// longest is the most by which one was overtaken as it ended.
	longest time.Duration
}

type overtaken struct {
	unit cluster.UnitID
	by   time.Duration
}

func (p *passing) by(t *task) time.Duration {
	if t.began.IsZero() || !p.durable.After(t.began) {
		return 0
	}
	return p.durable.Sub(t.began)
}

// took notes a batch, and the first task of each unit that it leaves behind.
func (p *passing) took(batch, held []*task) {
	p.held = p.held[:0]
	if len(held) == 0 {
		return
	}
	if slices.ContainsFunc(batch, func(t *task) bool { return t.Kind != Barrier }) {
		p.taken = time.Now()
	}
	var most time.Duration
	for _, t := range held {
		by := p.by(t)
		if most = max(most, by); t.Kind == Barrier { // it waits for all of those before it
			by = most
		}
		if by > 0 {
			p.held = append(p.held, overtaken{t.Unit, by})
		}
	}
}

func (p *passing) committed()    { p.durable = p.taken }
func (p *passing) ended(t *task) { p.longest = max(p.longest, p.by(t)) }

// Overtaken returns how far the staged write that a unit waits for has been overtaken, or zero.
func (s *Store) Overtaken(id cluster.UnitID) time.Duration {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, o := range q.passing.held {
		if o.unit == id {
			return o.by
		}
	}
	return 0
}

// TakeOvertaken returns the most by which a staged write that has ended since its last call was overtaken.
func (s *Store) TakeOvertaken() (longest time.Duration) {
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	longest, q.passing.longest = q.passing.longest, 0
	return longest
}
