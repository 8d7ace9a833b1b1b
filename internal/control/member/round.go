package member

import (
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// round is one question to all the managers, and the sum of their answers.
type round struct {
	// entries has the highest receipt of each key. A zero one only asks.
	entries []wire.UnitReceipt
	places  map[entryKey]int // in entries
	waiting []waiting
	// unawaited is set if some request has gone on without it.
	unawaited bool
	// It has gathered since opened, until it is full: some request has all the company that it wants.
	opened time.Time
	full   bool

	question []byte
	outcomes []outcome // of the entries
	began    time.Time
	// waited leaves out the pauses of this process. It was counted at tickedAt, and will be again a tick later.
	waited, tick time.Duration
	tickedAt     time.Time
	// answers is how many managers have answered, of the majority that it needs.
	answers, majority int
	// logLag is the least that any of them has found.
	logLag time.Duration
}

type outcome struct {
	Outcome
	space [2]wire.Receipt // for Kept
}

// entryKey keeps apart the receipts of which one does not cover the other. See wire.Receipt.Covers.
type entryKey struct {
	unit         cluster.UnitID
	epoch, since cluster.Epoch
}

type waiting struct {
	waiter Waiter
	entry  int
	// tells is false for an ask.
	tells bool
	// post has its receipt too, if an outage has held it.
	post *post
	// poll asks about its unit too, if it is a read's ask and an outage has held it.
	poll *poll
	Terms
}

// add returns the receipt's entry. The replies that one process gets in one term are of one history, so the highest stands for all.
func (r *round) add(told wire.UnitReceipt) int {
	key := entryKey{told.Unit, told.Receipt.Head.Epoch, told.Receipt.Since}
	at, found := r.places[key]
	if !found {
		if r.places == nil {
			r.places = map[entryKey]int{}
		}
		at = len(r.entries)
		r.places[key], r.entries = at, append(r.entries, told)
	}
	e := &r.entries[at]
	e.Follows = cluster.MaxHead(e.Follows, told.Follows)
	if told.Receipt.Supersedes(e.Receipt) {
		e.Receipt = told.Receipt
	}
	return at
}

// noteCompany follows add. It reports whether the round may now be due sooner.
func (r *round) noteCompany(company int) (sooner bool) {
	if r.opened.IsZero() {
		r.opened, sooner = time.Now(), true
	}
	if !r.full && len(r.waiting) >= company {
		r.full, sooner = true, true
	}
	return sooner
}

// mayGather returns for how much longer.
func (r *round) mayGather(now time.Time) time.Duration {
	if r.full || len(r.waiting) == 0 {
		return 0
	}
	return gatherWithin - now.Sub(r.opened)
}

func (r *round) encode(joined cluster.Epoch) {
	q := wire.Round{Joined: joined, Receipts: r.entries}
	r.question = q.Append(make([]byte, 0, 128))
}

func (r *round) begin(now time.Time, joined cluster.Epoch, majority int) {
	r.encode(joined)
	r.outcomes = make([]outcome, len(r.entries))
	r.began, r.majority, r.logLag = now, majority, maxLogLag+longestHold
}

// send calls one manager, and returns the way to cancel that. answered gets nil if the call fails.
func (r *round) send(manager *link.Peer, answered func(*wire.RoundReply)) (cancel func()) {
	id := manager.Call(wire.KindRound, r.question, buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
		a := new(wire.RoundReply)
		if code != wire.OK || a.Parse(header, len(r.entries)) != wire.OK {
			a = nil
		}
		answered(a)
	})
	return func() { manager.Cancel(id) }
}

// count takes one manager's answer, and reports whether that makes a majority.
func (r *round) count(a *wire.RoundReply) (enough bool) {
	for i, kept := range a.Kept {
		o := &r.outcomes[i]
		switch {
		case kept.PastLimit:
			o.Verdict = PastLimit
		case kept.Refused:
			o.Verdict = max(o.Verdict, Refused)
		}
		if o.Kept == nil {
			o.Kept = o.space[:0]
		}
		if !slices.Contains(o.Kept, kept.Receipt) {
			o.Kept = append(o.Kept, kept.Receipt)
		}
	}
	r.answers, r.logLag = r.answers+1, min(r.logLag, a.LogLag)
	return r.answers == r.majority
}

// letGo returns all who wait, but for those that an outage holds.
func (r *round) letGo(o *outage) (over endings) {
	r.waiting = slices.DeleteFunc(r.waiting, func(w waiting) bool {
		goes := !o.holds(w)
		if goes {
			over, r.unawaited = append(over, ended{w.waiter, Outcome{Late, w.poll.receiptsOf(r.entries[w.entry].Unit)}}), true
		}
		return goes
	})
	return over
}

// eachKept lists the receipts of a round that has ended.
func (r *round) eachKept(f func(cluster.UnitID, wire.Receipt)) {
	for i, o := range r.outcomes {
		for _, kept := range o.Kept {
			f(r.entries[i].Unit, kept)
		}
	}
}

// ended is a wait that is over.
type ended struct {
	waiter  Waiter
	outcome Outcome
}

type endings []ended

func (es endings) deliver() {
	for _, e := range es {
		e.waiter.RoundEnded(e.outcome)
	}
}
