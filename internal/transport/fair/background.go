package fair

import (
	"math"
	"time"
)

// Copies between servers are the lowest class. Their windows follow the same rule as clients', with a target below any
// client's. So they take what clients leave of a port or a disk, and make way as soon as a queue forms.
// journal/design/copies-below-clients.md says what each rule gains.

const (
	// spareTarget is below any client's. With no clients at either end, copies have idleTarget.
	spareTarget, idleTarget = 500 * time.Microsecond, 10 * time.Millisecond
	// Where large requests make queues anyway, the target is the mean queue over usualSpan, divided by usualTimes.
	usualSpan, usualTimes = 2 * time.Second, 4
	// Beside clients, a chunk may take the disks spareForDisks more than twice the least that one has.
	spareForDisks = 5 * time.Millisecond
	// A piece is up to a quarter of its window, within these bounds.
	leastSparePiece, mostSparePiece = 2 * Block, 1 << 20
	// A window that is smaller than one piece is kept by resting after each, for up to mostRest times its time.
	mostRest    = 7
	longestRest = 100 * time.Millisecond
)

// A unit on one copy must get its second however busy its servers are. Nobody knows a port's capacity, but a full port
// carries exactly that. So it is enough to compare the copies' bytes with all that either server carries. That counts
// all of a server's copies together, so many rebuilds at once still leave clients the rest.
const (
	keptShare = 0.25
	// ShareSpan is the time over which a share is measured.
	ShareSpan = 100 * time.Millisecond
	// No share is claimed in a longer queue than this. Links would take it for a fault.
	longestClaimed = 2 * lightTarget
	// firstClaim is where a claim starts, in a queue that leaves the window nothing.
	firstClaim = 4 * smallPiece
	// Copies may have besideWrites times as much under way as the forwarded writes.
	// Beyond a shortBacklog of those the disks' window is twice that. Below it, that would double the writers' waits.
	besideWrites, shortBacklog = 2.0 / 3, 6 << 20
)

// Stage is a part of a copy's way that has a window of its own.
type Stage int

// The stages.
const (
	Ports Stage = iota // a piece, until it has arrived
	Disks              // a chunk, from its read until it is stored
	Stages
)

// Load is what a server says of its clients to the copies that cross it.
type Load struct {
	// Serves is set if it has lately had any.
	Serves bool
	Need   Need
	// Share is the copies' part of its traffic, in their direction.
	Share float64
}

// With returns the load of both ends of a path. The lesser share counts, unless the greater delays light clients:
// a quarter of each of many senders' ports is more than all of one receiver's. The copies then still get a sixteenth at the other end,
// since those clients may be delayed by something else.
func (l Load) With(o Load) Load {
	if l.Share > o.Share {
		l, o = o, l
	}
	if o.Need >= Delayed {
		l.Share = min(o.Share, l.Share/keptShare)
	}
	return Load{l.Serves || o.Serves, max(l.Need, o.Need), l.Share}
}

// Background paces the copies from one server to another.
type Background struct {
	stages [Stages]stage
	gauge  Gauge
	load   Load
	// usual is the mean queue on both ways, as of heardAt.
	usual, heardAt time.Duration
	// diskBase is the least that a chunk has lately taken the disks.
	diskBase time.Duration

	// While restoring counts any unit on one copy, the ports' window is at least claim.
	restoring int
	claim     float64
	claimedAt time.Duration
	// Forwarded is the bytes of clients' writes that are on their way to the same learners, in the same queue.
	Forwarded int64
}

type stage struct {
	window
	restUntil time.Duration
}

// NewBackground returns a pacer that knows nothing of its path.
func NewBackground() *Background {
	b := new(Background)
	b.stages[Ports].size, b.stages[Disks].size = 2*leastSparePiece, 4*largePiece
	return b
}

// Restore is called as a copy begins, or ceases, to be one that keeps a share.
func (b *Background) Restore(begins bool) {
	if begins {
		b.restoring++
		return
	}
	b.restoring--
}

func (b *Background) limit(s Stage) float64 {
	size := b.stages[s].size
	if b.load.Need == Behind && s == Disks {
		size = min(size, largePiece)
	}
	switch {
	case b.restoring == 0:
		return size
	case s == Disks && b.Forwarded > shortBacklog: // a chunk waits behind it twice: as pieces, and to take its place
		return max(size, 4*largePiece+b.claim, 2*besideWrites*float64(b.Forwarded))
	case s == Disks: // the half chunk rounds it, since only whole ones enter
		return max(size, 4*largePiece+b.claim, besideWrites*float64(b.Forwarded)+largePiece)
	case !b.load.Serves: // a very narrow port has a queue of the links' own probes, to which an only copy must not give way
		size = max(size, smallPiece)
	}
	return max(size, b.claim, leastSparePiece, besideWrites*float64(b.Forwarded))
}

