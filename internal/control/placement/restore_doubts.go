package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A server that was away takes its copy for current, whatever the log has decided since. So for what the log
// decides of absent copies, a restore goes by the unit's newest record, in the backup or in any holder's catalog.

// recallDoubts marks a unit that was last known to be lost. It returns the copies that a declaration had set aside, and the others.
// Those stay as they were, so that their heads are still weighed (declared.go).
func (r *restoration) recallDoubts(u *Unit, copies []found) (declared []cluster.QuarantinedCopy, rest []found) {
	doubts := wire.DoubtsOf(&u.Unit, r.Name)
	at := r.line.fork.recordEpoch(u.Epoch, u.Accepted, cluster.Head{}, doubts)
	for _, c := range copies {
		if c.Standing != nil && c.Standing.Epoch > at {
			doubts, at = c.Doubts, c.Standing.Epoch
		}
	}
	if doubts == nil {
		doubts = &wire.Doubts{}
	}
	if doubts.Lost {
		u.Lost, u.Epoch = true, at
	}
	u.Awaited, u.Side = doubts.Awaited, doubts.Side
	if slices.ContainsFunc(copies, func(c found) bool { return c.Head.Epoch >= at }) { // it has been served since
		u.Side = nil
	}
	r.wentOnWithout[u.ID] = !slices.ContainsFunc(r.gone, func(name string) bool {
		return !slices.ContainsFunc(doubts.Declared, func(a wire.NamedQuarantinedCopy) bool { return a.Name == name && a.Declared })
	})
	for _, c := range copies {
		name := r.Name(c.server)
		i := slices.IndexFunc(doubts.Declared, func(a wire.NamedQuarantinedCopy) bool { return a.Name == name })
		switch {
		case c.Empty && c.Head == cluster.Head{}, c.heard() > at:
			rest = append(rest, c)
		case i >= 0:
			quarantined := doubts.Declared[i].QuarantinedCopy
			quarantined.Server = c.server
			declared = append(declared, quarantined)
		case u.awaits(name, c.heard()):
			declared = append(declared, cluster.QuarantinedCopy{Server: c.server, Incomplete: u.Incomplete, Declared: true})
		default:
			rest = append(rest, c)
		}
	}
	for _, a := range doubts.Declared {
		found := slices.ContainsFunc(declared, func(kept cluster.QuarantinedCopy) bool { return r.Name(kept.Server) == a.Name })
		if a.Declared && !a.Stale && !found { // a later restore may find it
			u.await(a.Name, at)
		}
	}
	return declared, rest
}

// showHeads records the heads of the copies that have yet to be weighed, as their servers would once they had joined.
// The primary so weighs them before it first serves, whatever becomes of those servers.
func (r *restoration) showHeads(u *Unit) {
	for _, c := range r.copies[u.ID] {
		quarantined := u.QuarantinedOn(c.server)
		unweighed := quarantined != nil && quarantined.Declared && !u.Lost
		// Without its term a head may seem to be ahead, and stop a sound unit. That is left to its server.
		if unweighed && c.Since != 0 && c.Head != (cluster.Head{}) {
			r.noteReturned(u, c.server, wire.Claim{Head: c.Head, Since: c.Since})
		}
	}
}

// hasUninformedCurrent reports whether the unit's newest record counts a copy whose own catalog is older than that record.
// Its server stopped between the log's decision and the next save, as the target of a move can while its source runs on.
//
// That shows as much as the copy's own catalog would have. The log counts a copy once it has the record's floor on disk, and
// the copy is found with at least that head. No head is of a later epoch, so no disk knows of a record that could have dropped it.
// A server that is gone or on an old disk could hide such a record, and lacksWrites has ruled those out. So could a fork.
func (r *restoration) hasUninformedCurrent(u *Unit, candidates []found) bool {
	copies := r.copies[u.ID]
	heardMore := func(than cluster.Epoch) bool {
		return slices.ContainsFunc(copies, func(c found) bool { return c.heard() > than })
	}
	for _, witness := range copies {
		record := witness.Standing
		if r.line.fork.at != 0 || record == nil || witness.Doubts == nil || heardMore(record.Epoch) {
			continue
		}
		for _, c := range candidates {
			hasFloor := c.Head != (cluster.Head{}) && c.Head.Compare(record.Floor) >= 0
			if hasFloor && slices.Contains(witness.Doubts.Current, r.Name(c.server)) {
				return true
			}
		}
	}
	return false
}

// tookOverUnsaved reports whether the newest copy has changes of an epoch that no catalog has, as just after a relief.
//
// Every acknowledged write is on the disk of a copy that was current, and all of those are found: no server is gone or on an old disk,
// and the last copy to know itself current is there. In one history, the furthest head has all that any other has.
func (r *restoration) tookOverUnsaved(copies []found) bool {
	if r.before(9) || r.line.fork.at != 0 || r.anyOld || len(r.gone) > 0 {
		return false
	}
	var latest cluster.Epoch
	for _, c := range copies {
		if c.Standing == nil || c.leftOut {
			return false
		}
		latest = max(latest, c.Standing.Epoch)
	}
	wasLastCurrent := func(c found) bool { return c.Standing.Current && c.Head != cluster.Head{} }
	return copies[0].Head.Epoch > latest && slices.ContainsFunc(copies[1:], wasLastCurrent)
}
