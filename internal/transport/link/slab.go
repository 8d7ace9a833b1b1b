package link

import "sync"

// slab is the memory for one read or write of a socket.
type slab struct {
	mem  []byte
	pool *slabPool
}

// slabPool lends slabs that have room for some bytes of frames, and beyond that for the overhead of their encryption.
type slabPool struct {
	room  int
	spare sync.Pool
}

// headroom is for the headers that go with a burst.
const headroom = 3 << 10

var (
	slabs     = &slabPool{room: burst + headroom}
	wideSlabs = &slabPool{room: MaxBody}
)

func (p *slabPool) get() *slab {
	if s, ok := p.spare.Get().(*slab); ok {
		return s
	}
	const overhead = 1 << 10
	return &slab{make([]byte, p.room+overhead), p}
}

func (s *slab) put() { s.pool.spare.Put(s) }
