package replica

import (
	"time"

	"causeway/internal/cluster"
)

// deleteAfter is how long a copy outlives its place in the record, so that a
// primary that has moved away can finish the writes that it has in flight.
const deleteAfter = 2 * time.Second

// Replica is one server's copy of one unit. It is not safe for concurrent use.
//
// It hands each event to the part that it concerns, and decides which role the
// copy plays. Each part uses only those above it in this list.
type Replica struct {
	env      env
	log      proposer   // requests to the log
	local    local      // the ops given to the store
	trust    trust      // whether the copy has every acknowledged write
	compared comparison // the copies that have less than it
	receiver receiver   // the session that the copy follows
	relief   relief     // the deputy's log, as the copy takes it
	primary  primary    // the sessions that it leads
	clients  clients    // the gateways' requests
	failover failover   // when to ask that another copy be dropped

	handoverBy, deleteAt time.Time
	fetching             bool         // from a Fetch until FetchMore says no
	logged               cluster.Head // the highest floor that a manager has said that the log has
	stallsEnded          uint32       // see wire.Stall
	// shared has the heads that noteSharedHead has noted, by the server whose copy was set aside.
	shared map[cluster.NodeID]cluster.Head
}

// New returns the replica of a unit, as the store holds it. It does nothing until its first Step or Adopt.
func New(cfg Config, rec *Record) *Replica {
	r := &Replica{env: env{Config: cfg, rec: rec}}
	e := &r.env
	r.log = proposer{env: e}
	r.local = local{env: e, tail: tail{env: e}}
	r.local.head, r.local.writers = cfg.Store.State(rec.ID)
	r.local.durableHead, r.local.terms = r.local.head, cfg.Store.Terms(rec.ID)
	r.local.logsChanges, r.local.layers = cfg.Store.LogsChanges(rec.ID), cfg.Store.Layers(rec.ID)
	r.local.pendingReplicas = cfg.Store.PendingReplicas(rec.ID)
	r.local.agreed.startAt(r.local.head)
	r.local.salts = saltsOf(r.local.head, cfg.Store.LastVersions(rec.ID))
	r.trust = trust{env: e, log: &r.log, local: &r.local, trusted: bornHere(e)}
	r.compared = comparison{env: e, local: &r.local, trust: &r.trust}
	r.receiver = receiver{env: e, local: &r.local, trust: &r.trust, comparison: &r.compared}
	r.relief = relief{env: e, local: &r.local, trust: &r.trust, receiver: &r.receiver}
	r.primary = primary{env: e, log: &r.log, local: &r.local, trust: &r.trust}
	r.clients = clients{env: e, local: &r.local, trust: &r.trust, primary: &r.primary}
	r.failover = failover{env: e, log: &r.log, local: &r.local, trust: &r.trust, comparison: &r.compared,
		receiver: &r.receiver, primary: &r.primary, clients: &r.clients, relief: &r.relief}
	return r
}

// Next returns the next thing to do, or nil. It is valid until Next is called again.
// The caller may report further events before then, and must go on until it gets nil.
// Data that came with an event must stay valid as long.
func (r *Replica) Next() Output {
	for {
		if out := r.env.out.pop(); out != nil {
			return out
		}
		if !r.clients.resume() {
			return nil
		}
	}
}

// Adopt takes a record that is known to come from the log. It ignores nil, or one that is not newer.
func (r *Replica) Adopt(now time.Time, rec *Record) {
	if rec != nil && rec.Epoch > r.env.rec.Epoch {
		// The suspicions and pauses were all about the old record.
		old := r.env.rec
		r.noteSharedHead(rec)
		r.env.rec, r.env.now = rec, now
		if rec.stale(r.env.Self) && r.primary.leading { // before any rule sees a head that the gate will take back
			r.clients.stopLeading()
		}
		r.receiver.leaveDroppedPrimary()
		r.local.awaitDropped(old)
		r.trust.behind = nil
		r.failover.forget(old)
		r.relief.forget()
		r.compared.forget()
		r.log.pauses = pauses{}
		r.primary.retryNow()
	}
	r.Step(now)
}

// Step does whatever the record and the state call for. It may be called at any
// time, and must be when the log's word about another server has changed.
func (r *Replica) Step(now time.Time) {
	e := &r.env
	if e.now = now; e.dropped {
		return
	}
	r.local.markOldLearnersPending()
	r.local.markOldLoss()
	r.showHead()
	r.weighReturned()
	r.trust.judge()
	r.receiver.retry()
	r.relief.reviewDeputy()
	switch {
	case r.relief.gainsOnOldDisk():
		r.yield()
		r.relief.takeOnOldDisk()
	case e.isPrimary() && !e.rec.Lost && !e.rec.Contested():
		r.lead()
	default:
		r.yield()
	}
	r.failover.review()
	r.clients.reviewHold()
	r.advance()
	r.deleteIfUnplaced()
}

// lead makes the copy primary, and brings its followers into line with the record.
func (r *Replica) lead() {
	if !r.primary.leading {
		if r.awaitsHandover() || !r.relief.takeToLead() {
			return
		}
		r.receiver.close() // from here the old primary can get no consent
		r.relief.resume()
		r.primary.begin()
		r.handoverBy = time.Time{}
		r.weighReturned() // a trusted copy weighs only while it leads
		if !r.primary.leading {
			r.env.out.push(WantStep{})
			return
		}
	}
	r.primary.nameLimit()
	r.primary.reviewFollowers()
	if r.primary.awaitedPendingReplica() != 0 { // it orders nothing either, so that a restore finds its head as it was
		r.primary.complete = false
		return
	}
	r.primary.goAlone()
	r.primary.reviewPendingReplicas()
	r.primary.startLearners()
	r.reviewMissing()
}

// advance answers the requests that have every required copy's consent, and starts those that were parked.
func (r *Replica) advance() {
	r.primary.passGate()
	if !r.primary.leading {
		return
	}
	r.clients.finish()
	if r.env.isPrimary() {
		r.primary.hurryLearners()
		r.clients.beginConforming()
		r.clients.unpark()
	} else {
		r.yield()
	}
}

// deleteIfUnplaced ends the replica once the log has placed the unit elsewhere.
// The server then deletes the data only if the record says that it may.
func (r *Replica) deleteIfUnplaced() {
	switch e := &r.env; {
	case e.rec.Holds(e.Self):
		r.deleteAt = time.Time{}
	case r.deleteAt.IsZero():
		r.deleteAt = e.now.Add(deleteAfter)
		e.wantTick()
	case e.due(r.deleteAt):
		r.Remove()
	}
}

// Stop ends the copy's part in the unit, and leaves its data alone.
func (r *Replica) Stop() {
	r.env.dropped = true
	r.clients.stopLeading()
	r.receiver.close()
	r.local.tail.keep(0)
}

// Remove takes the log's word that the copy is no longer wanted.
func (r *Replica) Remove() {
	if !r.env.dropped {
		r.Stop()
		r.env.out.push(Delete{})
	}
}
