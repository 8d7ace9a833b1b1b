package replica

import (
	"time"

	"causeway/internal/cluster/wire"
)

// In a swap the old primary finishes the writes that it has ordered, and then says so. The heads are
// then equal. A new primary that began sooner would have the lower head and be dropped, which leaves
// the only copy on the very server that the swap was to relieve. So it waits for that word however
// long the link's queue is, unless the old primary is dropped, restarts or takes as long as a stalled copy may.
// In that last case it first asks the log to drop the old primary's copy, and allows StallAfter for that.
// Its own has every acknowledged write, and the gateways send the others again.
// Safety does not rest on the wait: a copy closes the session that it follows before it leads.

// awaitsHandover reports whether a primary whose copy is still wanted may yet finish.
func (r *Replica) awaitsHandover() bool {
	e, old := &r.env, r.receiver.following
	if old == nil || e.rec.Alone() || e.rec.stale(old.primary.ID) {
		return false
	}
	if r.receiver.replaced(old.primary.ID, old.session) { // no more of its writes are taken
		return false
	}
	if r.handoverBy.IsZero() {
		r.handoverBy = e.now.Add(e.Host.Patience(true))
		e.out.push(HandOver{old.primary.ID, wire.Close{Session: old.session, Record: e.rec.Signed}}) // it may be cut off from the log
	}
	e.out.push(Probe{old.primary.ID})
	if !e.rec.Current(old.primary.ID) && e.Host.Peer(old.primary.ID).Suspect() { // one that stays is needed, or must be dropped, in any case
		return false
	}
	if !e.due(r.handoverBy) {
		return true
	}
	ails := e.Host.DiskStalled() || e.Host.ProbeHangs() || e.Host.Slow() // so this copy could not serve alone
	if !e.rec.Current(old.primary.ID) || !r.trust.trusted || ails || e.due(r.handoverBy.Add(e.Host.Settings().StallAfter)) {
		return false
	}
	r.log.propose(Topic{wire.Degrade, wire.Stalled, old.primary.ID}, r.local.claimToDrop(old.primary.ID, wire.Stalled))
	return true
}

// AwaitsHandover reports whether the copy is a new primary that serves nothing only because the old one has yet to finish.
func (r *Replica) AwaitsHandover() bool { return !r.handoverBy.IsZero() }

// yield ends the copy's time as primary. In an orderly swap or move it first
// finishes the requests in flight, so that all heads end up equal.
func (r *Replica) yield() {
	e := &r.env
	r.handoverBy = time.Time{}
	r.clients.refuseParked()
	switch {
	case !r.primary.leading:
	case e.rec.Alone() || e.rec.Lost || e.rec.stale(e.Self):
		r.clients.stopLeading()
	case r.clients.inFlight() && !e.Host.DiskStalled():
		e.wantTick()
	default:
		r.primary.handOver()
		r.clients.stopLeading()
	}
}

// handOver tells the followers that no more writes will come, so that a new primary need not wait.
func (p *primary) handOver() {
	for _, f := range p.followers {
		if f.required && f.state != closed {
			p.out.push(HandOver{f.id, wire.Close{Session: f.session, Record: p.rec.Signed}})
		}
	}
}

// InSession reports whether the copy has a session with the named server, at either end.
func (r *Replica) InSession(with string, session wire.Session) bool {
	f := r.primary.in(session)
	return r.Follows(with, session) || f != nil && r.env.Host.Node(f.id).Name == with
}

// HandedOver takes a HandOver from the other end of a session that the copy is in, and the record in it if that is the log's.
// That end's word that it knows no such session comes here too.
func (r *Replica) HandedOver(now time.Time, session wire.Session, rec *Record) {
	if following, _ := r.Following(); following == session {
		r.receiver.close()
	}
	r.Adopt(now, rec)
}
