package load

import (
	"slices"
	"sync"
	"time"
)

// Kind sorts requests by what they must wait for.
type Kind int

// The kinds.
const (
	// Reads need one copy.
	Reads Kind = iota
	// Rereads overlap a write that their client has in flight, and so may wait for it.
	Rereads
	// Writes need every current copy.
	Writes
	kinds
)

// KindStats describes one kind's requests. They count as in Stats, but only once they have ended.
type KindStats struct {
	Due, Done     int64
	Longest, P999 time.Duration
}

type kindBucket struct {
	due, done int64
	longest   time.Duration
	latencies histogram
}

func (b *kindBucket) add(o *kindBucket) {
	b.due, b.done, b.longest = b.due+o.due, b.done+o.done, max(b.longest, o.longest)
	b.latencies.merge(o.latencies)
}

func (b *bucket) kindStats() (all [kinds]KindStats) {
	for i, k := range b.kinds {
		all[i] = KindStats{Due: k.due, Done: k.done, Longest: k.longest, P999: min(k.latencies.percentile(0.999), k.longest)}
	}
	return all
}

// endedAs follows ended, for a success.
func (t *timeline) endedAs(kind Kind, due, end time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buckets[due/t.resolution].kinds[kind].due++
	b := &t.buckets[end/t.resolution].kinds[kind]
	b.done, b.longest = b.done+1, max(b.longest, end-due)
	b.latencies.add(end - due)
}

// writesInFlight is one client's.
type writesInFlight struct {
	mu    sync.Mutex
	slots []*slot
}

// sort returns the kind of a request that is about to be sent.
func (w *writesInFlight) sort(s *slot) Kind {
	w.mu.Lock()
	defer w.mu.Unlock()
	overlaps := func(write *slot) bool {
		a, b := &write.request, &s.request
		return a.Offset < b.Offset+b.Length && b.Offset < a.Offset+a.Length
	}
	switch {
	case s.request.Command != Read:
		w.slots = append(w.slots, s)
		return Writes
	case slices.ContainsFunc(w.slots, overlaps):
		return Rereads
	}
	return Reads
}

func (w *writesInFlight) remove(s *slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.slots = slices.DeleteFunc(w.slots, func(other *slot) bool { return other == s })
}
