package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why a copy can relieve its primary at every moment of its return.
//
// A refill has a copy forget its head, and the deputy's log is then of no use to it. So the copy that a deputy was named for is
// asked to catch up (catchup.go), however long it was away, and is told where the primary's tail begins. A copy that is further
// behind puts the session off, and takes the log as for a relief (relief.go). The primary asks again until its tail is enough.
// The copy is a prefix of the primary's history all the while. It is refilled only once it has shown that neither way helps it.
// A silence or a failed read shows no such thing, however long it lasts, since the log may serve afterwards. The primary
// relays for the copy, or else dismisses the deputy. The managers replace a copy that gains nothing, and leave it whole until then.
//
// Such a copy may have restarted. The primary holds its mark against its own, as each logged change does. So an old disk is a true
// prefix, which lacks only what it is then sent, or else it is refilled. journal/design/returning-through-the-log.md has the choices.

const (
	// returnLevel is the first at which a copy may put off a catch-up.
	returnLevel cluster.Level = 9
	// longestReturnPause bounds the primary's pause while the copy gains nothing. Thousands may be waiting their turn at one deputy.
	longestReturnPause = 16 * TickEvery
	// leastFreed is how much a refill must free on a full copy, so that its own overwrites find space.
	leastFreed = 8 * cluster.ChunkSize
	// chaseSilence is how long writers wait for a copy that has stopped gaining.
	chaseSilence = 2 * throttleSilence
)

// putsOff reports whether the copy refuses a session, so as to take the log first.
func (t *relief) putsOff(open *wire.Open) bool {
	mayUseTail := t.trust.trusted || t.rec.HasDeputy()
	switch {
	case open.TailFrom == nil || mayUseTail && t.local.head.Seq >= open.TailFrom.Seq:
		return false
	case t.rec.hasClosedLog(t.Self):
		if !t.putsOffForClosedLog(open) {
			return false
		}
	case !t.rec.MayRelieve(t.Self) || t.state == apartFromLog || t.mayBeHalfFilled():
		return false
	}
	if open.Added < t.added { // the primary has begun to count anew
		t.added = 0
	}
	t.free, t.added = t.free+open.Added-t.added, open.Added
	t.state, t.returning = behindLog, true
	t.out.push(WantStep{})
	return true
}

// describeReturn fills in the answer to an Open that has been put off.
func (t *relief) describeReturn(reply *wire.Opened) {
	reply.TakesLog, reply.Head, reply.Taken = true, t.local.head, t.taken
	if t.lacksSpace {
		reply.FullWith = t.storedBytes()
	}
}

func (e *env) storedBytes() (sum int64) {
	for _, bytes := range e.Store.LayerBytes(e.rec.ID) {
		sum += bytes
	}
	return sum
}

// charge returns the part of a page that counts against an operator's copy rates. Those bound what the copy gains on its primary.
// What only makes up for newer writes is free, as a learner's forwarded writes are, or writers could outrun any capped return.
func (t *relief) charge(size int) int {
	free := min(t.free, int64(size))
	t.free -= free
	return size - int(free)
}

// takeToReturn runs at each step while there is no cause to relieve the primary.
func (t *relief) takeToReturn() {
	if t.returning && t.state == behindLog {
		t.ask(toReturn)
	}
}

// chase is what a primary knows of the copy that takes the log.
type chase struct {
	// needsRefill is set from an answer which shows that, until the refill begins.
	needsRefill bool
	// seq is that of the copy's head, which was firstSeq when the chase began, and was last seen to move at movedAt. pause came after its last answer.
	seq, firstSeq  uint64
	began, movedAt time.Time
	pause          time.Duration
	// Writers may add as many changes as the copy lacked at first, up to the Seq freeUpTo. Beyond that they have credit for
	// half of the bytes that it takes. So it arrives, and the log need not fill up.
	freeUpTo      uint64
	taken, credit int64
	// added is the bytes of the changes since the chase began.
	added int64
}

// returnsThroughLog reports whether a stale copy does so if it can.
func (p *primary) returnsThroughLog(id cluster.NodeID) bool {
	return p.rec.MayRelieve(id) && p.Host.Level() >= returnLevel || p.rec.hasClosedLog(id)
}

