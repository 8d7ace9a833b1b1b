package gateway

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/gateway/hedge"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Why a write may go through two gateways at once, and why the slow one's cannot land late.
//
// It has its writer's generation and number before it leaves this process. The primary applies a number once, and refuses
// every number below the floor that later writes carry. So the copy that a narrow port holds for seconds changes nothing
// when it arrives, like one that a link has sent again. A read's two answers are both from after the read began.

// rivalry races a Remote's gateway against its spare, as the policy says. The dispatcher's lock guards it.
// A Gateway's is nil, and does nothing.
type rivalry struct {
	d        *dispatcher
	gateways *handover
	policy   hedge.Rivalry
	left     func(gateway string)
	last     *link.Peer // the current gateway at the last review

	// slow and spare are the gateways of the race that is on, or nil. twins counts its calls in flight.
	slow  *link.Peer
	spare *candidate
	twins int
	// prompt is the last piece that was answered in good time.
	prompt promptPiece
}

// promptPiece shows that a gateway has no queue which could hold up an earlier piece of that size.
type promptPiece struct {
	through *link.Peer
	began   time.Time
	cost    int64
}

// overtook reports whether a late piece must be waiting for something other than its gateway.
// A race would then gain nothing, and a write's twin costs the owner's gateway its rounds: see contention.go.
func (q promptPiece) overtook(p *piece) bool {
	return q.through == p.to.peer && q.cost >= p.cost() && q.began.Sub(p.turn.Of.job.began) >= timing.Stall/2
}

// twin is a piece's second call, to the spare.
type twin struct {
	race *rivalry
	to   hop
	call link.CallID
	// These are its good reply, which waits for hedge.RaceMargin.
	at     time.Time
	held   time.Duration // by the server
	header []byte
	body   buf.Buf
}

// cost is the bytes that a piece counts for.
func (p *piece) cost() int64 { return max(p.size(), cluster.BlockSize) }

func (r *rivalry) served(p *piece) {
	if r == nil {
		return
	}
	r.policy.Served(p.cost())
	if j := p.turn.Of.job; j != nil && p.size() > 0 && time.Since(j.began) < timing.Tick {
		r.prompt = promptPiece{p.to.peer, j.began, p.cost()}
	}
}

// review ends a race whose pieces have all been answered or whose time is up, and begins the next. The dispatcher then places the pieces.
func (r *rivalry) review(now time.Time) {
	if r == nil || len(r.gateways.near) == 0 {
		return
	}
	r.policy.SetDistance(r.d.admission.distance())
	if r.slow != nil && (r.twins == 0 || r.policy.TimeIsUp(now)) {
		r.end(now)
	}
	if current := r.gateways.current().peer; current != r.last {
		r.last = current
		r.policy.Changed()
	}
	late := r.firstLate(now)
	room := r.policy.Look(late != nil, now)
	if room == 0 || r.slow != nil {
		return
	}
	if r.spare = r.rivalOf(late.to.peer); r.spare != nil {
		r.slow = late.to.peer
		r.begin(room, now)
	}
}

func (r *rivalry) end(now time.Time) {
	for p := range r.d.pieces.all() {
		p.twin.end(p)
	}
	current := r.gateways.current()
	stillRivals := current.peer == r.slow || current == r.spare
	if leave := r.policy.End(now); leave && stillRivals {
		current.failed = current.failed || current.peer == r.slow
		r.d.changeGateway(r.gateways, r.slow.Name(), r.spare)
		r.gateways.shun(r.slow.Name(), timing.Memory)
		r.left(r.slow.Name())
	}
	r.slow, r.spare = nil, nil
}

// rivalOf may return nil. A gateway that has been left for another reason keeps its pieces while it answers, however slowly.
func (r *rivalry) rivalOf(slow *link.Peer) *candidate {
	if current := r.gateways.current(); current.peer != slow {
		return current
	}
	mayHaveRecovered := r.gateways.spare(func(c *candidate) bool { return !c.failed && !overdue(c.peer) }) // the race will show
	return cmp.Or(r.gateways.promptSpare(), mayHaveRecovered)
}

// mayRace reports whether a client's read or write is with a gateway, and has met no trouble other than lateness.
func (r *rivalry) mayRace(p *piece) bool {
	partitioned := r.gateways.preferred.choose(p) != nil && r.gateways.current().gaveBack[p.io.Unit]
	untroubled := p.refusals == 0 && !p.probing && !partitioned
	return p.to.peer != nil && p.turn.Of.job != nil && p.size() > 0 && untroubled
}

// firstLate counts the wait for a turn too. The scheduler keeps most of a narrow port's queue here.
func (r *rivalry) firstLate(now time.Time) *piece {
	for p := range r.d.pieces.all() {
		if r.mayRace(p) && r.policy.Late(now.Sub(p.turn.Of.job.began)) && !r.prompt.overtook(p) {
			return p
		}
	}
	return nil
}

// begin enters the slow gateway's largest pieces, late or not, since small ones show no rate. Of those that
// are equal it takes the newest, which have most of the queue before them.
func (r *rivalry) begin(room int64, now time.Time) {
	var pieces []*piece
	for p := r.d.pieces.last; p != nil; p = p.before {
		if p.to.peer == r.slow && r.mayRace(p) {
			pieces = append(pieces, p)
		}
	}
	slices.SortStableFunc(pieces, func(a, b *piece) int { return cmp.Compare(b.cost(), a.cost()) })
	var bytes int64
	for _, p := range pieces {
		if r.twins < hedge.RacePieces && bytes < room {
			bytes += p.cost()
			r.enter(p)
		}
	}
	r.policy.Begin(bytes, now)
}

func (r *rivalry) enter(p *piece) {
	t := &twin{race: r, to: hop{peer: r.spare.peer, kind: wire.KindForward}}
	p.twin, p.raced = t, true
	r.twins++
	var room [wire.ForwardSize]byte
	form := formOf(&p.io)
	t.call = t.to.peer.Call(t.to.kind, r.d.appendOrigin(p.io.Append(room[:0]), p, &p.io), p.body,
		func(code wire.Code, header []byte, body buf.Buf) {
			if code != wire.OK { // the piece's own gateway has the last word
				r.d.mu.Lock()
				defer r.d.mu.Unlock()
				if p.twin == t && retriable(code) { // as if it had given the piece itself back, or one that drains would be raced for ever
					r.spare.failed = r.spare.failed || r.spare != r.gateways.current()
				}
				t.end(p)
				return
			}
			front, header := form.cut(code, header) // the scheduler times only a piece's own call
			t.held = max(front.timed.Answered-front.timed.Arrived, 0)
			t.at, t.header, t.body = time.Now(), slices.Clone(header), body.Retain()
			time.AfterFunc(hedge.RaceMargin, func() { r.adopt(p, t) })
		})
}

// adopt makes a twin that has succeeded the piece's own attempt, unless that has been answered or recalled meanwhile.
func (r *rivalry) adopt(p *piece, t *twin) {
	defer t.body.Release()
	d := r.d
	d.mu.Lock()
	if p.twin != t {
		d.mu.Unlock()
		return
	}
	r.policy.SpareWon(p.cost(), t.at, t.held)
	d.recall(p)
	p.to, p.lane, p.call = t.to, t.to.peer, t.call
	attempt := p.attempt
	d.mu.Unlock()
	d.answer(p, attempt, preamble{}, wire.OK, t.header, t.body)
}

// end does nothing if the twin is nil, or has ended.
func (t *twin) end(p *piece) {
	if t != nil && p.twin == t {
		t.to.peer.Cancel(t.call)
		p.twin = nil
		t.race.twins--
	}
}
