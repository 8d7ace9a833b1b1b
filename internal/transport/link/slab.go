package link

import (
	"sync"
	"sync/atomic"
)

// slab is the memory for one read or write of a socket.
type slab struct {
	mem  []byte
	pool *slabPool
}

// slabPool lends slabs that have room for some bytes of frames, and beyond that for the overhead of their encryption.
type slabPool struct {
	room  int
	spare sync.Pool
	lent  atomic.Int32
}

const (
	// headroom is for the headers that go with a burst.
	headroom = 3 << 10
	// mostWide bounds the wide slabs in use. No budget counts them, and a peer that reads slowly keeps one for long.
	mostWide = 8
)

var (
	slabs     = &slabPool{room: burst + headroom}
	wideSlabs = &slabPool{room: MaxBody}
)

func (p *slabPool) get() *slab {
	p.lent.Add(1)
	if s, ok := p.spare.Get().(*slab); ok {
		return s
	}
	const overhead = 1 << 10
	return &slab{make([]byte, p.room+overhead), p}
}

func (s *slab) put() {
	s.pool.lent.Add(-1)
	s.pool.spare.Put(s)
}
