package gateway

import (
	"slices"
	"sort"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A deadline is for requests that have no route, and not for those that wait their turn. So it counts from the last
// time that a piece's unit was known to be at work. A primary says when that was as it refuses a piece, and shows it by
// holding or answering pieces for longer than it would if it had stopped.
//
// Queues in the network need no guess at whether they hold this piece. Its deadline, and the silence that it may meet,
// are longer by the link's allowance for the longest queue anywhere, as TCP's time-outs follow its round trips.
//
// But one request can hang on a disk that works. So a piece ends timing.LongestWait after its first deadline,
// unless others that were sent within timing.LongestWait of it are still being answered after long waits. There are only so many of those.

// A peer that holds a piece for provingStalls times stallAfter is serving, since one that had stopped would have refused it.
const provingStalls = cluster.StallsAtMost + 1

// deadlines applies the rule. The dispatcher's lock guards it.
type deadlines struct {
	// stallAfter is the cluster's setting: how long a copy may stand still before its primary refuses requests.
	stallAfter time.Duration
	// allowances has the link's allowance for queues at each review.
	allowances peaks
	// longWaits has the age of each piece that was answered after twice the usual deadline.
	longWaits peaks
}

// peaks has the durations that were noted, unless a later one was as great. So they decrease.
type peaks []peak

type peak struct {
	at     time.Time
	length time.Duration
}

func (ps *peaks) note(now time.Time, length time.Duration) {
	length = length.Truncate(timing.Queue) // which bounds their number
	greater := sort.Search(len(*ps), func(i int) bool { return (*ps)[i].length <= length })
	*ps = append((*ps)[:greater], peak{now, length})
}

// since returns the greatest since a time.
func (ps peaks) since(t time.Time) time.Duration {
	i := sort.Search(len(ps), func(i int) bool { return !ps[i].at.Before(t) })
	if i == len(ps) {
		return 0
	}
	return ps[i].length
}

// watch is what the reviews have seen of a piece that is under way. One that is answered before a review reads no clock.
type watch struct {
	since time.Time
	// heldSince is since when it has been with peers that are heard from, and none has refused it. Otherwise it is zero.
	heldSince time.Time
	// sending is its last, which a review first saw at sentAt.
	sending sending
	sentAt  time.Time
	// still is its flow's, as of its own last refusal.
	still stall
}

// sending changes whenever a piece is sent again, by the dispatcher or by a link that changes its route. A peer
// takes each for a new piece, and waits anew before it refuses. So only the length of one shows that it is serving.
type sending struct {
	attempt int
	turn    uint64
}

// stall is a primary's, with its start by this clock.
type stall struct {
	wire.Stall
	since time.Time
}

// answered takes a piece's answer.
func (ds *deadlines) answered(p *piece) {
	p.flow.answers++
	p.flow.refused, p.flow.copyAway = false, p.flow.copyAway && !p.awaitsCopy
	if p.watch.heldSince.IsZero() {
		return
	}
	f := p.flow
	if p.watch.heldSince.Sub(f.movedAt) >= ds.stallAfter {
		f.movingSince = p.watch.heldSince
	}
	f.movedAt = time.Now()
	if waited := f.movedAt.Sub(p.watch.since); waited >= 2*usualDeadline {
		ds.longWaits.note(f.movedAt, waited)
	}
	ds.served(p, f.movingSince, f.movedAt)
}

// served takes service that has had no break. A route that comes and goes brings short spells of that too.
// So the first provingStalls count for nothing, and the rest puts the deadline off by no more than its own length.
func (ds *deadlines) served(p *piece, since, now time.Time) {
	proven := now.Sub(since) - provingStalls*ds.stallAfter
	deadline := min(p.timeout(), usualDeadline)
	if p.forwarded() { // its own is only a turn, and the flow's count is for this gateway's clients
		deadline = usualDeadline
	}
	if proven > 0 {
		unearned := max(deadline-proven, 0)
		p.flow.workedAt = later(p.flow.workedAt, now.Add(-unearned))
	}
}

var usualDeadline = cluster.DefaultSettings().Deadline

// refused takes the header of a refusal. One stall may be the start of an outage, but a second in a row says whether
// the first ended in work. Nor does such a refusal by the primary keep the next attempt from counting as queued.
func (ds *deadlines) refused(p *piece, byPrimary bool, header []byte, now time.Time) {
	f := p.flow
	p.watch.heldSince = time.Time{}
	told, slow := wire.ParseStall(header)
	if !slow || !byPrimary {
		p.refusedAt = now
	}
	if !slow {
		f.still, p.watch.still = stall{}, stall{}
		return
	}
	still := stall{told, now.Add(-told.For)}
	gap := still.since.Sub(f.still.since)
	inARow := gap >= ds.stallAfter && gap < max(p.timeout(), usualDeadline)
	if inARow && told.MayFollow(f.still.Stall) {
		f.workedAt = later(f.workedAt, still.since)
	}
	f.still, p.watch.still = still, still
}

// follow brings a piece's watch up to date.
func (ds *deadlines) follow(p *piece, now time.Time) {
	w := &p.watch
	if w.since.IsZero() {
		w.since = now
	}
	if p.lane != nil {
		if last := (sending{p.attempt, p.lane.Turn()}); last != w.sending {
			w.sending, w.sentAt = last, now
		}
	}
	holder := p.to.peer
	if holder == nil && p.refusals == 0 && p.hedging.call != nil { // it went straight to a secondary
		holder = p.hedging.call.peer
	}
	switch {
	case holder == nil || holder.Silent() >= ds.stallAfter+ds.allowances.since(p.began):
		w.heldSince = time.Time{}
	case w.heldSince.IsZero():
		w.heldSince = now
	case holder.Silent() < ds.stallAfter:
		ds.served(p, later(w.heldSince, w.sentAt), now)
	}
}

// overdue reviews a piece that is under way, and reports whether it must now fail.
func (ds *deadlines) overdue(p *piece, now time.Time) bool {
	ds.follow(p, now)
	if now.Before(p.deadline) {
		return false
	}
	return p.restsForCopy() || !ds.waitsItsTurn(p, now, p.timeout()) || ds.leftBehind(p, now)
}

func (ds *deadlines) leftBehind(p *piece, now time.Time) bool {
	if now.Sub(p.watch.since) <= p.timeout()+timing.LongestWait {
		return false
	}
	lately := now.Add(-usualDeadline - ds.allowances.since(p.began))
	return !slices.ContainsFunc(ds.longWaits, func(answer peak) bool {
		sent := answer.at.Add(-answer.length)
		return !answer.at.Before(lately) && sent.Sub(p.watch.since) <= timing.LongestWait
	})
}

// waitsItsTurn reports whether a piece is to outlive some deadline. A forwarded one's sender keeps the count for its unit.
func (ds *deadlines) waitsItsTurn(p *piece, now time.Time, deadline time.Duration) bool {
	tooSoonToTell := now.Sub(p.watch.still.since) < (provingStalls+1)*ds.stallAfter
	// While a stall lasts, a gateway gives the piece back after its turn.
	keptSinceStall := !p.watch.still.since.IsZero() && !p.watch.heldSince.IsZero() &&
		now.Sub(p.watch.heldSince) > turnOf(ds.stallAfter)+2*maxBackoff
	deadline += ds.allowances.since(p.began)
	return now.Sub(p.began) < deadline || ds.held(p) || !p.forwarded() && (tooSoonToTell || keptSinceStall || ds.works(p.flow, now, deadline))
}

// works reports whether a flow's unit has been at work within a deadline, or within the time that it takes to show that.
func (ds *deadlines) works(f *flow, now time.Time, deadline time.Duration) bool {
	return now.Sub(f.workedAt) < max(deadline, (provingStalls+1)*ds.stallAfter)
}

// held reports whether a piece waits at its peer. That ends when an outage begins.
func (ds *deadlines) held(p *piece) bool {
	learning := p.began.Add(cluster.StallsAtMost * ds.stallAfter)
	return !p.watch.heldSince.IsZero() && p.refusedAt.Before(learning) && !p.began.Before(p.flow.failedAt)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
