package traffic

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster/wire"
)

const (
	// keptHarms lets the managers learn of ten minutes of harm that came while they were away.
	keptHarms = 600
	// A Harm names so many clients, and an answer has so many Harms.
	namedInHarm, harmsInAnswer = 16, 30
)

// Table has a row for each client of each volume. Its zero value is ready. No request takes its lock.
type Table struct {
	mu    sync.Mutex
	rows  map[wire.Use]*row
	total wire.Served
	// seconds is total.Time, which would overflow.
	seconds float64
	sampled time.Time
	summary wire.Traffic
	harms   []harm // oldest first
}

type harm struct {
	wire.Harm
	at time.Time
}

func (t *Table) row(use wire.Use, began time.Time) *row {
	if t.rows == nil {
		t.rows = map[wire.Use]*row{}
	}
	if t.rows[use] == nil {
		t.rows[use] = &row{began: began}
	}
	return t.rows[use]
}

// Open follows a connection's meter, until that is closed and its requests have finished.
func (t *Table) Open(now time.Time, use wire.Use, m *Meter, c Connection) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.row(use, now)
	if r.connections() == 0 { // its errors count from when it connected
		r.errors = 0
	}
	r.conns = append(r.conns, &metered{Connection: c, meter: m})
}

// Add takes an attach's last sample. With no Use it counts only in the total.
func (t *Table) Add(now time.Time, use wire.Use, s *wire.Served) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.count(s)
	if use != (wire.Use{}) {
		Add(&t.row(use, cmp.Or(t.sampled, now)).current, s)
	}
}

func (t *Table) count(s *wire.Served) {
	Add(&t.total, s)
	t.seconds += t.total.Time.Seconds()
	t.total.Time = 0
}

func (t *Table) gather(r *row) {
	for _, c := range r.conns {
		s := c.meter.take()
		c.answered = c.answered || Requests(&s) > 0
		Add(&r.current, &s)
		t.count(&s)
	}
}

// Total returns all that was ever counted, and the requests' whole time.
func (t *Table) Total() (total wire.Served, seconds float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.rows {
		t.gather(r)
	}
	Add(&total, &t.total)
	total.ReadBytes, total.WrittenBytes = t.total.ReadBytes, t.total.WrittenBytes // which may exceed mostCounted
	return total, t.seconds
}

// Sample ends a second, and returns what all clients got in it. attaches counts the attaches that are heard now, busy or not.
func (t *Table) Sample(now time.Time, attaches map[wire.Use]int) (all wire.Served) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for use := range attaches {
		t.row(use, now)
	}
	summary, harmed := wire.Traffic{Harms: t.summary.Harms}, wire.Harm{}
	for use, r := range t.rows {
		t.gather(r)
		r.attaches = attaches[use]
		last := &r.end(now).Served
		Add(&all, last)
		state := r.state()
		summarise(&summary, use, r, state)
		hurt := wire.Hurt{Use: use, Errors: faults(last), Longest: longestWait(last)}
		late := hurt.Longest >= wire.Late || state == wire.ClientSlowed && hurt.Longest >= frame
		if hurt.Errors > 0 || late && state != wire.ClientBacklogged {
			harmed.Hurt = append(harmed.Hurt, hurt)
			harmed.Errors, harmed.Longest = harmed.Errors+hurt.Errors, max(harmed.Longest, hurt.Longest)
			harmed.Serious = harmed.Serious || hurt.Errors > 0 || r.slowed()
		}
		if len(r.conns) == 0 && !r.worthListing() {
			delete(t.rows, use)
		}
	}
	t.summary, t.sampled = summary, now
	if len(harmed.Hurt) > 0 {
		t.keep(now, harmed)
	}
	return all
}

func summarise(sum *wire.Traffic, use wire.Use, r *row, state wire.ClientState) {
	recent := r.recent()
	rates := recent.rates()
	sum.Rates, sum.Longest = sum.Plus(rates), max(sum.Longest, r.harmfulWait())
	connections := r.connections()
	sum.Clients, sum.Connections = sum.Clients+min(connections, 1), sum.Connections+connections
	switch state {
	case wire.ClientFailing:
		sum.Failing++
	case wire.ClientSlowed:
		sum.Slowed++
	}
	if rates.Bytes() > sum.BusiestBytes {
		sum.Busiest, sum.BusiestBytes = use, rates.Bytes()
	}
}

func (t *Table) keep(now time.Time, h wire.Harm) {
	t.summary.Harms++
	h.Seq, h.Clients = t.summary.Harms, len(h.Hurt)
	slices.SortFunc(h.Hurt, wire.WorstFirst)
	h.Hurt = slices.Clone(h.Hurt[:min(len(h.Hurt), namedInHarm)])
	t.harms = append(t.harms[max(0, len(t.harms)+1-keptHarms):], harm{h, now})
}

// Summary is as of the last sample.
func (t *Table) Summary() wire.Traffic {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.summary
}

// Harms returns the first few after a Seq.
func (t *Table) Harms(now time.Time, after uint64) (harms []wire.Harm) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.harms {
		if h.Seq > after && len(harms) < harmsInAnswer {
			h.Age = now.Sub(h.at)
			harms = append(harms, h.Harm)
		}
	}
	return harms
}

// Activities returns the rows as of the last sample, in no order.
func (t *Table) Activities() (all []wire.Activity) {
	var conns [][]*metered
	t.mu.Lock()
	for use, r := range t.rows {
		if !r.worthListing() {
			continue
		}
		recent := r.recent()
		conns = append(conns, slices.Clone(r.conns))
		all = append(all, wire.Activity{Use: use, Rates: recent.rates(), P99: p99(&recent.Served),
			Longest: longestWait(&recent.Served), Errors: r.errors, Connections: r.connections(), State: r.state()})
	}
	t.mu.Unlock()
	for i := range all { // each takes a system call
		for _, c := range conns[i] {
			all[i].HeldUp = max(all[i].HeldUp, c.HeldUp())
		}
	}
	return all
}
