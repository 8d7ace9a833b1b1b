package link

import (
	"cmp"
	"sync/atomic"
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// Padding finds a path that loses only large packets, and a test's body shows what a port carries. But lateness is what
// calls for both, and on a narrow port they are what makes everything late. So a node pays for all such bytes from one budget.
//
// Bytes that are answered briskly have shown that there was room for them, and are given back. So the budget
// holds back only a node whose probes are late or lost. See journal/design/probe-budget.md.

// The sizes of padding.
const (
	// leastProbe outgrows an ordinary frame, which is as much as most wrong MTUs let through.
	leastProbe = 1500
	// smallProbe outgrows a jumbo frame.
	smallProbe = 9 << 10
	// largeProbe fills the largest packet that segmentation offload builds, and spans enough ordinary
	// packets for a lossy path to fail it.
	largeProbe = 64 << 10
)

const (
	// Visits to healthy links have visitRate bytes a second, which are never given back and which no trouble takes from them.
	visitRate, visitBurst = 52 << 10, 16 << 10
	// Most that are padded have a leastProbe, and one in every so many a smallProbe. A large fleet has fewer bytes for each link.
	oftenJumbo, seldomJumbo = 3, 12
	// All else has an eighth of the narrowest port that is supported, and a share of the bytes that the node moves.
	doubtRate, trafficShare = 128 << 10, 32
)

// urgency is the debt, in bytes, up to which the budget pays for a purpose. So each leaves a reserve for those after it.
type urgency float64

const (
	forWatching  urgency = 128 << 10 // pings, handshakes, and searches that have gone on for long
	forSearching urgency = 256 << 10 // a search's likely paths
	forTesting   urgency = 384 << 10 // the evidence on which a copy is dropped or kept
)

// probeBudget is a node's budget.
type probeBudget struct {
	visits, doubts budget
	credited       atomic.Uint64 // how much of the node's traffic has earned its share
}

// afford pays for some bytes, unless the debt is too high for their purpose.
func (n *hub) afford(bytes int, u urgency) bool {
	b, moved := &n.probes, n.counts.sent.Load()+n.counts.received.Load()
	before := b.credited.Swap(moved)
	if moved > before {
		b.doubts.earn(float64(moved-before) / trafficShare)
	}
	return b.doubts.take(n.now(), doubtRate, float64(bytes), float64(u)+float64(bytes))
}

// settle gives back what was paid, if a round trip with some of those bytes shows neither a queue nor a narrow port.
// Bytes that were very late cost several times more, since many nodes are most likely sending theirs into the same queue.
func (n *hub) settle(paid, carried int, trip time.Duration) {
	const wideRate, lateTimes, mostDebt = 8 << 20, 8, 4 * float64(forTesting)
	if trip <= health.BriskTrip+time.Duration(carried)*time.Second/wideRate {
		n.probes.doubts.earn(float64(paid))
	} else if trip >= timing.MaxPatience {
		n.probes.doubts.take(n.now(), doubtRate, float64((lateTimes-1)*paid), mostDebt)
	}
}

// MayTest pays for a body that is sent only to test a link. If it may be sent, answered takes its round trip, if it has one.
func (n *hub) MayTest(bytes int) (answered func(trip time.Duration), may bool) {
	return func(trip time.Duration) { n.settle(bytes, bytes, trip) }, n.afford(bytes, forTesting)
}

// affordPadding returns the padding wanted, or else the least that will do, which is sent even if it cannot be paid for.
// That is for pings and handshakes, of which a link has one at a time. It also returns what was paid.
func (n *hub) affordPadding(wanted, least uint32, u urgency) (size uint32, paid int) {
	if wanted > 1 && n.afford(int(wanted), u) {
		return wanted, int(wanted)
	}
	return min(wanted, least), 0
}

// paddedVisits is the record of the padding that visits have sent to one peer.
type paddedVisits struct {
	count atomic.Uint32 // from a random start
	at    atomic.Int64  // of the last, on the node's clock
	bytes atomic.Int64
}

// PaddingSent returns how many bytes of padding routine visits have sent to the peer.
func (p *trunk) PaddingSent() int64 { return p.padded.bytes.Load() }

// longestUnpadded orders a round's visits, so that the links take turns at what the budget allows.
func longestUnpadded(a, b *trunk) int { return cmp.Compare(a.padded.at.Load(), b.padded.at.Load()) }

// visitPadding returns the padding of a visit's ping or pong, as far as a burst allows. Each end pays for its own
// direction, since a gateway is visited by hundreds of servers. It does not need p.mu.
func (p *trunk) visitPadding(burst float64) uint32 {
	n, size := p.node, uint32(leastProbe)
	jumboEvery := uint32(min(max(n.size()/4, oftenJumbo), seldomJumbo))
	if p.padded.count.Load()%jumboEvery == 0 {
		size = smallProbe
	}
	if !n.probes.visits.take(n.now(), visitRate, float64(size), burst+float64(size)) {
		return 1
	}
	p.padded.count.Add(1)
	p.padded.bytes.Add(int64(size))
	p.padded.at.Store(int64(n.now()))
	return size
}

// pongPadding returns the padding with which to answer a ping. A node's own visits come before other nodes'.
func (c *conn) pongPadding(ping prefix) uint32 {
	if ping.tag == tagVisit && c.peer != nil {
		return c.peer.visitPadding(visitBurst / 4)
	}
	return ping.body
}
