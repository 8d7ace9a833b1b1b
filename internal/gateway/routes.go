package gateway

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
)

const (
	// giveBackAfter is how long a forwarded piece stays with a gateway that
	// reaches neither of its copies. Its sender has other gateways to try.
	giveBackAfter = 80 * time.Millisecond
	// twoHopsAfter is how long a primary may be out of this gateway's reach before
	// other gateways are tried. A dead one has mostly been replaced by then.
	twoHopsAfter = 400 * time.Millisecond
	// unconfirmedFence is how long a server's word that this gateway is fenced holds without the log's.
	unconfirmedFence = 500 * time.Millisecond
)

// route is a gateway's record of a unit.
type route struct {
	epoch              cluster.Epoch
	primary, secondary cluster.NodeID // secondary is zero unless it is current
}

// routes is a Gateway's router. The dispatcher's lock guards it.
type routes struct {
	link        *link.Node
	view        *member.View
	units       map[cluster.UnitID]*route
	peers       []*link.Peer // by NodeID
	fenced      bool
	fencedUntil time.Time
	handovers   handovers
	hints       map[cluster.NodeID]*sentHint
	// behind has when each server last finished a piece that had been under way for StallAfter.
	behind map[cluster.NodeID]time.Time
}

// learn takes a committed record.
func (r *routes) learn(u *cluster.Unit) {
	known := r.units[u.ID]
	if known == nil {
		known = &route{}
		r.units[u.ID] = known
	}
	if u.Epoch <= known.epoch {
		return
	}
	known.epoch, known.primary, known.secondary = u.Epoch, u.Primary, 0
	if u.Current(u.Secondary) {
		known.secondary = u.Secondary
	}
}

// peer returns nil for a server that the managers have not yet told of.
func (r *routes) peer(id cluster.NodeID) *link.Peer {
	if int(id) < len(r.peers) && r.peers[id] != nil {
		return r.peers[id]
	}
	node := r.view.Node(id)
	if node == nil {
		return nil
	}
	if short := int(id) + 1 - len(r.peers); short > 0 {
		r.peers = append(r.peers, make([]*link.Peer, short)...)
	}
	r.peers[id] = r.link.Peer(node.Name, link.Main)
	return r.peers[id]
}

func (r *routes) handingOver() bool {
	if !r.fencedUntil.IsZero() && time.Until(r.fencedUntil) <= 0 {
		r.fencedUntil = time.Time{}
	}
	return r.fenced || !r.fencedUntil.IsZero()
}

func (r *routes) route(p *piece) (hop, wire.Code) {
	unit := r.units[p.io.Unit]
	switch {
	case unit == nil:
		return hop{}, wire.NotFound
	case p.forwarded && r.handingOver() && (!p.insisted || p.unrouted() && time.Since(p.began) >= twoHopsAfter):
		return hop{}, wire.Fenced
	case r.handingOver():
		return r.handovers.of(p).route(p)
	case p.forwarded && p.to.peer != nil && p.to.peer.Silent() >= giveBackAfter &&
		(unit.secondary == 0 || r.silent(unit.secondary) >= giveBackAfter-hintAfter):
		return hop{}, wire.NoRoute
	case p.forwarded && p.busyIn == unit.epoch && r.silent(unit.secondary) >= giveBackAfter:
		return hop{}, wire.NoRoute // the secondary may have taken over, where another gateway reaches it
	case r.outOfReach(unit.primary) && !r.view.Node(unit.primary).Down:
		r.peer(unit.primary).Probe() // or the silence would be forgotten
		if p.forwarded && time.Since(p.began) < 3*reviewEvery {
			break // it waits just long enough for the secondary to get a hint
		} else if p.forwarded {
			return hop{}, wire.NoRoute
		}
		if to, code := r.handovers.of(p).route(p); to.peer != nil {
			return to, code
		}
	}
	if p.io.Epoch != unit.epoch {
		if p.stampedAt = p.began; p.attempt > 0 {
			p.stampedAt = time.Now()
		}
		p.io.Epoch = unit.epoch
	}
	if primary := r.view.Node(unit.primary); primary != nil {
		p.io.Joined = primary.Joined
	}
	return hop{peer: r.peer(unit.primary), kind: wire.KindIO, joined: p.io.Joined, confirmer: r.confirmer(p, unit)}, wire.OK
}

// outOfReach reports whether to try a primary through other gateways. A gateway
// that has lost many links at once cannot afford a detour for each, so it waits less.
func (r *routes) outOfReach(primary cluster.NodeID) bool {
	silent := r.silent(primary)
	return silent >= twoHopsAfter && silent >= r.link.Stretch(twoHopsAfter) && !r.peer(primary).Trickling() || r.link.InWideFault() && silent >= r.link.Stretch(leaveAfter)
}

func (r *routes) silent(id cluster.NodeID) time.Duration {
	if peer := r.peer(id); peer != nil {
		return peer.Silent()
	}
	return 0
}

func (r *routes) answered(p *piece, code wire.Code, header []byte) bool {
	unit := r.units[p.io.Unit]
	switch {
	case p.to.kind == wire.KindForward:
		return r.handovers.of(p).answered(p, code, header)
	case code == wire.OK && unit != nil && !p.turn.since.IsZero() && time.Since(p.turn.since) >= r.view.Settings.StallAfter:
		r.behind[unit.primary] = time.Now()
	case code == wire.Busy:
		p.busyIn, p.busyAt = p.io.Epoch, time.Now()
		if p.forwarded && unit != nil && r.peer(unit.secondary) != nil {
			r.peer(unit.secondary).Probe() // so that route can tell whether it is in reach
		}
	case code == wire.Fenced:
		r.fencedUntil = time.Now().Add(unconfirmedFence)
		return true
	case code == wire.Stale && unit != nil:
		if newer, ok := r.view.Newer(header, p.io.Unit, unit.epoch); ok {
			r.learn(&newer)
		}
		return true
	}
	return false
}

// working gives a slow piece more time while its primary seems to be at work on it.
//
// The primary's watchdog refuses all of a unit's requests soon after either copy's disk has stopped. So a piece
// that is held for longer than that is in a queue that moves. A disk that is far behind can look stopped again
// and again, so it also counts if the primary has lately answered an old request. But that holds only for a piece
// that has spent a third of its time there: one that has mostly been refused, or had no route, has another
// trouble.
func (r *routes) working(p *piece, held time.Duration, now time.Time) time.Time {
	unit := r.units[p.io.Unit]
	switch {
	case unit == nil:
		return time.Time{}
	case p.to.kind == wire.KindIO && held >= cluster.StallsAtMost*r.view.Settings.StallAfter+time.Second:
		return now.Add(p.timeout())
	case p.to.peer != nil && p.to.kind == wire.KindIO && p.to.peer.Congested() && p.to.peer.Silent() < r.view.Settings.StallAfter:
		return now.Add(p.timeout() / 3) // its turn on the link may be a long way off
	case p.to.kind == wire.KindIO && held >= p.timeout()*3/4: // a short deadline waits for the watchdog's word
		return now.Add(p.timeout() / 10)
	case now.Before(p.deadline) || p.turn.taken < now.Sub(p.turn.since)/3:
		return time.Time{}
	}
	return r.behind[unit.primary].Add(p.timeout() / 3)
}
