// Package fifo has a queue that reuses its memory.
package fifo

// Queue is first in, first out. The zero Queue is empty.
type Queue[T any] struct {
	items []T
	first int
}

// All returns the items, oldest first.
func (q *Queue[T]) All() []T { return q.items[q.first:] }

// Len returns how many items there are.
func (q *Queue[T]) Len() int { return len(q.items) - q.first }

// Peek returns the oldest item.
func (q *Queue[T]) Peek() T { return q.items[q.first] }

// Push adds an item.
func (q *Queue[T]) Push(v T) { q.items = append(q.items, v) }

// Pop removes the oldest item and returns it.
func (q *Queue[T]) Pop() T {
	var zero T
	v := q.items[q.first]
	q.items[q.first] = zero
	q.first++
	if q.first*2 >= len(q.items) {
		n := copy(q.items, q.items[q.first:])
		clear(q.items[n:])
		q.items, q.first = q.items[:n], 0
	}
	return v
}
