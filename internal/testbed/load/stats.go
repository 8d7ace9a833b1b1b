package load

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"causeway/internal/frontend/nbd"
)

// Stats describes a window of time. Requests count where they ended.
type Stats struct {
	Duration time.Duration
	// Successes.
	Reads, Writes, Bytes int64
	// Due counts the ended requests that fell due in the window, wherever they ended.
	Due int64
	// Errors counts failed requests: those that the server answered with an
	// error, and the Dropped ones, whose connection ended.
	Errors, Dropped int64
	// Hangs counts connections given up after Config.Timeout without an answer.
	Hangs int64
	// FailedDials counts attempts to connect that failed. They delay requests, and fail none.
	FailedDials int64
	// ReadOnly counts those of them that gave a client that writes a read-only export.
	ReadOnly  int64
	LastError error
	// LongestStall is the longest latency of any request, failed or not, that
	// was due or in flight during the window. One that is still waiting counts
	// with its age so far.
	LongestStall time.Duration
	// Unsent is the ended requests' wait from when they were due until they were sent: for room
	// within the client's depth, or for a connection. Sent is their wait from then on, sockets included.
	Unsent, Sent Wait
	// Percentiles of the successes' latency, at most 1.6% too high.
	P50, P99, P999 time.Duration
	// Latencies counts the successes by latency, rounded up in the same way.
	Latencies map[time.Duration]int64
	// Kinds needs Config.Apart.
	Kinds [kinds]KindStats
}

// Wait is one part of some requests' latency.
type Wait struct{ Total, Longest time.Duration }

func (w *Wait) add(o Wait) { w.Total, w.Longest = w.Total+o.Total, max(w.Longest, o.Longest) }

// IOPS returns the successes per second.
func (s Stats) IOPS() float64 { return s.perSecond(float64(s.Reads + s.Writes)) }

// MiBps returns the MiB read and written per second.
func (s Stats) MiBps() float64 { return s.perSecond(float64(s.Bytes) / (1 << 20)) }

func (s Stats) perSecond(n float64) float64 {
	if s.Duration == 0 {
		return 0
	}
	return n / s.Duration.Seconds()
}

func (s Stats) String() string {
	return fmt.Sprintf("%.0f IOPS, %.1f MiB/s, p50 %v, p99 %v, longest stall %v, %d errors",
		s.IOPS(), s.MiBps(), s.P50.Round(time.Microsecond), s.P99.Round(time.Microsecond), s.LongestStall.Round(time.Microsecond), s.Errors)
}

type bucket struct {
	due, reads, writes, bytes, errors, dropped, hangs, failedDials, readOnly int64

	stall        time.Duration
	unsent, sent Wait
	lastError    error
	latencies    histogram
	kinds        [kinds]kindBucket
}

func (b *bucket) add(o *bucket) {
	b.due += o.due
	b.reads += o.reads
	b.writes += o.writes
	b.bytes += o.bytes
	b.errors += o.errors
	b.dropped += o.dropped
	b.hangs += o.hangs
	b.failedDials += o.failedDials
	b.readOnly += o.readOnly
	b.stall = max(b.stall, o.stall)
	b.unsent.add(o.unsent)
	b.sent.add(o.sent)
	if o.lastError != nil {
		b.lastError = o.lastError
	}
	b.latencies.merge(o.latencies)
	for i := range b.kinds {
		b.kinds[i].add(&o.kinds[i])
	}
}

func (b *bucket) stats(duration time.Duration) Stats {
	percentile := func(share float64) time.Duration { return min(b.latencies.percentile(share), b.stall) }
	return Stats{
		Duration: duration, Due: b.due, Reads: b.reads, Writes: b.writes, Bytes: b.bytes,
		Errors: b.errors, Dropped: b.dropped, Hangs: b.hangs, FailedDials: b.failedDials, ReadOnly: b.readOnly, LastError: b.lastError,
		Unsent: b.unsent, Sent: b.sent, Kinds: b.kindStats(),
		LongestStall: b.stall, P50: percentile(0.5), P99: percentile(0.99), P999: percentile(0.999), Latencies: b.latencies.byTop(),
	}
}

// timeline is one group's results, by time since the run's start.
type timeline struct {
	resolution time.Duration

	mu      sync.Mutex
	buckets []bucket
}

// waited records a wait in every bucket that it touches, and lets f amend the last.
func (t *timeline) waited(due, end time.Duration, f func(*bucket)) {
	first, last := int(due/t.resolution), int(end/t.resolution)
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.buckets) <= last {
		t.buckets = append(t.buckets, bucket{})
	}
	for i := first; i <= last; i++ {
		t.buckets[i].stall = max(t.buckets[i].stall, end-due)
	}
	f(&t.buckets[last])
}

func (t *timeline) ended(op Op, length int64, due, sent, end time.Duration, err error) {
	t.waited(due, end, func(b *bucket) {
		t.buckets[due/t.resolution].due++
		b.unsent.add(Wait{sent - due, sent - due})
		b.sent.add(Wait{end - sent, end - sent})
		if err != nil {
			b.errors++
			b.lastError = err
			if _, answered := errors.AsType[nbd.Errno](err); !answered {
				b.dropped++
			}
			return
		}
		b.latencies.add(end - due)
		if op == Read {
			b.reads++
		} else {
			b.writes++
		}
		if op == Read || op == Write {
			b.bytes += length
		}
	})
}

func (t *timeline) sum(into *bucket, begin, end time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := int(begin / t.resolution); i < min(int(end/t.resolution), len(t.buckets)); i++ {
		into.add(&t.buckets[i])
	}
}
