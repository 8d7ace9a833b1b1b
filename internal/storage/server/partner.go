package server

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/resync"
	"causeway/internal/transport/link"
)

// fullLasts is how long a partner's word that its disk is full holds.
const fullLasts = 200 * time.Millisecond

// partner is another server, as a replica.Peer for all the units that have a copy there.
type partner struct {
	main, bulk *link.Peer
	window     *resync.Window // of copies, on bulk
	// acks counts the changes that it has made durable: evidence that its disk works.
	acks atomic.Uint64
	// work is its last wire.FlagsWork, which shows the same while it is busy with others' changes.
	work   atomic.Uint32
	pauses replica.Pauses // between acks; only the watchdog uses it
	// fullAt is when it last said that its disk is full, or nil if it has since said otherwise.
	fullAt atomic.Pointer[time.Time]
	spent  atomic.Bool // what it said with that

	mu      sync.Mutex
	asking  bool
	waiting []confirmation
}

// partner returns nil for a server that the managers have not yet told of.
func (s *Server) partner(id cluster.NodeID) *partner {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.partners[id]
	if node := s.member.View().Node(id); p == nil && node != nil {
		p = &partner{main: s.link.Peer(node.Name, link.Main), bulk: s.link.Peer(node.Name, link.Bulk), window: resync.NewWindow()}
		s.partners[id] = p
	}
	return p
}

func (p *partner) Silent() time.Duration      { return p.main.Silent() }
func (p *partner) BulkSilent() time.Duration  { return p.bulk.Silent() }
func (p *partner) Trickling() bool            { return p.main.Trickling() }
func (p *partner) Progress() (uint64, uint32) { return p.acks.Load(), p.work.Load() }
func (p *partner) Pauses() *replica.Pauses    { return &p.pauses }

func (p *partner) Space() replica.Space {
	if since := p.fullAt.Load(); since != nil {
		return replica.Space{Full: true, Spent: p.spent.Load(), Recent: time.Since(*since) < fullLasts}
	}
	return replica.Space{}
}

// heard takes the flags at the start of a reply.
func (p *partner) heard(reply []byte) {
	if len(reply) > 0 && reply[0]&wire.FlagFull != 0 {
		p.spent.Store(reply[0]&wire.FlagSpent != 0)
		p.fullAt.Store(new(time.Now()))
	} else if p.fullAt.Load() != nil {
		p.fullAt.Store(nil)
	}
}

// flags is what this server says of its disk, for a partner to have heard.
func (s *Server) flags() byte {
	switch usage := s.store.Usage(); {
	case usage.Spent:
		return wire.FlagFull | wire.FlagSpent
	case usage.Full:
		return wire.FlagFull
	}
	return 0
}