// Piece returns how many bytes to send at a time: so few that their own time on the wire does not look like a queue.
func (b *Background) Piece() int64 {
	part := float64(b.target()) / float64(2*max(b.gauge.base, 2*b.target()))
	return min(max(blocks(part*max(b.stages[Ports].size, b.claim)), leastSparePiece), mostSparePiece)
}

func (b *Background) target() time.Duration {
	switch {
	case b.load.Need == Behind:
		return heavyTargets[Behind] / 2
	case b.load.Serves:
		return min(max(spareTarget, b.usual/usualTimes), idleTarget)
	}
	return idleTarget
}

// Enter takes room for some bytes. If there is none, the caller tries again after the rest, or if that is zero, after a Leave.
func (b *Background) Enter(now time.Duration, s Stage, bytes int64) (entered bool, rest time.Duration) {
	w := &b.stages[s]
	if now < w.restUntil && b.restoring == 0 {
		return false, w.restUntil - now
	}
	if w.underWay > 0 && float64(w.underWay+bytes) > b.limit(s) {
		w.filledAt = now
		return false, 0
	}
	w.underWay += bytes
	return true, 0
}

// Leave gives back room that was taken at a time.
func (b *Background) Leave(now time.Duration, s Stage, bytes int64, since time.Duration) {
	w := &b.stages[s]
	w.underWay -= bytes
	excess := min(float64(bytes)/b.limit(s)-1, mostRest)
	w.restUntil = now + min(time.Duration(excess*float64(now-since)), longestRest)
}

// Arrived takes the answer to a piece, before its Leave.
func (b *Background) Arrived(bytes int64, trip Trip, load Load) {
	w := &b.stages[Ports]
	b.load = load
	queued, back := b.gauge.Queues(trip)
	weight := 1 - fade(min(trip.Returned-b.heardAt, trip.took()), usualSpan)
	b.usual, b.heardAt = b.usual+time.Duration(weight*float64(queued+back-b.usual)), trip.Returned
	w.learn(bytes, trip.took(), b.target()-queued, leastSparePiece/(mostRest+1))
	if w.size <= leastSparePiece {
		b.gauge.doubt(trip.took())
	}
	b.steerClaim(trip, queued)
}

// Stored takes a chunk that has landed, before its Leave. Of all that it took, some was the two disks'.
func (b *Background) Stored(bytes int64, took, disks time.Duration) {
	w := &b.stages[Disks]
	switch {
	case b.diskBase == 0 || disks < b.diskBase:
		b.diskBase = disks
	case w.underWay <= 4*largePiece: // so little is no queue: the base was that of smaller chunks
		b.diskBase += (disks - b.diskBase) / baseRise
	}
	target := diskTarget
	if b.load.Serves {
		target = spareForDisks
	}
	w.learn(bytes, max(took, 1), target+2*b.diskBase-disks, largePiece/2)
}

func (w *stage) learn(bytes int64, took, spare time.Duration, floor float64) {
	met := sample{bytes: float64(bytes), ahead: float64(w.underWay), took: took}
	w.size = w.towards(met, spare, took, floor)
}

// steerClaim waits until its last step can have shown.
func (b *Background) steerClaim(trip Trip, queued time.Duration) {
	now := trip.Returned
	if b.restoring == 0 || !b.load.Serves {
		b.claim = 0
		return
	}
	if now-b.claimedAt < ShareSpan+trip.took() {
		return
	}
	step := min(math.Sqrt(keptShare/b.load.Share), 2) // the root halves it, since a share is a noisy measure
	switch unused := b.stages[Ports].filledAt < b.claimedAt; {
	case queued > longestClaimed:
		b.claim *= min(step, float64(longestClaimed)/float64(queued))
	case step <= 1:
		b.claim *= step
	case !unused:
		proven := leastSparePiece * float64(idleTarget) / float64(max(b.gauge.base, 1)) // the path carries so much in that time
		b.claim = max(b.claim*step, min(firstClaim, proven), leastSparePiece)
	}
	b.claimedAt = now
}