// awaitsApproval reports whether the refill of the dropped copy must wait until the log has approved writes on one disk.
func (p *primary) awaitsApproval() bool {
	return p.chase.needsRefill && p.rec.HasDeputy() && !p.rec.Deputy.OnlyRepairs
}

// followReturn takes an answer that has begun no catch-up, to an Open in which the tail began at tailFrom.
func (p *primary) followReturn(id cluster.NodeID, tailFrom cluster.Head, code wire.Code, reply *wire.Opened) {
	tailHasMoved := tailFrom.Seq <= reply.Head.Seq && reply.Head.Seq < p.local.tailStart().Head.Seq
	isHalfFilled := !reply.Trusted && reply.Head == cluster.Head{} // one with a head has only left the session, and was asked again
	// The log's trims may lie behind writes that the copy has no space for. It could not relieve either, and a refill frees some.
	onlyRefillFits := reply.FullWith > 0 && p.storedBytes()+leastFreed <= reply.FullWith
	switch {
	case onlyRefillFits, code == wire.OK && (isHalfFilled || reply.Trusted && !tailHasMoved || !reply.Trusted && !p.rec.HasDeputy()):
		p.chase = chase{needsRefill: true}
		p.wantTick()
		return
	case code == wire.OK || reply.TakesLog:
		p.chase.note(p.now, reply, p.local.head)
		p.local.awaitAnew(id)
		p.noteChaseProgress(id, reply)
		p.fillAt = p.now.Add(p.chase.pause)
	default:
		p.fillAt = p.now.Add(p.nextRefillPause())
	}
	p.wantTick()
}

// note takes the copy's answer, and the primary's head.
func (c *chase) note(now time.Time, reply *wire.Opened, own cluster.Head) {
	switch its := reply.Head.Seq; {
	case c.began.IsZero() || its < c.seq:
		*c = chase{began: now, seq: its, firstSeq: its, freeUpTo: 2*own.Seq - min(its, own.Seq), pause: time.Millisecond}
	case its > c.seq:
		c.credit = min(c.credit+max(reply.Taken-c.taken, 0)/2, throttleAt)
		c.seq, c.movedAt, c.pause = its, now, time.Millisecond
	case now.Sub(c.movedAt) >= chaseSilence:
		c.pause = min(max(2*c.pause, TickEvery), longestReturnPause)
	}
	c.taken = reply.Taken
}

// spend takes a change that has been ordered. What writers add while the copy stands still is not held against them later.
func (c *chase) spend(head cluster.Head, size int) {
	if c.began.IsZero() {
		return
	}
	if c.added += int64(size + tailOverhead); head.Seq > c.freeUpTo {
		c.credit = max(c.credit-int64(size+tailOverhead), -cluster.ChunkSize)
	}
}

// holdsWriters reports whether writers have used up their share, and the copy is gaining.
func (c *chase) holdsWriters(now time.Time, own cluster.Head) bool {
	return own.Seq >= c.freeUpTo && c.credit <= 0 && now.Sub(c.movedAt) < chaseSilence
}

// noteChaseProgress tells the managers how the copy gains.
func (p *primary) noteChaseProgress(id cluster.NodeID, reply *wire.Opened) {
	missing, gained := p.local.head.Seq-min(reply.Head.Seq, p.local.head.Seq), reply.Head.Seq-p.chase.firstSeq
	p.leaveWord(wire.CopyProgress{Unit: p.rec.ID, To: id, Joined: reply.Joined, Compared: true, FromLog: true,
		Sent: reply.Taken, Left: int64(missing) * cluster.ChunkSize, PerChunk: min(reply.Taken/int64(max(gained, 1)), cluster.ChunkSize)})
}

// awaitAnew keeps the changes from now on for a copy that is about to take all earlier ones from the log.
func (l *local) awaitAnew(id cluster.NodeID) {
	t := &l.tail
	t.giveUp(id)
	t.awaited = append(t.awaited, awaitedCopy{id: id, since: l.now, from: l.head.Seq - min(l.head.Seq, uint64(l.agreed.unagreed.Len()))})
}
