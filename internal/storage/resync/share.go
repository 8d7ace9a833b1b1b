package resync

import (
	"math"
	"sync"
	"time"
)

// A window that shrinks at every queue gets nothing from a link that clients keep full. That suits a move. But a
// unit on one copy must get its second, so its window has a minimum that guarantees it a share of the link.
//
// Nobody knows a link's capacity. But a full link carries exactly its capacity, so it is enough to compare the
// copies' bytes with all that the primary's server sends, and with all that the learner's receives. The minimum
// rises while they are under the guaranteed share at either end, and falls otherwise. It counts all of a server's
// copies together, so that many rebuilds at once still leave clients the rest.

const (
	guaranteedShare = 0.25
	// shareSpan is the time over which a share is measured.
	shareSpan = 100 * time.Millisecond
	// leastMinimum is for waits that neither end's bytes explain: for a processor, or in a switch between them.
	leastMinimum = 128 << 10
	// A minimum that is too low starts from the size of the window, up to mostHeadStart. A larger one is left from an idle link.
	mostHeadStart = 1 << 20
	// From a round trip of this length, the minimum is steered too seldom to get the share.
	unsteerableTrip = time.Second
)

// shareMeter measures the copies' share of a server's traffic in one direction.
type shareMeter struct {
	total func() uint64 // bytes since the server started

	mu     sync.Mutex
	since  time.Time
	before uint64 // total, then
	copied int
	share  float64
}

// add counts a piece, and returns the share in the last span.
func (m *shareMeter) add(now time.Time, size int) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.copied += size; now.Sub(m.since) >= shareSpan {
		total := m.total()
		m.share = float64(m.copied) / float64(max(total-m.before, uint64(m.copied), 1))
		m.since, m.before, m.copied = now, total, 0
	}
	return m.share
}

// guarantee is called when a job that uses the window begins, or ceases, to restore a unit's second copy.
func (w *Window) guarantee(begins bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if begins {
		w.restoring, w.minimum = w.restoring+1, max(w.minimum, leastMinimum)
	} else if w.restoring--; w.restoring == 0 {
		w.size, w.minimum = minPiece, 0 // the base may have the minimum's own queue in it, and must be found again
	}
}

// claim steers the minimum by the lesser of the two ends' shares. Each step waits until the last can have shown.
func (w *Window) claim(now time.Time, trip time.Duration, share float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lastTrip = trip
	if w.restoring == 0 || now.Sub(w.claimedAt) < shareSpan+trip {
		return
	}
	if share < guaranteedShare {
		w.minimum = max(w.minimum, min(w.size, mostHeadStart))
	}
	// The root halves each step, since a share is a noisy measure.
	w.minimum = int(float64(w.minimum) * min(math.Sqrt(guaranteedShare/share), 2))
	w.minimum, w.claimedAt = min(max(w.minimum, leastMinimum), maxInFlight), now
}

// Forward counts clients' writes as they set out for the server's learners, and with a negative size as they land or are given up.
func (w *Window) Forward(size int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forwarded += size
}

// Forwarded returns what Forward has counted.
func (w *Window) Forwarded() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.forwarded
}

// limit returns the bytes that may be in flight. Forwarded writes wait in the same queue as the pieces, which on a narrow link
// is seconds long, too long to steer by. So urgent copies may have as much in that queue, and get half of what it carries.
// On a quicker link that would only double the writers' waits.
func (w *Window) limit() int {
	if w.restoring == 0 {
		return w.size
	}
	if w.lastTrip < unsteerableTrip {
		return max(w.size, w.minimum)
	}
	return max(w.size, w.minimum, w.forwarded)
}
