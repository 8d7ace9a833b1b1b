package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

const (
	// MaxNear bounds the gateways that a handover keeps links to: the current one, a spare, and one that is being tried.
	MaxNear = 3
	// quickTries is how many gateways are tried in quick succession, before the pace of a lap applies.
	quickTries = 4
	// maxAwaited bounds the gateways whose first answer is still looked for after their turn: a second's worth among 120.
	maxAwaited = 12
	// lostAfter is how long ago a gateway that still counts may have last answered.
	lostAfter = 3 * beatEvery
)

// handover routes pieces through other gateways. It is the whole router of a Remote, and the router of a Gateway that is fenced.
//
// It sends to one gateway and keeps a link to a spare, so that a change of gateway needs no handshake. It changes only
// to one that answers. While it has no good spare, it tries the others in turn.
type handover struct {
	link *link.Node
	// insists lets it say that it has no better gateway. A fenced gateway does not, or two could pass a piece back and forth.
	insists bool
	// left, if set, is told of a gateway that has been lost, or left because it gave a piece back.
	left func(name string, lost bool)

	gateways []string // in the order to try
	next     int      // the place in gateways to try next
	pace     *rate.Limiter
	near     []*candidate // the current one, and then the others from the oldest
	// home is the last gateway to have given a piece back although it hears the leader. It may only need longer to find a
	// detour, so pieces wait there, and not at one that hears no leader, until the next gateway's turn.
	home *candidate
	// awaited have lost their place in near before they could answer. A distant gateway's handshake outlasts its turn.
	awaited   []*candidate
	preferred preferredGateways
	// When it last tried a gateway, and when it must next ping the spares.
	triedAt, pingAt time.Time
	rescuesFrom     time.Time // see rescuePause
	// shunned has the gateways that were left for being late, and until when. A narrow one answers pings as promptly as any.
	shunned map[string]time.Time
}

// candidate is a gateway that a handover has a link to, or wants one.
type candidate struct {
	name string
	peer *link.Peer
	// failed is set once it has given a piece back or been left, until its next turn.
	failed bool
	// gaveBack has the units of those pieces. It may serve all others, if the trouble is theirs and not its own.
	gaveBack map[cluster.UnitID]bool
}

// offer replaces the gateways to choose from, and keeps those in use that it can.
func (h *handover) offer(gateways []string) {
	if slices.Equal(gateways, h.gateways) {
		return
	}
	h.gateways, h.next, h.pingAt, h.home = gateways, 0, time.Time{}, nil
	paced := len(gateways) - quickTries - 2 // the current one and the spare need no turn
	h.pace = rate.NewLimiter(max(rate.Limit(float64(paced)/timing.Lap.Seconds()), 1), quickTries)
	h.near = slices.DeleteFunc(h.near, func(c *candidate) bool { return !slices.Contains(gateways, c.name) })
	h.preferred = slices.DeleteFunc(h.preferred, func(k *preferredGateway) bool { return !slices.Contains(gateways, k.peer.Name()) })
	h.awaited = nil
}

// route leaves a piece with its gateway while that answers, unless it is there only for want of a better one.
func (h *handover) route(p *piece) (hop, wire.Code) {
	if len(h.near) == 0 || h.near[0].failed || suspect(h.near[0].peer) || p.began.After(h.pingAt) {
		h.tend(time.Now())
	}
	if len(h.near) == 0 {
		return hop{}, wire.OK
	}
	best, untried := h.best(p)
	switch at := p.to; {
	case at.kind != wire.KindForward:
	case at.peer == best, h.stays(p, untried):
		return at, wire.OK
	case overdue(at.peer):
		p.timeouts++
	}
	return hop{peer: best, kind: wire.KindForward, insist: h.insists && !untried}, wire.OK
}

// stays reports whether a piece had better stay with a gateway that is not the best one.
//
// Once it has been given back, the best is only a guess. And a piece that is taken out of a long queue must cross all
// of it again, so one that needs longer than a turn would never get through. It stays until that gateway gives it back.
func (h *handover) stays(p *piece, untried bool) bool {
	at := p.to
	if (!overdue(at.peer) || at.peer.Silent() < h.patience(p)) && (!at.insist || !untried) {
		return true
	}
	return p.refusals > 0 && at.peer.Silent() < timing.MaxKeep && at.peer.BehindQueue()
}

