package member

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster/wire"
)

// This file chooses which managers a round calls, and when. Every choice is safe, since a round ends only once most have answered it.
//
// A fleet's rounds can fill a manager's port, and the leader needs its own to judge faults. So it is called only at leadersPace, unless
// the others are too few or too slow. A manager that a round has left out is sent its receipts soon after: the leader logs
// them, and any manager may be the only one that does not restart. See journal/design/rounds-overlap-and-spare-the-leader.md.

// maxMissed bounds the receipts that wait for one manager. Servers report the floors of any others.
const maxMissed = 4096

// callee is one manager's part in a node's rounds.
type callee struct {
	// calls are in flight, oldest first. They are few, so that a lost manager costs nothing more.
	calls []*call
	// refusing is set if its last answer was an error, as when it has just started.
	refusing bool
	// missed has the receipts that most managers have taken without it.
	missed round
}

type call struct {
	madeAt time.Time
	cancel func()
}

func (c *callee) hasRoom() bool { return len(c.calls) < maxUnderWay }

// followView gives up the calls to managers that have been removed.
func (r *Rounds) followView(view *View) {
	maps.DeleteFunc(r.callees, func(name string, c *callee) bool {
		if view.hasManager(name) {
			return false
		}
		for _, call := range c.calls {
			call.cancel()
		}
		return true
	})
	for _, manager := range view.Managers {
		if r.callees[manager.Name] == nil {
			r.callees[manager.Name] = new(callee)
		}
	}
}

// callManagers sends each manager what it has yet to be sent, as far as it has room.
func (r *Rounds) callManagers(now time.Time) {
	view, leader := r.member.View(), *r.member.leader.Load()
	r.followView(view)
	for _, manager := range view.Managers {
		name, c := manager.Name, r.callees[manager.Name]
		owed := len(c.missed.entries) > 0 || slices.ContainsFunc(r.underWay, func(of *round) bool { return !of.hasCalled(name) })
		if !owed || !c.hasRoom() {
			continue
		}
		if name == leader {
			if early := r.leadersPace.early(now); early <= 0 {
				r.leadersPace.note(now, view, r.member.cfg.Self.Role)
			} else if !r.needs(leader, view, now) {
				r.leadersTurn.Reset(early)
				continue
			}
		}
		r.sendMissed(name, c, now)
		for _, of := range r.underWay {
			if !of.hasCalled(name) && c.hasRoom() {
				of.called = append(of.called, name)
				r.call(name, c, of, now)
			}
		}
	}
}

// needs reports whether a round is under way that the other managers may not end soon.
func (r *Rounds) needs(leader string, view *View, now time.Time) bool {
	if len(r.underWay) == 0 {
		return false
	}
	prompt, overdue := 0, now.Add(-min(2*r.trips.usual, r.patience()/2))
	for name, c := range r.callees {
		if name != leader && !c.refusing && (len(c.calls) == 0 || c.calls[0].madeAt.After(overdue)) {
			prompt++
		}
	}
	return r.late || prompt < view.majority()
}

func (r *Rounds) callLeader() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.member.ctx.Err() == nil {
		r.callManagers(time.Now())
	}
}

// sendMissed comes before any round, which the manager then answers as the others do.
func (r *Rounds) sendMissed(name string, c *callee, now time.Time) {
	if len(c.missed.entries) > 0 {
		missed := &round{entries: c.missed.entries}
		missed.begin(now, r.member.joined.Epoch, 0)
		c.missed = round{}
		r.call(name, c, missed, now)
	}
}

func (r *Rounds) call(name string, c *callee, of *round, now time.Time) {
	made := &call{madeAt: now}
	c.calls = append(c.calls, made)
	made.cancel = of.send(r.member.peer(name), func(a *wire.RoundReply) {
		r.mu.Lock()
		c.calls, c.refusing = slices.DeleteFunc(c.calls, func(other *call) bool { return other == made }), a == nil
		over := r.answered(name, of, a)
		r.mu.Unlock()
		over.deliver()
	})
}

// answered takes nil for a call that has failed.
func (r *Rounds) answered(manager string, of *round, a *wire.RoundReply) (over endings) {
	switch {
	case !r.member.View().hasManager(manager) || !slices.Contains(r.underWay, of):
	case a == nil:
		of.refusedBy = append(of.refusedBy, manager)
	case of.count(a):
		over = r.end(of)
	}
	r.callManagers(time.Now())
	return over
}

// askAgain repeats the rounds to the managers that have refused them. They may be ready by now.
func (r *Rounds) askAgain(now time.Time) {
	for _, of := range r.underWay {
		of.called = slices.DeleteFunc(of.called, func(name string) bool { return slices.Contains(of.refusedBy, name) })
		of.refusedBy = nil
	}
	r.callManagers(now)
}

// noteMissed takes a round that most managers have answered. Only the receipts that they have taken are passed on, since
// nobody weighs the answer to those.
func (r *Rounds) noteMissed(done *round) {
	for name, c := range r.callees {
		if done.hasCalled(name) {
			continue
		}
		for i, told := range done.entries {
			if told.Receipt != (wire.Receipt{}) && done.outcomes[i].Verdict == Heard && len(c.missed.entries) < maxMissed {
				c.missed.add(told)
			}
		}
	}
}
