// Package quota keeps clients to their volumes' limits. It has no locks, clocks or I/O, and no right answer rests on it.
//
// Each gateway or attach has a Bucket with the whole limit, so no request waits for another node's word. It tells one
// server's Ledger of what it has spent, and is told how long to pause so that all of them together keep to the limit.
// See journal/design/limits.md.
package quota

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
)

const (
	// burst is how much of a limit that went unused may be used later.
	burst = 100 * time.Millisecond
	// reportAfter is how much of a limit a sender spends before it says so. So a ledger gets 40 reports a second on a
	// limit, however many share it.
	reportAfter = 25 * time.Millisecond
	// A sender that keeps to its own bucket reports no more at once than longestSpan's worth, and one request of up to largestRequest.
	longestSpan    = 20 * time.Second
	largestRequest = 32 << 20
	// mostDebt bounds a pause on others' account, whatever they have reported. The limit holds while one request from each sender fits in it.
	mostDebt = time.Hour
)

// Key names a limit. One that is changed starts afresh.
type Key struct {
	Volume cluster.VolumeID
	Limit  cluster.Limit
}

// Use is what some requests count as.
type Use struct{ Bytes, Requests int64 }

// worth is the time in which a limit allows an amount.
func worth(amount, perSecond int64) time.Duration {
	if amount <= 0 || perSecond <= 0 {
		return 0
	}
	const longest = float64(24 * time.Hour) // so that no report overflows
	return time.Duration(min(float64(amount)/float64(perSecond)*float64(time.Second), longest))
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// debt is a pair of token buckets, as the times at which they are no longer overdrawn.
type debt struct{ bytes, requests time.Time }

func (d *debt) paidAt() time.Time { return latest(d.bytes, d.requests) }

// add counts requests that began at a time.
func (d *debt) add(began time.Time, l cluster.Limit, u Use) {
	earliest := began.Add(-burst)
	d.bytes = latest(d.bytes, earliest).Add(worth(u.Bytes, l.Rate))
	d.requests = latest(d.requests, earliest).Add(worth(u.Requests, l.IOPS))
}

// Bucket is one sender's part in a limit.
type Bucket struct {
	Key
	debt debt
	// unreported is what it has spent since a time.
	unreported Use
	since      time.Time
}

// Due returns when the next request may go.
func (b *Bucket) Due() time.Time { return b.debt.paidAt() }

// Reserve takes a request's turn, which must be due. It pays afterwards, so none is too large for a limit.
func (b *Bucket) Reserve(now time.Time, bytes int64) { b.debt.add(now, b.Limit, Use{bytes, 1}) }

// Spend counts a reserved request for the next report.
func (b *Bucket) Spend(now time.Time, bytes int64) {
	if b.unreported.Requests == 0 {
		b.since = now
	}
	b.unreported = Use{b.unreported.Bytes + bytes, b.unreported.Requests + 1}
}

// Refund gives back what is left of a turn that was reserved some time ago, and will not be spent.
func (b *Bucket) Refund(ago time.Duration, bytes int64) {
	b.debt.bytes = b.debt.bytes.Add(-max(worth(bytes, b.Limit.Rate)-ago, 0))
	b.debt.requests = b.debt.requests.Add(-max(worth(1, b.Limit.IOPS)-ago, 0))
}

// Report is what a sender has spent in the span of time that has just ended.
type Report struct {
	Key  Key
	Use  Use
	Span time.Duration
	// Client, from level 7, is the credential of the attach that says so. A gateway sets it, and leaves it empty in its own reports.
	Client string `cbor:",omitempty"`
}

func (r Report) began(now time.Time) time.Time { return now.Add(-min(max(r.Span, 0), longestSpan)) }

// plausible reports whether a sender that keeps to its own bucket could have spent so much.
func (r Report) plausible() bool {
	limit := r.Key.Limit
	return worth(r.Use.Bytes, limit.Rate) <= longestSpan+worth(largestRequest, limit.Rate) && worth(r.Use.Requests, limit.IOPS) <= longestSpan
}

// Report returns what the ledger should now be told, if anything.
func (b *Bucket) Report(now time.Time) (_ Report, ok bool) {
	u := b.unreported
	if max(worth(u.Bytes, b.Limit.Rate), worth(u.Requests, b.Limit.IOPS)) < reportAfter {
		return Report{}, false
	}
	b.unreported = Use{}
	return Report{Key: b.Key, Use: u, Span: now.Sub(b.since)}, true
}

// Pause takes the ledger's answer.
func (b *Bucket) Pause(now time.Time, pause time.Duration) {
	if pause > 0 {
		until := now.Add(pause)
		b.debt = debt{latest(b.debt.bytes, until), latest(b.debt.requests, until)}
	}
}

// Ledger adds up all senders' reports.
type Ledger struct {
	debts   map[Key]debt
	shares  map[Key]shares
	sweptAt time.Time
}

// Add takes a report, and returns how long its sender must pause: until all that is reported so far has been paid for.
// So senders that want more than they get take turns. But none waits for more than its share asks: see shares.
func (l *Ledger) Add(now time.Time, r Report) time.Duration {
	if l.debts == nil {
		l.debts, l.shares = map[Key]debt{}, map[Key]shares{}
	}
	if now.Sub(l.sweptAt) > longestSpan {
		l.sweptAt = now
		maps.DeleteFunc(l.debts, func(_ Key, d debt) bool { return now.Sub(d.paidAt()) > longestSpan })
		maps.DeleteFunc(l.shares, func(k Key, _ shares) bool { return l.debts[k] == debt{} })
	}
	d := l.debts[r.Key]
	last := now.Add(mostDebt)
	if !r.plausible() {
		last = latest(now.Add(longestSpan), d.paidAt())
	}
	d.add(r.began(now), r.Key.Limit, r.Use)
	if d.paidAt().After(last) {
		d = debt{last, last}
	}
	l.debts[r.Key] = d
	if l.shares[r.Key] == nil {
		l.shares[r.Key] = shares{}
	}
	return max(l.shares[r.Key].add(now, r, d.paidAt()).Sub(now), 0)
}

// shares keeps a client that makes up its reports from stopping the others. Each of the clients that are busy is owed half an
// equal part of the limit, and a gateway's plain clients count as one. The other half pays off any debt, so the limit holds.
//
// It has the time at which each has paid for its own reports out of its part.
type shares map[string]time.Time

// add returns when a report's sender may go on, which is no later than when all have paid.
func (s shares) add(now time.Time, r Report, allPaid time.Time) time.Time {
	maps.DeleteFunc(s, func(_ string, paid time.Time) bool { return now.Sub(paid) > burst })
	s[r.Client] = latest(s[r.Client], r.began(now))
	used := max(worth(r.Use.Bytes, r.Key.Limit.Rate), worth(r.Use.Requests, r.Key.Limit.IOPS))
	paid := s[r.Client].Add(min(used, mostDebt) * time.Duration(2*len(s)))
	if paid.After(allPaid) {
		paid = allPaid
	}
	s[r.Client] = paid
	return paid
}
