// Package lend has buffers whose pages a socket sends with no copy. See journal/design/lending-pages.md.
//
// The kernel reads such a page whenever it sends those bytes or sends them again, and a reader on the same machine
// gets them from it. Nothing says when it has done. So a buffer may hold only what anybody may see, and its reader
// must notice any change. For that reason too, they are no part of Go's heap.
package lend

import "sync"

// Size is that of each buffer: 256 KiB, and the framing that goes with it.
const Size = 260 << 10

// Pool has a bounded number of buffers, which take memory only once they are used. The zero Pool has none.
type Pool struct {
	// Most is the number of buffers. It is set before the first Take.
	Most int

	mu     sync.Mutex
	memory []byte // nil until the first Take
	made   int
	free   [][]byte // the last is the likeliest to be in a cache
	pipes  []pipe   // empty ones, as many as there have been Sends at once
}

// Take returns a buffer with what it last held, or nil if all are lent or the system has none to give.
func (p *Pool) Take() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) > 0 {
		return pop(&p.free)
	}
	if p.made < p.Most && p.memory == nil {
		p.memory = reserve(p.Most * Size)
	}
	if p.made == p.Most || p.memory == nil {
		return nil
	}
	p.made++
	return p.memory[(p.made-1)*Size:][:Size:Size]
}

// Put takes a buffer back.
func (p *Pool) Put(buffer []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.memory != nil { // or the pool is closed
		p.free = append(p.free, buffer)
	}
}

// Close follows the last use of the pool and its buffers. Sockets keep the pages that they still have.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, idle := range p.pipes {
		idle.close()
	}
	release(p.memory)
	p.made, p.memory, p.free, p.pipes = p.Most, nil, nil, nil
}

func pop[T any](list *[]T) (last T) {
	last, *list = (*list)[len(*list)-1], (*list)[:len(*list)-1]
	return last
}
