package gateway

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A gateway is the first to find a server silent, since it has requests for all that server's units. Each partner would find out
// only with the next write that the two share, and that write would wait for a whole drop. So the gateway tells them all at once.
// Each then pings the server for itself. Most such doubts are wrong, and cost only those pings.

const (
	// fleetDoubts is the fleet's budget of them in a second.
	fleetDoubts = 4000
	// A pair counts for pairsLast after a write, which is noted once in notePairsEvery for each unit.
	pairsLast, notePairsEvery = 2 * timing.Retry, timing.Retry / 2
)

// doubts knows whom to tell. The dispatcher's lock guards it.
type doubts struct {
	servers map[cluster.NodeID]*doubted
	share   member.Share
}

type doubted struct {
	// partners has when a unit that they share was last written.
	partners map[cluster.NodeID]time.Time
	toldAt   time.Time
}

// noteWrite takes a unit that has answered one.
func (ds *doubts) noteWrite(unit *route, now time.Time) {
	if unit == nil || now.Sub(unit.pairsNotedAt) < notePairsEvery {
		return
	}
	if unit.pairsNotedAt = now; ds.servers == nil {
		ds.servers = map[cluster.NodeID]*doubted{}
	}
	for _, id := range unit.currentCopies() {
		if ds.servers[id] == nil {
			ds.servers[id] = &doubted{partners: map[cluster.NodeID]time.Time{}}
		}
		for _, partner := range unit.copies {
			if partner != id {
				ds.servers[id].partners[partner] = now
			}
		}
	}
}

// doubt has a server's partners ping it.
func (r *routes) doubt(id cluster.NodeID, now time.Time) {
	d := r.doubts.servers[id]
	if d == nil || now.Sub(d.toldAt) < timing.Stall || r.view.Level < cluster.LateCopyLevel {
		return
	}
	d.toldAt = now
	for partner, writtenAt := range d.partners {
		switch peer := r.peer(partner); {
		case now.Sub(writtenAt) > pairsLast:
			delete(d.partners, partner)
		case peer != nil && !overdue(peer) && r.view.Spend(&r.doubts.share, fleetDoubts):
			go r.sendHint(partner, peer, &wire.FailoverHint{Doubted: id})
		}
	}
}

// doubtSilent does not wait for the link's own ping, so the partners' pings run beside that. Each piece is a cause only once.
func (r *routes) doubtSilent(slow []*piece, now time.Time) {
	patience := timing.LateTimes * r.lateWrites.usual.Value()
	for _, p := range slow {
		unit := r.units[p.io.Unit]
		if p.raisedDoubt || unit == nil || p.to.kind != wire.KindIO || p.to.peer == nil || p.age(now) < patience && !hasEnded(p.to.peer) {
			continue
		}
		p.raisedDoubt = true
		holder := holderOf(p, unit)
		peer := r.peer(holder)
		silent := peer != nil && peer.Answered() >= timing.Tick && !peer.BehindQueue()
		if silent && !r.isFloodsRead(p) {
			r.doubt(holder, now)
		}
	}
}

// hasEnded reports whether a server's process has most likely ended, which is no cause for patience.
func hasEnded(server *link.Peer) bool { return overdue(server) && server.Evidence().Refused }

// isFloodsRead reports whether a piece is a heavy client's read, which is late for the queue that it makes. The partners'
// pings would meet that queue too, and their searches and probers lengthen it. See journal/bugs/overload/doubts-fed-a-flood.md.
func (r *routes) isFloodsRead(p *piece) bool {
	return !p.io.Op.Writes() && r.hedger.d.admission.isHeavy(p)
}
