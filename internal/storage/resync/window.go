package resync

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/wait"
)

const (
	// tolerated is the queueing delay that copies may add on the clients' path.
	tolerated = 250 * time.Microsecond
	// Where clients' own large requests make long queues, copies may add a share
	// of the mean delay over usualSpan, up to maxTolerated. A larger window then
	// carries them through the times when their answers wait behind such a request.
	usualSpan    = 2 * time.Second
	usualShare   = 4
	maxTolerated = 20 * time.Millisecond
	// One smallest piece may always be in flight, so that copies finish.
	minPiece, maxPiece = 8 << 10, 256 << 10
	// roundPieces is how many round trips are looked at together. Only the
	// quickest counts: a queue delays them all, and a busy CPU only some.
	roundPieces = 4
	// Where clients make no queues, several senders can make one even with their smallest windows. So after a
	// queue a sender rests for drainFor, and then for waryFor grows only every growEvery.
	drainFor, waryFor, growEvery = 10 * time.Millisecond, time.Second, 50 * time.Millisecond
	// newPathAfter is how long the smallest window must go on seeing a delay
	// before that is taken for the path's own, as after a detour.
	newPathAfter = 5 * time.Second
)

// Window bounds the bytes that copies have on their way to one server, so that
// they take the bandwidth that clients leave and build no queue in front of
// them. Pieces are answered on arrival, so one that took longer than the
// quickest has waited in a queue, on either machine or between them; and that
// is where clients' requests wait too.
type Window struct {
	turn  *semaphore.Weighted // held while a sender waits for room
	eased chan struct{}

	mu             sync.Mutex
	size, inFlight int
	base           delays // of this path with no queue
	least          delays // of the round's pieces so far
	pieces         int
	usual          time.Duration // the mean delay, weighted by how long each lasted
	queuedAt       time.Time     // when there last was a queue, though clients make none
	grewAt         time.Time
	heardAt        time.Time
	clearAt        time.Time // when the path last had no queue, or the window could shrink

	// While any of its jobs restores a second copy, the window is at least minimum: see share.go.
	restoring, minimum int
	claimedAt          time.Time
	lastTrip           time.Duration
	// forwarded is the bytes of clients' writes that are on their way to the server's learners.
	forwarded int
	arrivals  uint64
}

// delays are a piece's round trip, and its way out alone. The second includes
// the difference between two clocks, so only its changes mean anything.
type delays struct{ trip, out time.Duration }

func (d delays) min(o delays) delays { return delays{min(d.trip, o.trip), min(d.out, o.out)} }

// NewWindow returns a window of the smallest size.
func NewWindow() *Window {
	return &Window{turn: semaphore.NewWeighted(1), eased: make(chan struct{}, 1), size: minPiece}
}

// piece returns how many bytes to send at a time: so few that sending them
// at the window's rate does not look like a queue.
func (w *Window) piece() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	share := float64(tolerated) / float64(2*max(w.base.trip, tolerated))
	return min(max(int(share*float64(max(w.size, w.minimum))), minPiece), maxPiece)
}

// enter waits, in order of arrival, until there is room for a piece.
func (w *Window) enter(ctx context.Context, size int) error {
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.turn.Release(1)
	if rest := w.rest(); rest > 0 && !wait.Sleep(ctx, rest) {
		return ctx.Err()
	}
	for !w.take(size) {
		select {
		case <-w.eased:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *Window) rest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.restoring > 0 {
		return 0
	}
	return time.Until(w.queuedAt.Add(drainFor))
}

func (w *Window) take(size int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inFlight > 0 && w.inFlight+size > w.limit() {
		return false
	}
	w.inFlight += size
	return true
}

// leave gives a piece's room back.
func (w *Window) leave(size int) {
	w.mu.Lock()
	w.inFlight -= size
	w.mu.Unlock()
	wait.Signal(w.eased)
}

// Arrivals counts the pieces that the server has answered.
func (w *Window) Arrivals() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.arrivals
}

// observe takes a piece's delays. A queue counts only if both show it: the
// round trip alone may have met one on the way back, which other servers'
// copies made, and the way out alone may be a clock's drift.
func (w *Window) observe(now time.Time, d delays) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.base.trip > 0 {
		weight := float64(min(now.Sub(w.heardAt), d.trip, usualSpan)) / float64(usualSpan)
		w.usual += time.Duration(weight * float64(d.trip-w.base.trip-w.usual))
	}
	w.heardAt, w.arrivals = now, w.arrivals+1
	if w.pieces++; w.pieces == 1 {
		w.least = d
	}
	if w.least = w.least.min(d); w.pieces < roundPieces {
		return
	}
	w.pieces = 0
	if now.Sub(w.clearAt) > newPathAfter && w.size == minPiece {
		w.base = w.least
	}
	if w.least.trip < w.base.trip+tolerated/8 {
		w.base.out = w.least.out
	}
	limit := min(max(tolerated, w.usual/usualShare), maxTolerated)
	// If the base falls, it was measured with a queue, perhaps the window's own, and may still include one.
	queued := w.least.trip < w.base.trip-tolerated/8 || w.least.trip > w.base.trip+limit && w.least.out > w.base.out+limit
	w.base = w.base.min(w.least)
	if !queued || w.size > minPiece {
		w.clearAt = now
	}
	switch strict := limit == tolerated; {
	case queued:
		if w.size = max(w.size*3/4, minPiece); strict {
			w.queuedAt = now
		}
	case !strict || now.Sub(w.queuedAt) > waryFor || now.Sub(w.grewAt) >= growEvery:
		w.size, w.grewAt = min(w.size*9/8, maxInFlight), now
	}
}
