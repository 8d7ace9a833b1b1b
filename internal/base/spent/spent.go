// Package spent says where requests' time goes. It follows a random sample of them through named phases, and adds each
// one's phases up with those of the requests that took about as long. So a typical request and a very slow one can
// each be attributed, which a histogram for each phase cannot do. See journal/design/where-a-requests-time-goes.md.
package spent

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// OneIn is how many requests there are for each one that is traced.
	OneIn = 8
	// maxPhases fits a Phase in the low bits of a time.
	maxPhases = 8
	// The first band ends at shortest, and each other one at twice the last. The final one has no end.
	shortest, bands = 62500 * time.Nanosecond, 18
	// small is the longest request that is counted as small.
	small = 64 << 10
)

// Phase is a place in a Table's list of names. A request begins in the first.
type Phase uint8

// Table has the totals of one kind of process.
type Table struct {
	born   time.Time
	phases []string
	// kinds is indexed by whether the requests write, and whether they are large.
	kinds [2][2]kind
}

type kind [bands]struct {
	requests atomic.Uint64
	spent    [maxPhases]atomic.Int64
}

// NewTable returns a table with up to eight phases.
func NewTable(phases ...string) *Table {
	return &Table{born: time.Now(), phases: phases}
}

// Trace follows one request. A nil one does nothing. Any goroutine may call it: if the parts of a request are in
// different phases, the request is in the one that was entered last.
type Trace struct {
	born time.Time
	kind *kind
	// at is when the present phase began, with that phase in its low bits.
	at    atomic.Int64
	spent [maxPhases]atomic.Int64
}

// Begin returns nil for most requests.
func (t *Table) Begin(writes bool, bytes int64) *Trace {
	if rand.Uint32()%OneIn != 0 { // a count would keep step with a client's pattern
		return nil
	}
	return t.begin(writes, bytes)
}

func (t *Table) begin(writes bool, bytes int64) *Trace {
	index := func(yes bool) int {
		if yes {
			return 1
		}
		return 0
	}
	r := &Trace{born: t.born, kind: &t.kinds[index(writes)][index(bytes > small)]}
	r.at.Store(r.now())
	return r
}

func (r *Trace) now() int64 { return int64(time.Since(r.born)) &^ (maxPhases - 1) }

// Enter ends the present phase, unless it is this one.
func (r *Trace) Enter(p Phase) {
	if r != nil && Phase(r.at.Load()%maxPhases) != p {
		r.lap(p)
	}
}

func (r *Trace) lap(next Phase) {
	now := r.now()
	was := r.at.Swap(now | int64(next))
	r.spent[was%maxPhases].Add(now - was&^(maxPhases-1))
}

// Move counts up to so much of a phase that has ended as another. It is for time that another process has measured.
func (r *Trace) Move(from, to Phase, d time.Duration) {
	if r != nil {
		moved := max(min(int64(d), r.spent[from].Load()), 0)
		r.spent[from].Add(-moved)
		r.spent[to].Add(moved)
	}
}

// End adds the request to its table. It is called once.
func (r *Trace) End() {
	if r == nil {
		return
	}
	r.lap(0)
	var spent [maxPhases]int64
	var total int64
	for p := range spent {
		spent[p] = max(r.spent[p].Load(), 0) // two goroutines' laps may have crossed
		total += spent[p]
	}
	band := &r.kind[min(bits.Len64(uint64(max(total-1, 0)/int64(shortest))), bands-1)]
	band.requests.Add(1)
	for p, d := range spent {
		if d > 0 {
			band.spent[p].Add(d)
		}
	}
}
