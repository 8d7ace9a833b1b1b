package member

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why copies that were reverted, by however little, serve no old data.
//
// A round is an exchange of receipts with most managers, who keep each unit's highest. Each request has two:
//
//   - Ask. Before the request reaches a copy, somebody fetches the managers' receipt, and the copy must have reached it.
//   - Tell. Before its answer reaches the client, somebody leaves the answer's receipt with most managers.
//
// Any two majorities share a manager. So a request meets the receipt of every write that any client had seen when it began.
// A read tells too, or it could show a write that its writer's gateway has yet to tell, and that old disks could take back.
//
// The gateway makes both rounds, since it can share them among the requests to all servers. While the managers are late
// there, the copy makes them. Clients must go on without the managers, so while they are late there too,
// requests soon stop waiting: see late.go, outage.go and canvass.go. The managers are still told then, and servers report their floors.
// Durations choose only between waiting and doing without. See journal/design/gateways-make-the-rounds.md.

// gatherWithin is the longest that a request waits for company. See Terms.
const gatherWithin = 2 * time.Millisecond

// Verdict is how a wait for a round has ended.
type Verdict uint8

const (
	// Heard means that most managers have answered, and keep the receipt.
	Heard Verdict = iota
	// Late means that they have not answered in time.
	Late
	// Refused means that a manager cannot tell whether the receipt follows from its own. Only a server can.
	Refused
	// PastLimit means that the unit has gone on without the receipt's write, which must not be acknowledged or shown.
	PastLimit
)

// Outcome is a round's result for one unit.
type Outcome struct {
	Verdict Verdict
	// Kept has the different receipts that the majority had before. If the managers were late, it has any from a poll of the gateways.
	Kept []wire.Receipt
}

// Highest returns the highest of Kept.
func (o Outcome) Highest() (highest wire.Receipt) {
	for _, r := range o.Kept {
		if r.Head.Compare(highest.Head) > 0 {
			highest = r
		}
	}
	return highest
}

// Waiter takes an Outcome. It is called once, with no lock held, and must not block.
type Waiter interface{ RoundEnded(Outcome) }

// WaiterFunc is a Waiter.
type WaiterFunc func(Outcome)

// RoundEnded calls f.
func (f WaiterFunc) RoundEnded(o Outcome) { f(o) }

// Terms say how a request waits for its round.
type Terms struct {
	// Write is set for a write's receipt, which also waits for a log that is behind.
	Write bool
	// Read is set for a read's ask, which a server puts to the gateways while the managers are late.
	Read bool
	// OnlyCopy is set for the receipt of a copy that has no partner.
	OnlyCopy bool
	// Company is how many requests should wait before the round begins. A round costs the same for one as for many.
	Company int
}

// Rounds makes a node's rounds. One is in flight while the next gathers.
type Rounds struct {
	member *Member
	// Made counts the rounds, and FoundLate the times that prompt managers have become late.
	Made, FoundLate atomic.Uint64

	mu sync.Mutex
	// present is nil unless a round is in flight.
	present, next *round
	// spared is one of the callees.
	spared  *callee
	callees map[string]*callee
	// late is set from a round that outlasts the node's patience until one that does not.
	late  bool
	trips trips
	// outage is nil unless they are late at a server.
	outage *outage
	// recheckAfter is the pause before a round that only finds out whether the managers are still late.
	recheckAfter     time.Duration
	hold             logHold
	posts            posts
	pace, sparedPace pace
	// watch ticks while a round is in flight, and starter begins one that could not begin at once.
	watch, starter, sparedTurn *time.Timer
}

func newRounds(m *Member) *Rounds {
	r := &Rounds{member: m, trips: trips{origin: time.Now()}, next: new(round), callees: map[string]*callee{}}
	r.pace.perNode, r.sparedPace.perNode = roundsPace, sparedPace
	r.posts.ready = map[string]string{}
	r.watch, r.starter, r.sparedTurn = stoppedTimer(r.tick), stoppedTimer(r.start), stoppedTimer(r.takeSparedTurn)
	r.posts.timer = stoppedTimer(r.tendPosts)
	if m.cfg.Self.Role == cluster.Gateway {
		context.AfterFunc(m.ctx, r.endHold)
	}
	return r
}

func stoppedTimer(f func()) *time.Timer {
	t := time.AfterFunc(time.Hour, f)
	t.Stop()
	return t
}

// Rounds returns the node's.
func (m *Member) Rounds() *Rounds { return m.rounds }

// Ask fetches a unit's receipt, in a round that begins after the call. If it goes on without late managers, it returns false, and w is not called.
func (r *Rounds) Ask(id cluster.UnitID, terms Terms, w Waiter) (waits bool) {
	return r.Tell(wire.UnitReceipt{Unit: id}, terms, w)
}

// Tell is like Ask, and leaves a receipt with the managers even if they are late.
func (r *Rounds) Tell(told wire.UnitReceipt, terms Terms, w Waiter) (waits bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	wait := waiting{waiter: w, entry: r.next.add(told), tells: told.Receipt != wire.Receipt{}, Terms: terms}
	r.next.unawaited = r.next.unawaited || r.late
	if terms.Read {
		wait.poll = r.poll(told.Unit)
	}
	switch {
	case !r.late, wait.poll != nil:
		r.next.waiting, waits = append(r.next.waiting, wait), true
	case r.outage.holds(wait):
		wait.post = r.post(told)
		r.next.waiting, waits = append(r.next.waiting, wait), true
	case terms.Write:
		waits = r.hold.takes(ended{w, Outcome{Verdict: Late}})
	}
	if r.next.noteCompany(terms.Company) {
		r.beginWhenDue()
	}
	return waits
}

// beginWhenDue needs r.mu, like every method of Rounds that takes no lock.
func (r *Rounds) beginWhenDue() {
	if r.present != nil {
		return
	}
	now := time.Now()
	if early := max(r.pace.early(now), r.next.mayGather(now)); early > 0 {
		r.starter.Reset(early)
		return
	}
	r.begin(now)
}

func (r *Rounds) start() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.next.entries) > 0 || r.late || r.hold.holds() {
		r.beginWhenDue()
	}
}

// begin ends the present round, for which nobody waits any longer.
func (r *Rounds) begin(now time.Time) {
	if r.member.ctx.Err() != nil {
		r.present, r.outage = nil, nil
		go r.noteLate()
		return
	}
	view := r.member.View()
	r.pace.note(now, view, r.member.cfg.Self.Role)
	r.Made.Add(1)
	r.present, r.next = r.next, new(round)
	r.present.begin(now, r.member.joined.Epoch, view.majority())
	r.followView(view)
	r.chooseSpared(view, now)
	r.callManagers(now)
	r.planTick(now)
}

// end takes a round that most managers have answered.
func (r *Rounds) end() (over endings) {
	done := r.present
	r.present = nil
	r.watch.Stop()
	r.noteTime(time.Since(done.began))
	r.noteMissed(done)
	over = r.hold.learn(done.logLag)
	if weigh := r.member.cfg.Weigh; weigh != nil && done.unawaited {
		over = append(over, ended{waiter: WaiterFunc(func(Outcome) { done.eachKept(weigh) })})
	}
	for _, w := range done.waiting {
		e := ended{w.waiter, done.outcomes[w.entry].Outcome}
		if !w.Write || !r.hold.takes(e) {
			over = append(over, e)
		}
	}
	if len(r.next.entries) > 0 {
		r.beginWhenDue()
	} else {
		r.planRecheck()
	}
	return over
}
