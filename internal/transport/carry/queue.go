package carry

import (
	"bytes"
	"sync/atomic"
)

const (
	// poolSize bounds the frames that wait for all of a node's links.
	poolSize = 128 << 20
	// maxFlow is more than a stream that keeps to its window can have waiting.
	maxFlow = Window + Window/2
)

// Pool is the memory that a node's queues share.
type Pool struct{ used atomic.Int64 }

// Queue holds the frames that wait for one link. Streams take turns by bytes, so one that
// carries video holds up another by one frame at most. All messages together count as one stream.
//
// A queue may hold no more than the pool has left. So links that are stuck never take all of it from those that work.
//
// It is not safe for concurrent use.
type Queue struct {
	Pool *Pool

	flows  map[flowKey]*flow
	turns  []*flow // those with frames, the next to send first
	held   int64
	closed bool
}

type flowKey struct {
	kind Kind
	id   uint64
}

type flow struct {
	flowKey
	frames     []Frame
	held, sent int64 // sent counts within its turn
}

// A long path takes memory too. An ordinary one fits in what cost allows for.
func (f Frame) cost() int64 { return int64(cost(len(f.Body.B))) + int64(len(f.Header)&^511) }

// Push keeps a frame, and reports whether there was room.
func (q *Queue) Push(f Frame) bool {
	var key flowKey
	if f.Kind.Streams() {
		key = flowKey{f.Kind, f.ID}
	}
	fl, size := q.flows[key], f.cost()
	if q.closed || q.held+size > poolSize-q.Pool.used.Load() || fl != nil && fl.held+size > maxFlow {
		return false
	}
	if q.flows == nil {
		q.flows = map[flowKey]*flow{}
	}
	if fl == nil {
		fl = &flow{flowKey: key}
		q.flows[key], q.turns = fl, append(q.turns, fl)
	}
	fl.frames = append(fl.frames, Frame{f.Kind, f.ID, bytes.Clone(f.Header), f.Body.Retain()})
	q.count(fl, size)
	return true
}

func (q *Queue) count(fl *flow, size int64) {
	fl.held, q.held = fl.held+size, q.held+size
	q.Pool.used.Add(size)
}

// Take lends frames to send until their bytes reach limit, and reports whether any are left.
func (q *Queue) Take(limit int, send func(Frame)) (more bool) {
	for limit > 0 && len(q.turns) > 0 {
		fl := q.turns[0]
		f := fl.frames[0]
		fl.frames[0], fl.frames = Frame{}, fl.frames[1:]
		send(f)
		limit, fl.sent = limit-len(f.Header)-len(f.Body.B), fl.sent+f.cost()
		q.count(fl, -f.cost())
		f.Body.Release()
		switch {
		case len(fl.frames) == 0:
			delete(q.flows, fl.flowKey)
			q.turns[0], q.turns = nil, q.turns[1:]
		case fl.sent >= MaxBody:
			fl.sent, q.turns = 0, append(q.turns[1:], fl)
		}
	}
	return len(q.turns) > 0
}

// Close drops the frames, and refuses any more.
func (q *Queue) Close() {
	q.closed = true
	q.Take(poolSize, func(Frame) {})
}
