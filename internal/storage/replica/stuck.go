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

// tellStuck runs at each tick. diskWaited is how long this server's disk has had work and finished none.
func (p *primary) tellStuck(diskWaited time.Duration) {
	if !p.leading || p.local.durable == p.local.submitted {
		return
	}
	waited := max(diskWaited, p.Store.Overtaken(p.rec.ID))
	if waited < stuckTimes*p.Host.Settings().StallAfter || p.now.Sub(p.toldStuck) < askWorkEvery {
		return
	}
	p.toldStuck = p.now
	for _, f := range p.followers {
		if f.isSecondary() && f.state == streaming && f.unacked.Len() == 0 {
			p.out.push(Stuck{f.id, wire.Stuck{Session: f.session, For: waited}})
		}
	}
}

// stuckTimes StallAfter is the least that a primary waits. That is longer than for a secondary, so two late copies do not race.
const stuckTimes = cluster.StallsAtMost + 2

// stuckAfter is how long a primary's disk may keep it waiting. Where disks are so slow that the patience
// has reached its bound, it leaves time for the syncs of the takeover.
func (e *env) stuckAfter() time.Duration {
	stallAfter := e.Host.Settings().StallAfter
	return max(e.Host.Patience(true)-stallAfter, stuckTimes*stallAfter)
}

// PrimaryIsStuck takes that word from the named server. This copy's disk may have been nearly as slow, so it judges by its own patience.
func (r *Replica) PrimaryIsStuck(now time.Time, from string, word wire.Stuck) {
	if r.Follows(from, word.Session) && word.For >= r.env.stuckAfter() {
		r.failover.stuckUntil = now.Add(HintLasts)
		r.Step(now)
	}
}
