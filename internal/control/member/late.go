package member

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// This file finds out when the managers are too late for a round to be awaited, and when they are prompt again.

const (
	// A request can meet a gateway's patience and a server's in turn, and must still be answered within a frame of film, two syncs included.
	leastPatience = 2 * timing.Tick
	// A server has serverPatience once its managers have taken half as long as that. It goes on without them only if they are steadily slower still.
	serverPatience = timing.Stall
	// Either grows to jitterTimes the longest that rounds have lately taken.
	jitterTimes = 2
	// Once gateways give up, every node has calls in the managers' ports, and that queue alone would keep them late.
	// So each waits at least this long for every node in the fleet, which changes nothing for up to 50.
	// See journal/design/a-fleet-that-kept-its-managers-late.md.
	patiencePerNode = 200 * time.Microsecond
)

// Late reports whether the managers are, as far as this node knows.
func (r *Rounds) Late() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.late
}

// noteLate takes the word of another kind of call to all the managers, so that no request waits for them twice.
func (r *Rounds) noteLate() {
	r.mu.Lock()
	over := r.giveUp()
	r.planRecheck()
	r.mu.Unlock()
	over.deliver()
}

// planRecheck has an idle node find out when the managers are prompt again, or their log has caught up.
// The pauses grow, since the managers may be late for want of CPU.
func (r *Rounds) planRecheck() {
	switch {
	case r.present != nil || r.member.ctx.Err() != nil:
	case r.hold.holds():
		r.starter.Reset(timing.Stall)
	case r.late:
		r.starter.Reset(r.recheckAfter)
		r.recheckAfter = min(2*r.recheckAfter+timing.Stall, wire.ReportEvery)
	}
}

// patience covers the rounds' jitter. Giving up moves a gateway's rounds to all its servers, and a server's quorums to all the
// gateways. Where delays are common that only adds calls, which keep the managers late. See journal/design/rounds-among-jitter.md.
func (r *Rounds) patience() time.Duration {
	least := leastPatience
	if r.member.cfg.Self.Role != cluster.Gateway && (r.late || r.lastTook >= leastPatience/2) {
		least = serverPatience
	}
	forFleet := time.Duration(len(r.member.View().Nodes())) * patiencePerNode
	forJitter := jitterTimes * r.jitter.Delay(time.Since(r.origin))
	return min(max(least, forFleet, forJitter), timing.QuorumRead)
}

// patienceNow is for callers that lack r.mu.
func (r *Rounds) patienceNow() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.patience()
}

// noteTime takes how long most managers took over a round.
func (r *Rounds) noteTime(took time.Duration) {
	r.jitter.Note(time.Since(r.origin), min(took, timing.QuorumRead), briskAnswer)
	if r.lastTook = took; r.late && took < r.patience() {
		r.late, r.outage, r.recheckAfter = false, nil, 0
	} else if r.outage != nil && took < briefOutage {
		r.renewOutage()
	}
}

// planTick has the last tick come as the patience ends, however late the others were.
func (r *Rounds) planTick(now time.Time) {
	p := r.present
	switch left := r.patience() - p.waited; {
	case r.late && !r.outage.mayHold():
		p.tick = timing.QuorumRead
	case !r.late && left > 0:
		p.tick = min(left, timing.Tick)
	default:
		p.tick = timing.Tick
	}
	p.tickedAt = now
	r.watch.Reset(p.tick)
}

// tick counts the present round's wait, so that a pause of this process, as for a snapshot, is not held against the managers.
func (r *Rounds) tick() {
	r.mu.Lock()
	over := r.review(time.Now())
	r.mu.Unlock()
	over.deliver()
}

func (r *Rounds) review(now time.Time) (over endings) {
	p := r.present
	if p == nil || now.Sub(p.tickedAt) < p.tick { // the tick was for an earlier round
		return nil
	}
	step := min(now.Sub(p.tickedAt), p.tick+timing.Tick/2)
	p.waited += step
	switch {
	case r.late:
		if r.outage != nil {
			r.outage.waited = max(r.outage.waited+step, p.waited)
			r.findSilentGateways()
		}
		if p.waited >= timing.QuorumRead {
			over = r.hold.excuse(now)
		}
		over = append(over, r.letGo()...)
	case p.waited >= r.patience() && !r.isDeaf(p.waited):
		over = r.giveUp()
	}
	if r.late && p.waited >= timing.Retry { // the managers may have been replaced, or have refused it
		over = append(over, p.letGo(nil)...)
		r.begin(now)
	} else {
		r.askAgain()
		r.planTick(now)
	}
	return over
}

// isDeaf reports whether a server has heard no node at all since its round began, so that the fault may be its own.
// If it gave up then, it would answer its callers so late that it passed for one with a full port.
func (r *Rounds) isDeaf(waited time.Duration) bool {
	m := r.member
	if m.cfg.Self.Role != cluster.Server || waited >= timing.Retry || !m.cfg.Link.DeafFor(waited-timing.Tick) {
		return false
	}
	for _, manager := range m.View().Managers {
		m.peer(manager.Name).Probe()
	}
	return true
}

// giveUp finds the managers late.
func (r *Rounds) giveUp() endings {
	if !r.late {
		waited := min(r.patience(), serverPatience)
		r.late = true
		r.FoundLate.Add(1)
		go r.redialManagers()
		if r.member.cfg.Self.Role == cluster.Server && r.member.ctx.Err() == nil {
			r.outage = newOutage(waited)
			r.holdUnanswered()
			r.seekDetours()
		}
	}
	return r.letGo()
}

// redialManagers finds one that has just restarted. In an upgrade, the next stops before the links' own pauses have ended.
func (r *Rounds) redialManagers() {
	for _, manager := range r.member.View().Managers {
		r.member.peer(manager.Name).RedialIfRefused()
	}
}

// letGo ends the waits that do without late managers. Their receipts are still told.
func (r *Rounds) letGo() (over endings) {
	for _, of := range r.unanswered() {
		over = append(over, of.letGo(r.outage)...)
	}
	return over
}

func (r *Rounds) unanswered() []*round {
	if r.present == nil {
		return []*round{r.next}
	}
	return []*round{r.present, r.next}
}
