package traffic

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"causeway/internal/cluster/wire"
)

// A histogram has ten buckets to a decade, from 0.1 ms to 100 s, and one for the rest. Their numbers are part of the wire format.
const buckets = len(wire.Served{}.Took)

// bounds has the longest time in each bucket.
var bounds = func() (b [buckets]time.Duration) {
	steps, scale := [...]time.Duration{100, 125, 160, 200, 250, 320, 400, 500, 630, 800}, time.Microsecond
	for i := range b {
		if i > 0 && i%len(steps) == 0 {
			scale *= 10
		}
		b[i] = steps[i%len(steps)] * scale
	}
	b[buckets-1] = math.MaxInt64
	return b
}()

// firstBucket has, for each length in bits, the bucket of the shortest such time.
var firstBucket = func() (first [64]uint8) {
	for length := 1; length < len(first); length++ {
		i, _ := slices.BinarySearch(bounds[:], 1<<(length-1))
		first[length] = uint8(i)
	}
	return first
}()

func bucketOf(d time.Duration) uint8 {
	i := firstBucket[bits.Len64(uint64(max(d, 0)))]
	for d > bounds[i] {
		i++
	}
	return i
}

// mostCounted bounds each number that is added, so that an attach's cannot overflow a sum.
const mostCounted = 1 << 50

func sane[N ~int64](n N) N { return min(max(n, 0), mostCounted) }

// Add adds s to a sum.
func Add(sum, s *wire.Served) {
	sum.ReadBytes += sane(s.ReadBytes)
	sum.WrittenBytes += sane(s.WrittenBytes)
	sum.Time += sane(s.Time)
	sum.Unfinished += sane(s.Unfinished)
	sum.Longest, sum.Stalled = max(sum.Longest, sane(s.Longest)), max(sum.Stalled, sane(s.Stalled))
	for bucket, n := range &s.Took {
		sum.Took[bucket] += sane(n)
	}
	for code, n := range &s.Failed {
		sum.Failed[code] += sane(n)
	}
}

func sum(counts []int64) (total int64) {
	for _, n := range counts {
		total += n
	}
	return total
}

// Requests counts those that have ended.
func Requests(s *wire.Served) int64 { return sum(s.Took[:]) }

// Errors counts those that have failed.
func Errors(s *wire.Served) int64 { return sum(s.Failed[:]) }

// Within counts the requests that took no longer than a bucket's bound.
func Within(s *wire.Served, bound time.Duration) (count int64) {
	for bucket, n := range &s.Took {
		if bounds[bucket] <= bound {
			count += n
		}
	}
	return count
}

// MostWaited reports whether most requests succeeded, but only after a bucket's bound.
func MostWaited(s *wire.Served, bound time.Duration) bool {
	return 2*(Within(s, bound)+Errors(s)) < Requests(s)
}

// p99 errs upwards, by 28% at most.
func p99(s *wire.Served) time.Duration {
	slower := Requests(s) / 100
	for bucket := buckets - 1; bucket >= 0; bucket-- {
		slower -= s.Took[bucket]
		if slower < 0 {
			return min(bounds[bucket], s.Longest)
		}
	}
	return 0
}

// faults counts the errors that are the cluster's, and not a refusal that was due.
func faults(s *wire.Served) int64 {
	return Errors(s) - s.Failed[wire.Denied] - s.Failed[wire.Displaced] - s.Failed[wire.NotFound]
}

func longestWait(s *wire.Served) time.Duration { return max(s.Longest, s.Stalled) }