// best returns the gateway for a piece, and whether that has yet to give its unit back.
func (h *handover) best(p *piece) (_ *link.Peer, untried bool) {
	if preferredGateway := h.preferred.choose(p); preferredGateway != nil {
		return preferredGateway, true
	}
	c, untried := h.nearest(p.io.Unit)
	return c.peer, untried
}

// nearest returns the current gateway, unless that is late or has given the unit back, and another that answers is neither.
// Lateness moves only the pieces. If the gateway answers before it is suspect, it has cost no handshake and stays the current one.
func (h *handover) nearest(unit cluster.UnitID) (_ *candidate, untried bool) {
	current := h.near[0]
	switch {
	case current.gaveBack[unit]:
		spare := h.spare(func(c *candidate) bool { return !c.gaveBack[unit] })
		return cmp.Or(spare, current), spare != nil
	case overdue(current.peer):
		return cmp.Or(h.promptSpare(), current), true
	}
	return current, true
}

func (h *handover) current() *candidate { return h.near[0] }

func (h *handover) promptSpare() *candidate {
	return h.spare(func(c *candidate) bool { return h.fresh(c) && !overdue(c.peer) })
}

func (h *handover) answered(p *piece, code wire.Code, _ []byte) (again bool) {
	if home := h.home; code == wire.OK && home != nil && home.peer == p.to.peer && home.gaveBack[p.io.Unit] {
		delete(home.gaveBack, p.io.Unit)
		home.failed = len(home.gaveBack) > 0
	}
	if code == wire.OK || code == wire.Stale {
		h.preferred.served(p)
	}
	if code == wire.Stale { // its stand-in was served
		return true
	}
	if !retriable(code) || len(h.near) == 0 {
		return false
	}
	if p.rescued {
		p.rescued, h.rescuesFrom = false, time.Now().Add(rescuePause)
	}
	h.preferred.gaveBack(p, code == wire.Busy)
	for _, c := range h.near {
		if c.peer == p.to.peer {
			c.failed, c.gaveBack[p.io.Unit] = true, true
			h.noteHome(c, code == wire.Busy)
		}
	}
	if h.home != nil && h.near[0].peer == p.to.peer && h.answers(h.home) {
		h.use(h.home)
	}
	h.tend(time.Now())
	_, untried := h.best(p)
	return untried || h.insists && !p.to.insist
}

func (h *handover) noteHome(c *candidate, hearsLeader bool) {
	if hearsLeader {
		h.home = c
	} else if h.home != nil && h.home.name == c.name {
		h.home = nil
	}
}

// waiting ends the pause of a piece that was given back, once it can go to a new gateway or back home. The lap sets that pace.
func (h *handover) waiting(slow []*piece, now time.Time) {
	if len(h.near) == 0 {
		return
	}
	if h.near[0].failed {
		h.tend(now)
	}
	current := h.near[0]
	for _, p := range slow {
		paused := p.to.peer == nil && p.refusals > 0
		if paused && (!current.gaveBack[p.io.Unit] || current == h.home && p.lane.Name() != current.name) {
			p.retryAt = now
		}
	}
}

// tend changes gateways if that would help, and sees to it that there is a spare.
func (h *handover) tend(now time.Time) {
	if len(h.near) == 0 && !h.tryNext() {
		return
	}
	if i := slices.IndexFunc(h.awaited, h.answers); i >= 0 && h.spare(h.fresh) == nil {
		h.bringNear(h.awaited[i])
	}
	current := h.near[0]
	lost, spare := suspect(current.peer), h.spare(h.fresh)
	if lost && spare == nil {
		mayBeHiccup := current.peer.Evidence().Unanswered < wire.Hiccup
		spare = h.spare(func(c *candidate) bool { return !mayBeHiccup || !h.shuns(c) })
	}
	moves := spare != nil && (lost || current.failed)
	if h.left != nil {
		h.tellLeft(current, lost, moves)
	}
	if moves && lost {
		h.shun(current.name, timing.Retry)
	}
	if moves {
		current.failed = true
		current.peer.Probe() // or its silence would be forgotten
		h.use(spare)
	}
	spare = h.spare(h.fresh)
	switch {
	case spare != nil:
		h.near, h.next = append(h.near[:1], spare), slices.Index(h.gateways, spare.name)+1
	case slices.ContainsFunc(h.near[1:], func(c *candidate) bool { return h.fresh(c) && !suspect(c.peer) }): // its answer is on the way
	case now.Sub(h.triedAt) >= AskNextAfter/2 && h.pace.AllowN(now, 1):
		h.triedAt = now
		h.tryNext()
	}
	if now.After(h.pingAt) || spare == nil && now.Add(beatEvery-reviewEvery).After(h.pingAt) { // a handshake alone is no answer
		h.pingAt = now.Add(beatEvery)
		for _, c := range h.near[1:] {
			c.peer.Probe()
		}
	}
}

