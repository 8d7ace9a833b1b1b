package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// Record returns the newest record that has arrived. It never changes.
func (r *Replica) Record() *Record { return r.env.rec }

// Stopped reports whether the copy has no further part in the unit.
func (r *Replica) Stopped() bool { return r.env.dropped }

// Serving reports whether requests may start.
func (r *Replica) Serving() bool { return r.primary.serving() }

// Awaited reports whether a client is known to wait for the unit, here or at its silent primary.
func (r *Replica) Awaited() bool {
	return r.clients.areWaiting() || r.env.now.Before(r.failover.silentUntil)
}

func (c *clients) areWaiting() bool {
	return c.inFlight() || len(c.parked) > 0 || len(c.ranges.holds) > 0
}

// Backlog returns how many of the copy's ops wait for a disk, here or on a follower.
func (r *Replica) Backlog() int {
	return int(r.local.submitted-r.local.durable) + r.clients.writes.Len()
}

// Partners lists the unit's other copies, current or stale, if this is one.
func (r *Replica) Partners() []cluster.NodeID {
	e := &r.env
	if !e.rec.listed(e.Self) {
		return nil
	}
	return slices.DeleteFunc(slices.Concat(e.rec.InSync, e.rec.Stale), func(id cluster.NodeID) bool { return id == e.Self })
}

// InDoubt reports whether the unit may have no good copy. A stale copy that is
// being filled knows of one, since only a trusted primary fills another.
func (r *Replica) InDoubt() bool {
	e := &r.env
	return e.rec.Lost || !r.trust.trusted && e.rec.Target != e.Self && (r.receiver.following == nil || e.rec.Current(e.Self))
}

// Report adds the copy's part to its server's report to the managers, and says whether it listed the unit.
//
// That includes the floor: a head that every current copy has reached. If all copies
// are reverted to an earlier state and no gateway remembers, only the log can tell.
// The managers may have missed it before the acknowledgement, or have forgotten it.
// So the floor goes with each report, until a manager answers that the log has it.
func (r *Replica) Report(status *wire.Status) (listed bool) {
	e := &r.env
	if g := r.local.writers.Highest(); writers.Overtakable(g) { // a made-up one would hide the others
		status.Generation = max(status.Generation, g)
	}
	if head := r.primary.reached(); r.unlogged(head) && e.rec.listed(e.Self) {
		status.Floors = append(status.Floors, wire.Floor{Unit: e.rec.ID, Epoch: head.Epoch, Seq: head.Seq})
		listed = true
	}
	if mayBeChosen := e.rec.Lacking || e.rec.keepsSpare() && !e.isPrimary(); e.rec.Lost || mayBeChosen && e.Host.Level() >= 9 {
		head := r.local.wholeUpTo()
		if e.rec.keepsSpare() && r.local.head == (cluster.Head{}) { // a spare from the middle of a salvaged log has less
			head = cluster.MaxHead(head, r.relief.salvage.after)
		}
		if head != (cluster.Head{}) {
			status.Lost = append(status.Lost, wire.Floor{Unit: e.rec.ID, Epoch: head.Epoch, Seq: head.Seq})
			listed = true
		}
	}
	if r.cannotRelieve() && e.Host.Level() >= 9 {
		status.LogsTaken = append(status.LogsTaken, e.rec.ID)
		listed = true
	}
	if wait, ok := r.waitsFor(); ok {
		status.Waits = append(status.Waits, wait)
		listed = true
		if !e.rec.listed(wait.For) {
			status.Awaited = append(status.Awaited, wait.For)
		}
	}
	if t := &r.relief; e.rec.MayRelieve(e.Self) && t.state == behindLog && t.attempt > 0 && !t.askedToReturn {
		status.Awaited = append(status.Awaited, e.rec.Deputy.Server)
		listed = true
	}
	if blocks := e.Store.Shortfall(e.rec.ID).Blocks; blocks > 0 {
		status.Missing = append(status.Missing, wire.Shortfall{Unit: e.rec.ID, Bytes: blocks * cluster.BlockSize})
		listed = true
	}
	listed = r.primary.reportBehind(status) || listed
	return r.primary.reportCopies(status) || listed
}

// Requires reports whether this primary acknowledges no write until a server has it.
func (r *Replica) Requires(id cluster.NodeID) bool {
	f := r.primary.follower(id)
	return f != nil && f.required
}

// UnloggedAlone returns an only copy's latest receipt, or the zero Receipt if the log is known to have its head.
func (r *Replica) UnloggedAlone() wire.Receipt {
	if receipt := r.primary.receipt(); r.primary.alone && r.unlogged(receipt.Head) {
		return receipt
	}
	return wire.Receipt{}
}

func (r *Replica) unlogged(head cluster.Head) bool {
	return r.env.rec.Raises(head) && head.Compare(r.logged) > 0
}

// Logged takes a manager's word that the log has a floor.
func (r *Replica) Logged(floor cluster.Head) { r.logged = cluster.MaxHead(r.logged, floor) }
