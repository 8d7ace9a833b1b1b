package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Only a primary knows for how long its own disk has kept it waiting. It cannot have itself dropped, since the copy that
// stays must vouch for itself. So it tells its secondaries, which ask the log as they would for any stalled primary.
//
// It refuses nothing for that: no copy may be able to take over, and then its reads must go on and its writes wait.
// Safety does not rest on the word. It can only lead to an ordinary Degrade, which drops the speaker.
//
// Much sooner, the same word has a secondary keep its tail. A Sweep takes a primary that answers to have stored the last changes,
// and a deputy's log would otherwise begin above that primary's disk.

// keepTailEvery is well below the time between two sweeps.
const keepTailEvery = 20 * TickEvery

// unstored is a head that the primary's disk has yet to reach, and since when its secondaries have heard nothing of that.
type unstored struct {
	head  cluster.Head
	since time.Time
}

// tellStuck runs at each tick. diskWaited is how long this server's disk has had work and finished none.
func (p *primary) tellStuck(diskWaited time.Duration) {
	if !p.leading || p.local.durable == p.local.submitted {
		return
	}
	waited := max(diskWaited, p.Store.Overtaken(p.rec.ID))
	if waited < stuckTimes*p.Host.Settings().StallAfter || p.now.Sub(p.toldStuck) < askWorkEvery {
		p.keepTails()
		return
	}
	p.toldStuck = p.now
	p.sayStuck(waited)
}

// keepTails speaks only while no later change does, so a disk that merely has a queue costs no message.
func (p *primary) keepTails() {
	if p.local.durableHead == p.local.head || p.rec.Alone() {
		return
	}
	if p.unstored.head != p.local.head {
		p.unstored = unstored{p.local.head, p.now}
	}
	if p.due(p.unstored.since.Add(keepTailEvery)) {
		p.unstored.since = p.now
		p.sayStuck(0)
		p.wantTick()
	}
}

func (p *primary) sayStuck(waited time.Duration) {
	for _, f := range p.followers {
		if f.isSecondary() && f.state == streaming && f.unacked.Len() == 0 {
			p.out.push(Stuck{f.id, wire.Stuck{Session: f.session, For: waited}})
		}
	}
}

// stuckTimes StallAfter is the least that a primary waits. That is longer than for a secondary, so two late copies do not race.
const stuckTimes = cluster.StallsAtMost + 2

const (
	// takeoverSyncs may add to that wait: one that was under way as the primary's disk stopped, the new primary's two, and one if its journal must grow.
	takeoverSyncs = 4
	// stuckSyncs tell a stuck disk from one that is as slow as this.
	stuckSyncs = 6
)

// stuckAfter is how long a primary's disk may keep it waiting. Where disks are so slow that the patience has reached its bound,
// it leaves time for the takeover, by this disk's syncs.
func (e *env) stuckAfter() time.Duration {
	stallAfter, patience, sync := e.Host.Settings().StallAfter, e.Host.Patience(true), e.Store.SyncTime()
	takeover := min(takeoverSyncs*sync, patience-stuckSyncs*sync)
	return max(patience-max(takeover, stallAfter), stuckTimes*stallAfter)
}

// PrimaryIsStuck takes that word from the named server. This copy's disk may have been nearly as slow, so it judges by its own patience.
func (r *Replica) PrimaryIsStuck(now time.Time, from string, word wire.Stuck) {
	if !r.Follows(from, word.Session) {
		return
	}
	if r.local.tail.idle = false; word.For >= r.env.stuckAfter() {
		r.failover.stuckUntil = now.Add(HintLasts)
		r.Step(now)
	}
}
