package link

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// Handshakes and searches prove that a path carries packets of smallProbe. Segmentation offload, or a very large MTU, makes larger ones.
// Where only those are dropped, every connection works until it is used, and every detour echoes. Larger probes
// would cost too much. So a link on which that keeps happening sends no packets larger than have been proved.

const (
	// smallPacket, with its headers, fits in a jumbo frame.
	smallPacket = 8 << 10
	// lossesWithin outlasts the time for which a stuck connection is left to TCP.
	lossesWithin = 2 * timing.MaxKeep
	// smallPacketsFor bounds what a wrong guess costs, which is a system call for each packet.
	smallPacketsFor = 12 * timing.Memory
	// inVainFor is how long a link that loses small packets too goes without the limit. There more packets only mean more losses.
	inVainFor = 2 * timing.Memory
)

// packetLimit is the record of this end's large packets to one node.
type packetLimit struct {
	mu sync.Mutex
	// lostAt is when a connection last ended with some lost.
	lostAt time.Time
	// until is how long new connections send small ones.
	until time.Time
	// inVainAt is when those were last lost too.
	inVainAt time.Time
}

// noteLost takes such an end. A cut causes one too, so the limit begins only if that connection was made after the last one.
func (l *packetLimit) noteLost(opened time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	again := opened.After(l.lostAt) && min(now.Sub(l.lostAt), now.Sub(l.until)) < lossesWithin
	if again && now.Sub(l.inVainAt) >= inVainFor {
		l.until = now.Add(smallPacketsFor)
	}
	if again || now.Sub(l.lostAt) >= lossesWithin {
		l.lostAt = now
	}
}

func (l *packetLimit) holds() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().Before(l.until)
}

func (l *packetLimit) giveUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until, l.inVainAt = time.Time{}, time.Now()
}

// packets is one socket's part in that. Its zero value sets no limit.
type packets struct {
	limit  atomic.Pointer[packetLimit]
	opened time.Time
	small  atomic.Bool
}

// limitPackets is for a socket whose other end has just become known.
func (n *hub) limitPackets(s *socket, remote Proof) {
	if s.raw == nil || !isNode(remote.Role) || !isNode(n.self.Role) {
		return
	}
	found, _ := n.packetLimits.LoadOrStore(remote.Name, new(packetLimit))
	limit := found.(*packetLimit)
	s.packets.opened = time.Now()
	s.packets.limit.Store(limit)
	s.packets.small.Store(limit.holds())
}

// sendsSmall reports whether the limit still applies to the socket, and gives it up if it does not help.
func (s *socket) sendsSmall() bool {
	if !s.packets.small.Load() {
		return false
	}
	limit := s.packets.limit.Load()
	if health.OftenLost(s.Segments()) {
		limit.giveUp()
	}
	holds := limit.holds()
	s.packets.small.Store(holds)
	return holds
}

// abort closes the socket, and notes whether it leaves large packets undelivered.
func (s *socket) abort() {
	if limit := s.packets.limit.Load(); limit != nil && !s.sendsSmall() {
		if written, acknowledged := s.delivered(); written > acknowledged+smallProbe+leastProbe {
			limit.noteLost(s.packets.opened)
		}
	}
	abort(s.Conn)
}