// tellLeft calls a gateway lost only if its silence lasts. It is left far sooner, when it may only be busy.
func (h *handover) tellLeft(c *candidate, lost, moves bool) {
	switch {
	case c.peer.Silent() >= beatEvery, moves && !lost:
		h.left(c.name, lost)
	case moves:
		time.AfterFunc(lostAfter, func() {
			if h.link.Answered(c.name) >= lostAfter {
				h.left(c.name, true)
			}
		})
	}
}

// spare returns a gateway other than the current one that answers and suits, or nil.
func (h *handover) spare(suits func(*candidate) bool) *candidate {
	for _, c := range h.near[1:] {
		if suits(c) && h.answers(c) {
			return c
		}
	}
	return nil
}

func (h *handover) answers(c *candidate) bool {
	return !suspect(c.peer) && h.link.Answered(c.name) < lostAfter
}

func (h *handover) fresh(c *candidate) bool { return !c.failed && !h.shuns(c) }

func (h *handover) shuns(c *candidate) bool { return time.Now().Before(h.shunned[c.name]) }

// shun keeps a hiccup of the next gateway from sending the pieces back.
func (h *handover) shun(name string, lasts time.Duration) {
	now := time.Now()
	maps.DeleteFunc(h.shunned, func(_ string, until time.Time) bool { return until.Before(now) })
	if h.shunned == nil {
		h.shunned = map[string]time.Time{}
	}
	h.shunned[name] = now.Add(max(lasts, h.shunned[name].Sub(now)))
}

// use makes a gateway the current one.
func (h *handover) use(c *candidate) {
	h.near = slices.DeleteFunc(h.near, c.sameGateway)
	h.near = slices.Insert(h.near, 0, c)
	h.awaited = slices.DeleteFunc(h.awaited, c.sameGateway)
	h.near = h.near[:min(len(h.near), MaxNear)]
}

// tryNext gives the next gateway its turn, unless there is none but the current one.
//
// Home's turn lasts until it gives a piece back again. Between the others' turns it may never have a piece for long enough to serve it.
func (h *handover) tryNext() bool {
	for range h.gateways {
		name := h.gateways[h.next%len(h.gateways)]
		h.next++
		if home := h.home; home != nil && home.failed && home.name == name && home == h.near[0] {
			home.failed = false
			clear(home.gaveBack)
			return true
		}
		if len(h.near) > 0 && name == h.near[0].name {
			continue
		}
		c := h.candidate(name)
		h.bringNear(c)
		c.peer.Probe()
		return true
	}
	return false
}

// bringNear adds a gateway that is not the current one, in place of the oldest other.
func (h *handover) bringNear(c *candidate) {
	h.near, h.awaited = slices.DeleteFunc(h.near, c.sameGateway), slices.DeleteFunc(h.awaited, c.sameGateway)
	if len(h.near) == MaxNear {
		if oldest := h.near[1]; !oldest.failed {
			h.awaited = append(h.awaited[max(len(h.awaited)+1-maxAwaited, 0):], oldest)
		}
		h.near = slices.Delete(h.near, 1, 2)
	}
	h.near = append(h.near, c)
}

func (c *candidate) sameGateway(other *candidate) bool { return other.name == c.name }

func (h *handover) candidate(name string) *candidate {
	return &candidate{name: name, peer: h.link.Peer(name, link.Main), gaveBack: map[cluster.UnitID]bool{}}
}

// linked returns the gateways that it has links to, the current one first.
func (h *handover) linked() (names []string) {
	for _, c := range h.near {
		names = append(names, c.name)
	}
	return names
}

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
