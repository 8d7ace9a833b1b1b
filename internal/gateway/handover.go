package gateway

import (
	"slices"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

const (
	// leaveAfter is how long a gateway may be silent before its pieces go to another.
	leaveAfter = 60 * time.Millisecond
	// stayAtLeast keeps a burst of refusals from skipping over good gateways.
	stayAtLeast = 20 * time.Millisecond
	// leftBehindAfter is how long a piece stays with a former gateway while others of its flow are answered.
	leftBehindAfter = time.Second
)

// handover routes pieces through other gateways. It is the whole router of an
// Attachment, and the router of a Gateway that is fenced.
type handover struct {
	link     *link.Node
	gateways []string // in the order to try
	name     string   // of current
	current  *link.Peer
	since    time.Time
	// tried counts the gateways left since the last success. lastResort is set
	// if that was all of them when current was chosen.
	tried      int
	lastResort bool
}

// offer replaces the gateways to choose from, and keeps the current one if it can.
func (h *handover) offer(gateways []string) {
	h.gateways = gateways
	if !slices.Contains(gateways, h.name) {
		h.name, h.current = "", nil
	}
}

func (h *handover) next() {
	if len(h.gateways) == 0 || h.current != nil && time.Since(h.since) < stayAtLeast {
		return
	}
	if h.current != nil {
		h.current.Probe() // a long detour to it takes longer to find than its turn lasted
		h.tried++
	}
	h.lastResort = h.tried >= len(h.gateways)
	h.name = h.gateways[(slices.Index(h.gateways, h.name)+1)%len(h.gateways)]
	h.current, h.since = h.link.Peer(h.name, link.Main), time.Now()
}

// pick returns the gateway for new work, or nil if there is none.
func (h *handover) pick() *link.Peer {
	if h.current == nil || h.current.Silent() >= leaveAfter {
		h.next()
	}
	return h.current
}

// route leaves a piece with its gateway for as long as that answers. There is one exception. A gateway that is
// cut off together with a deposed primary also answers, and would keep the piece until its deadline. So a piece
// moves once the current gateway has been answering others of its flow for leftBehindAfter.
func (h *handover) route(p *piece) (hop, wire.Code) {
	leftBehind := p.to.peer != h.current && p.overtakenFor() >= leftBehindAfter
	if p.to.kind == wire.KindForward && !p.unrouted() && !leftBehind {
		return p.to, wire.OK
	}
	if p.to.peer != nil && p.to.peer == h.current {
		h.next()
	}
	return hop{peer: h.pick(), kind: wire.KindForward}, wire.OK
}

func (h *handover) answered(p *piece, code wire.Code, _ []byte) bool {
	if retriable(code) && p.to.peer == h.current {
		h.next()
	} else if p.to.peer == h.current {
		h.tried = 0
	}
	return p.to.peer != h.current
}

// unrouted reports whether no gateway or server that answers has the piece.
func (p *piece) unrouted() bool { return p.to.peer == nil || p.to.peer.Silent() >= leaveAfter }

func (h *handover) working(*piece, time.Duration, time.Time) time.Time { return time.Time{} }

func (h *handover) waiting([]*piece, time.Time) {}

// handovers shares a gateway's volumes out among several others. One alone would
// have to carry twice its load. Many more would each cost a handshake and a batch.
type handovers [8]handover

func (hs *handovers) offer(links *link.Node, gateways []string) {
	for i := range hs {
		first := i % max(len(gateways), 1)
		hs[i].link = links
		hs[i].offer(slices.Concat(gateways[first:], gateways[:first]))
	}
}

func (hs *handovers) of(p *piece) *handover { return &hs[int(p.io.Unit.Volume())%len(hs)] }
