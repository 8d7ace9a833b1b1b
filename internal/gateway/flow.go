package gateway

import (
	"maps"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A flow has at most this much under way. The rest waits in the gateway, where
// it is in nobody's way: links are in order of arrival, and a primary compares
// each request with all of the unit's others.
const flowPieces, flowBytes = 256, 8 << 20

// The busy flows also share this many pieces equally, though each may have one. More would be served no sooner, and every
// review looks at them all. A flow's share does not depend on what the others hold, so those with no route starve nobody.
const sharedPieces = 8 << 10

// flow is one unit's reads, or its writes. The dispatcher's lock guards it.
type flow struct {
	writes bool
	pieces int
	bytes  int64
	queue  []*piece // in order of arrival; empty unless pieces > 0
	// uncounted pieces are not among those. Forwarded ones never queue, so they could keep the flow full for ever. The others await a copy,
	// or are parked.
	uncounted int
	// workedAt is the last time at which the unit was known to be slow and yet at work.
	workedAt time.Time
	// answers counts them all, and movedAt is the time of the last that a review had seen wait.
	answers uint64
	movedAt time.Time
	// still is what the last refusal told of, or zero.
	still stall
	// movingSince is the start of the latest run of those.
	movingSince time.Time
	// failedAt is when a piece that was not forwarded last timed out.
	failedAt time.Time
	// refused is set from a piece's refusal until the next answer to any.
	refused bool
	// awayAt is the last review at which its unit did not serve. See noteAway.
	awayAt time.Time
	// copyAway is set from a refusal that awaits a copy until such a piece is answered. trying is the one that is being tried again.
	copyAway bool
	trying   *piece
}

// flows holds those that have been used lately.
type flows struct {
	units   map[cluster.UnitID]*[2]flow
	busy    int // those with pieces > 0
	sweptAt time.Time
}

func (p *piece) size() int64 {
	if p.io.Op == wire.Read {
		return p.io.Length
	}
	return int64(len(p.body.B))
}

func (p *piece) timeout() time.Duration { return p.deadline.Sub(p.began) }

func (fs *flows) full(f *flow) bool {
	return f.pieces >= flowPieces || f.bytes >= flowBytes || f.pieces*fs.busy >= sharedPieces
}

func (f *flow) halfFull() bool { return f.pieces >= flowPieces/2 || f.bytes >= flowBytes/2 }

func (fs *flows) count(p *piece, n int) {
	f := p.flow
	if p.forwarded() || p.awaitsCopy || p.stage == parked {
		f.uncounted += n
		return
	}
	fs.busy += min(f.pieces+n, 1) - min(f.pieces, 1)
	f.pieces += n
	f.bytes += int64(n) * p.size()
}

func (fs *flows) of(p *piece) *flow {
	pair := fs.units[p.io.Unit]
	if pair == nil {
		pair = &[2]flow{1: {writes: true}}
		fs.units[p.io.Unit] = pair
	}
	if p.io.Op.Writes() {
		return &pair[1]
	}
	return &pair[0]
}

// enter reports whether the piece may go now. If not, it has been queued.
// A forwarded piece has had its turn in its sender's flow.
func (fs *flows) enter(p *piece) bool {
	f := p.flow
	if len(f.queue) == 0 && !fs.full(f) || p.forwarded() || p.stage == parked {
		fs.count(p, 1)
		return true
	}
	f.queue = append(f.queue, p)
	return false
}

func (f *flow) pop() *piece {
	p := f.queue[0]
	f.queue[0], f.queue = nil, f.queue[1:]
	return p
}

// fail notes that a piece has timed out, and takes the overdue pieces out of the queue, or all of them.
func (ds *deadlines) fail(p *piece, now time.Time, all bool) (ended []*piece) {
	f := p.flow
	if !p.forwarded() {
		f.failedAt = now
	}
	for len(f.queue) > 0 && (all || !ds.works(f, now, f.queue[0].timeout()) && now.After(f.queue[0].deadline)) {
		ended = append(ended, f.pop())
	}
	return ended
}

// leave takes a finished piece out of its flow, and starts those that were queued behind
// it. One that cannot be routed is left for the next review to end.
func (d *dispatcher) leave(p *piece) {
	f := p.flow
	for d.flows.count(p, -1); len(f.queue) > 0 && !d.flows.full(f); {
		next := f.pop()
		d.flows.count(next, 1)
		d.pieces.push(next)
		if to, code := d.router.route(next); code == wire.OK {
			d.send(next, to)
		}
	}
}

// awaitCopy gives up a piece's room in its flow, so that those for sound blocks do not wait for the absent copy too.
// It goes to the end of the list, so that all such pieces take turns.
func (d *dispatcher) awaitCopy(p *piece) {
	d.leave(p)
	d.admission.releaseWithRest(p)
	p.awaitsCopy, p.flow.copyAway = true, true
	d.flows.count(p, 1)
	d.pieces.remove(p)
	d.pieces.push(p)
}

// endTurn takes the refusal of a try for an answer to all that ask the same, so that the next turn goes to other bytes.
func (d *dispatcher) endTurn(tried *piece) {
	var alike []*piece
	for p := range d.pieces.all() {
		if p.flow == tried.flow && p.restsForCopy() && p.io.Offset == tried.io.Offset && p.io.Length == tried.io.Length {
			d.pieces.remove(p)
			alike = append(alike, p)
		}
	}
	for _, p := range alike {
		d.pieces.push(p)
	}
}

// awaitsItsTry reports whether a piece must let another's try end first. A try through a gateway lasts that gateway's whole turn,
// so many pieces would fail untried, though a write had repaired their blocks. So all go for the last turn, and take their turns there.
func (ds *deadlines) awaitsItsTry(p *piece, now time.Time) bool {
	trying := p.flow.trying
	if !p.restsForCopy() || trying == nil {
		return false
	}
	return trying.to.kind != wire.KindForward || p.deadline.Sub(now) > turnOf(ds.stallAfter)
}

// restsForCopy reports whether a piece is between tries, and the last word is that its copy is still away. Each try
// may cost the disk a bad sector's time, so a flow makes one at a time. And such a piece is in no queue, so its deadline holds.
func (p *piece) restsForCopy() bool { return p.awaitsCopy && p.to.peer == nil && p.flow.copyAway }

// sweep now and then forgets the flows that are idle.
func (fs *flows) sweep(now time.Time) {
	if now.Sub(fs.sweptAt) < forgetAfter {
		return
	}
	fs.sweptAt = now
	idle := func(f *flow) bool { return f.pieces+f.uncounted == 0 && now.Sub(f.workedAt) >= forgetAfter }
	maps.DeleteFunc(fs.units, func(_ cluster.UnitID, pair *[2]flow) bool { return idle(&pair[0]) && idle(&pair[1]) })
}
