package replica

import (
	"time"

	"causeway/internal/cluster"
)

const (
	// TickEvery is the time that one Tick stands for. Waits are counted in ticks and not by the
	// clock, so a server that was itself paused or starved does not blame the others for the gap.
	TickEvery = 20 * time.Millisecond
	// pausesLast is how long a slow disk's pause is remembered.
	pausesLast = 10 * time.Second
	// askWorkEvery is how often a late follower is asked whether its disk finishes anything.
	askWorkEvery = 5 * TickEvery
)

// Tick counts the time that the replica has waited. ownDiskWaits says that
// this server's disk has work, and has finished none since the last tick.
func (r *Replica) Tick(now time.Time, ownDiskWaits bool) {
	e, p, c := &r.env, &r.primary, &r.clients
	e.now, e.ticking = now, false
	limit := e.Host.Settings().StallAfter
	p.stalled = p.leading && e.Host.DiskStalled()
	waiting := len(c.parked) > 0 || len(c.ranges.holds) > 0
	for _, f := range p.followers {
		f.tick(p.lastRead, ownDiskWaits, limit)
		p.stalled = p.stalled || f.required && f.stall.stuck >= limit
		waiting = waiting || f.owes(p.lastRead) && r.trust.trusted
	}
	if len(c.parked) > 0 {
		c.parkedFor += TickEvery
	}
	r.Step(now)
	if p.stalled || c.parkedFor >= limit {
		c.shed()
	}
	if waiting || p.stalled {
		e.wantTick()
	}
}

// stallTimer tells a follower that has stopped from one that is only slow.
type stallTimer struct {
	// stuck is how long it has owed answers and its server has given none, less the allowances for being slow.
	stuck time.Duration
	// waited is how much of that wait its server was heard from, with no allowances.
	waited time.Duration
	// What the last tick saw.
	acks      uint64
	work      uint32
	confirmed ReadNumber
}

// tick counts how long the follower has owed answers while its disk finished nothing.
// A disk that many units share can work for seconds before it comes round to this
// primary's changes. So a follower that is late is asked whether it finishes anyone's.
func (f *follower) tick(lastRead ReadNumber, ownDiskWaits bool, limit time.Duration) {
	t := &f.stall
	acks, work := f.peer.Progress()
	writing := f.required && f.state == streaming && f.unacked.Len() > 0
	worked := acks != t.acks || writing && work != t.work
	confirmed := f.state != opening && f.unacked.Len() == 0 && f.confirmed != t.confirmed
	t.acks, t.work, t.confirmed = acks, work, f.confirmed
	if worked {
		f.peer.Pauses().Note(f.now, t.waited)
	}
	if worked || confirmed || !f.owes(lastRead) {
		t.stuck, t.waited = 0, 0
		return
	}
	if writing && f.peer.Silent() < TickEvery { // so it is the disk that takes the time
		if t.waited%askWorkEvery == 0 {
			f.confirm(lastRead)
		}
		if t.waited += TickEvery; t.waited <= f.peer.Pauses().Grace(f.now, t.waited, limit) {
			return
		}
	}
	if t.stuck+TickEvery >= limit && t.waited < (cluster.StallsAtMost-1)*limit && f.peer.Silent() < limit*3/4 && f.peer.Trickling() {
		t.waited += TickEvery // the answers may be in the network's queue
		return
	}
	if !ownDiskWaits { // two disks that stop together are no reason to choose one
		t.stuck += TickEvery
	}
}

// Pauses remembers the longest time for which a disk has lately finished nothing and then carried on.
// An overloaded disk makes long pauses, so one that is a little longer is no sign that it has stopped.
// To go on without that copy would only add a resync to its load.
type Pauses struct {
	longest time.Duration
	at      time.Time
}

// Note takes a pause that has ended.
func (p *Pauses) Note(now time.Time, pause time.Duration) {
	if pause > 0 && (pause >= p.longest || now.Sub(p.at) > pausesLast) {
		p.longest, p.at = pause, now
	}
}

// Grace returns what to add to the limit, for a pause that has lasted so long.
func (p *Pauses) Grace(now time.Time, waited, limit time.Duration) time.Duration {
	if now.Sub(p.at)-waited > pausesLast {
		return 0
	}
	return min(4*p.longest, (cluster.StallsAtMost-1)*limit)
}
