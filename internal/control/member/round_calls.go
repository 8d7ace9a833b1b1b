package member

import (
	"maps"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// This file chooses which managers a round calls, and when. Every choice is safe, since a round ends only once most have answered it.
//
// A fleet's rounds can fill the managers' ports. So the slowest manager is spared: it is called only at sparedPace, unless the others
// are too few or overdue. That spreads the calls by how much each port can take. The leader is the likeliest to be spared, since it
// needs its port to judge faults. A manager that a round has left out is sent its receipts soon after: the leader logs them, and any
// manager may be the only one that does not restart. See journal/design/rounds-spare-a-manager.md.

const (
	// A call that has taken overdueTimes the usual round trip no longer keeps a round from the spared manager.
	overdueTimes = 2
	// The leader's round trips count as leadersPercent of what they are.
	leadersPercent = 150
	// Each call counts for one of tripsInMean.
	tripsInMean = 4
	// maxMissed bounds the receipts that wait for one manager. Servers report the floors of any others.
	maxMissed = 4096
)

// callee is one manager's part in a node's rounds.
type callee struct {
	// calls has a way to cancel each call in flight. They were made together, at calledAt, so a lost manager costs nothing more.
	calls    map[*round]func()
	calledAt time.Time
	// trip is a running mean of its calls' times.
	trip time.Duration
	// sent is the last round that it has been sent, and counted the last that has had its answer. A round counts each manager once.
	sent, counted *round
	// refusing is set if its last answer was an error, as when it has just started.
	refusing bool
	// missed has the receipts that most managers have taken without it.
	missed round
}

func (c *callee) isPrompt(overdue time.Time) bool {
	return !c.refusing && (len(c.calls) == 0 || c.calledAt.After(overdue))
}

// followView comes only as a round begins, so that no manager counts towards the majority of a view that lacked it.
func (r *Rounds) followView(view *View) {
	maps.DeleteFunc(r.callees, func(name string, c *callee) bool {
		if view.hasManager(name) {
			return false
		}
		for _, cancel := range c.calls {
			cancel()
		}
		return true
	})
	for _, manager := range view.Managers {
		if r.callees[manager.Name] == nil {
			r.callees[manager.Name] = &callee{calls: map[*round]func(){}}
		}
	}
}

// callManagers sends each manager that has no call in flight what it has yet to be sent.
func (r *Rounds) callManagers(now time.Time) {
	view := r.member.View()
	for _, manager := range view.Managers {
		name, c := manager.Name, r.callees[manager.Name]
		if c == nil || len(c.calls) > 0 {
			continue
		}
		lacksRound := r.present != nil && c.sent != r.present
		if !lacksRound && len(c.missed.entries) == 0 || c == r.spared && r.spares(view, now) {
			continue
		}
		if len(c.missed.entries) > 0 { // first, so that it answers the round as the others do
			missed := &round{entries: c.missed.entries}
			missed.encode(r.member.joined.Epoch)
			c.missed = round{}
			r.call(name, c, missed, now)
		}
		if lacksRound {
			c.sent = r.present
			r.call(name, c, r.present, now)
		}
	}
}

// chooseSpared counts a call that is still in flight too.
func (r *Rounds) chooseSpared(view *View, now time.Time) {
	leader, longest := *r.member.leader.Load(), time.Duration(-1)
	for _, manager := range view.Managers {
		c := r.callees[manager.Name]
		trip := c.trip
		if len(c.calls) > 0 {
			trip = max(trip, now.Sub(c.calledAt))
		}
		if manager.Name == leader {
			trip = trip * leadersPercent / 100
		}
		if trip > longest {
			r.spared, longest = c, trip
		}
	}
}

// spares reports whether the spared manager's call is put off. It then has a timer.
func (r *Rounds) spares(view *View, now time.Time) bool {
	early := r.sparedPace.early(now)
	if early <= 0 {
		r.sparedPace.note(now, view, r.member.cfg.Self.Role)
		return false
	}
	if p := r.present; p != nil && r.spared.sent != p && (r.late || r.othersPrompt(now) < p.majority) {
		if lacksOnlyIt := p.answers == p.majority-1; lacksOnlyIt && !r.late && !r.spared.refusing {
			p.waited = 0 // it has had no time to answer
		}
		return false
	}
	r.sparedTurn.Reset(early)
	return true
}

func (r *Rounds) othersPrompt(now time.Time) (prompt int) {
	overdue := now.Add(-min(overdueTimes*r.trips.usual, r.patience()/2))
	for _, c := range r.callees {
		if c != r.spared && c.isPrompt(overdue) {
			prompt++
		}
	}
	return prompt
}

func (r *Rounds) takeSparedTurn() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.member.ctx.Err() == nil {
		r.callManagers(time.Now())
	}
}

func (r *Rounds) call(name string, c *callee, of *round, now time.Time) {
	c.calledAt = now
	c.calls[of] = of.send(r.member.peer(name), func(a *wire.RoundReply) {
		var over endings
		r.mu.Lock()
		delete(c.calls, of)
		c.refusing, c.trip = a == nil, c.trip+(min(time.Since(now), timing.QuorumRead)-c.trip)/tripsInMean
		if of == r.present && a != nil && r.member.View().hasManager(name) {
			if c.counted = of; of.count(a) {
				over = r.end()
			}
		}
		r.callManagers(time.Now())
		r.mu.Unlock()
		over.deliver()
	})
}

// askAgain repeats the present round to the managers that have refused it, which may be ready by now. It also finds calls overdue.
func (r *Rounds) askAgain(now time.Time) {
	for _, c := range r.callees {
		if c.refusing && len(c.calls) == 0 && c.counted != c.sent {
			c.sent = nil
		}
	}
	r.callManagers(now)
}

// noteMissed takes a round that most managers have answered. It passes on only the receipts that they have taken, since
// nobody weighs the answer to those.
func (r *Rounds) noteMissed(done *round) {
	for _, c := range r.callees {
		if c.sent == done {
			continue
		}
		for i, told := range done.entries {
			if told.Receipt != (wire.Receipt{}) && done.outcomes[i].Verdict == Heard && len(c.missed.entries) < maxMissed {
				c.missed.add(told)
			}
		}
	}
}
