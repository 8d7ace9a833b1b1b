package member

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// This file finds out when the managers are too late for a round to be awaited, and when they are prompt again.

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

// patience is at least briskAnswer for a server whose managers are late, so that it goes on without them only if they are steadily slower still.
func (r *Rounds) patience() time.Duration {
	patience := r.trips.patience(len(r.member.View().nodes))
	if r.late && r.member.cfg.Self.Role != cluster.Gateway {
		return max(patience, briskAnswer)
	}
	return patience
}

// patienceNow is for callers that lack r.mu.
func (r *Rounds) patienceNow() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.patience()
}

// noteTime takes how long most managers took over a round.
func (r *Rounds) noteTime(took time.Duration) {
	r.trips.noteRound(took, len(r.member.View().nodes))
	if r.late && took < r.patience() {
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
		r.askAgain(now)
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
		waited := min(r.patience(), briskAnswer)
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
