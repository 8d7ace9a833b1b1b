package cluster

import (
	"cmp"
	"slices"
)

// Head is a position in a unit's history of writes. Of two current copies,
// the one with the higher head holds all that the other does.
type Head struct {
	Epoch Epoch
	Seq   uint64
}

// Compare orders heads like cmp.Compare.
func (h Head) Compare(o Head) int {
	return cmp.Or(cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.Seq, o.Seq))
}

// Unit is the log's record of where a unit lives. Any change to it takes a new Epoch.
type Unit struct {
	ID     UnitID
	Epoch  Epoch
	Size   int64 // the volume's UnitSize
	Shared bool
	// Born is the epoch that created the unit.
	Born Epoch
	// Primary orders the unit's writes. Unless Lost, it holds every acknowledged write.
	Primary NodeID
	// Secondary is in another rack. Unless Degraded, it holds every
	// acknowledged write. It is never zero.
	Secondary NodeID
	// Degraded means that only Primary is current. Unless there is a Deputy, it is the approval to acknowledge writes alone.
	Degraded bool
	Deputy   *Deputy `cbor:",omitempty" json:",omitempty"`
	// FormerDeputy, from level 9, has a closed log of writes that Secondary lacks. It is nil while there is a Deputy.
	FormerDeputy *FormerDeputy `cbor:",omitempty" json:",omitempty"`
	// Further are the copies beyond two, each in a rack of its own. The first FurtherCurrent of them hold every
	// acknowledged write, and none does while Degraded. The list is never changed in place. See copies.go.
	Further        []NodeID `cbor:",omitempty" json:",omitempty"`
	FurtherCurrent int      `cbor:",omitempty" json:",omitempty"`
	// Lent, from level 9, marks the record that follows a deferred drop. Only the drop's holder is given it, so any other node
	// may get it long after its epoch, and must take it only from a holder that has used it.
	Lent bool `cbor:",omitempty" json:",omitempty"`
	// Unconfirmed, from level 9, has the current copies wait for the dropped one while that is MayBeAhead.
	Unconfirmed *UnconfirmedDrop `cbor:",omitempty" json:",omitempty"`
	// Floor is a head that each current copy is known to have reached, so a
	// restarted one that is below it is on an old disk. It alone can rise within an Epoch.
	Floor Head
	// Lost is set when the only current copy came back on an old or empty
	// disk. Nobody serves, copies or deletes the unit until that is resolved.
	Lost bool
	// Lacking is set while Primary, the only current copy, has said that its
	// disk lacks writes. It serves nothing until it has had this cleared.
	Lacking bool
	// Accepted is the epoch at which an operator last told Primary to serve what it has,
	// whatever writes the floor and the gateways' receipts show it to lack.
	Accepted Epoch
	// Swapped is the last of those that shut the volume's clients out. It is here, and not only on
	// the volume, so that a gateway which has the record from a server routes no earlier connection to that copy.
	Swapped Epoch `cbor:",omitempty"`
	// Inherited is how far into a clone's unit its parent reaches, in whole blocks. It never changes.
	Inherited int64 `cbor:",omitempty" json:",omitempty"`
	// Rollback is the volume's last. It sets Swapped too.
	Rollback Rollback `cbor:",omitzero" json:",omitzero"`
	// Incomplete is set once an operator has accepted a copy that was empty or
	// partly filled. A chunk that the unit does not have is then an error, not zeros.
	Incomplete bool `cbor:",omitempty"`
	// InUse, unless zero, is how much of an Incomplete unit its volume then reached into. Nothing beyond that was lost.
	InUse int64 `cbor:",omitempty"`
	// LostAt, unless zero, is the acceptance at which an Incomplete unit last lost chunks. Zero stands for Accepted.
	LostAt Epoch `cbor:",omitempty" json:",omitempty"`
	// Quarantined lists the copies that an operator passed over in accepting another, or that the log cannot account for.
	// Nothing changes or deletes one, even on Secondary, until an operator says so.
	Quarantined []QuarantinedCopy `cbor:"Aside,omitempty" json:"Aside"`
	// Awaited lists the servers whose copies were set aside by a `disk-lost`, and then forgotten.
	Awaited []Awaited `cbor:",omitempty"`
	// Side, while Lost, limits which copies are offered to an operator. It is set if two restores went on without each other's servers.
	Side *Side `cbor:",omitempty"`
	// Sources have left the unit, but keep their copies: those may have blocks that
	// could not be read for the copies that replaced them.
	Sources []NodeID `cbor:",omitempty"`
	// Dropped lists the last few servers whose copies a decision has made needless. No other may delete one.
	Dropped []NodeID `cbor:",omitempty"`
	// Rival is set when a current copy's server joins while its last process may still be running elsewhere.
	// It is the epoch of that join, and is cleared once every gateway has heard of it.
	Rival Epoch `cbor:",omitempty"`
	// Target is receiving the unit in order to replace Leaving, which is
	// one of its Copies, or zero if the unit is to have one more. Target is not a current copy.
	Target, Leaving NodeID
	// Paused stops the copying to Target, which keeps what it has.
	Paused bool
}

// QuarantinedCopy is a copy that has been set aside. Incomplete is as its unit was until then.
type QuarantinedCopy struct {
	Server     NodeID
	Incomplete bool `cbor:",omitempty"`
	// InUse and LostAt, unless zero, are as its unit's were too.
	InUse  int64 `cbor:",omitempty"`
	LostAt Epoch `cbor:",omitempty" json:",omitempty"`
	// Declared is set until its head has been shown, if the unit went on without it: its disk was declared lost, or missed a restore.
	Declared bool `cbor:",omitempty"`
	// Stale is set if the unit had already gone on without it, so that its head says nothing of acknowledged writes.
	Stale bool `cbor:",omitempty"`
	// Head and Since take its place once the disk has turned up. They are how far the copy had come, and in which term.
	Head  Head  `cbor:",omitzero"`
	Since Epoch `cbor:",omitempty"`
	// Shown is the epoch that recorded them.
	Shown Epoch `cbor:",omitempty"`
	// Spare is set if it was the only current copy until a move replaced it. The log frees it once two copies are current.
	Spare bool `cbor:",omitempty"`
	// Second is set if an operator went back to another copy, and this one was set aside beside the primary's.
	Second bool `cbor:",omitempty"`
	// NotServing is set, from level 7, if it was not current when another copy was accepted. Its server need not hear of that to stop.
	NotServing bool `cbor:",omitempty" json:",omitempty"`
	// LedUntil is set, from level 7, if it was the primary's when another copy was accepted. It is the epoch of that. Only advice rests on it.
	LedUntil Epoch `cbor:",omitempty" json:",omitempty"`
	// Uncompared is set, from level 7, if it was current when a loss was accepted, and has not served since,
	// or if a restore cannot rule that out. Only advice rests on it.
	Uncompared bool `cbor:",omitempty" json:",omitempty"`
	// Written is the epoch of its last write, if a Join or a restore has shown that.
	Written Epoch `cbor:",omitempty"`
}

// Side is the part of a cluster whose copies are offered for a whole volume. It never changes once it is in a record.
type Side struct {
	// Servers names those with its best copy of the unit. There are none if it has no copy.
	Servers []string `cbor:",omitempty"`
	// Head is that copy's, and Restored is the last restore of that side. By these a later restore knows a better copy on a disk that returns.
	Head     Head
	Restored Epoch `cbor:",omitempty"`
}

// Awaited goes by the name, which is on the disk: a server that was removed joins again under a new ID.
type Awaited struct {
	Server string
	// Declared is no earlier than the declaration.
	Declared Epoch
}

// QuarantinedOn returns the quarantined copy on a server, or nil.
func (u *Unit) QuarantinedOn(id NodeID) *QuarantinedCopy {
	if i := slices.IndexFunc(u.Quarantined, func(a QuarantinedCopy) bool { return a.Server == id }); i >= 0 {
		return &u.Quarantined[i]
	}
	return nil
}

// Retained lists the servers that must keep a copy although it has no part in serving the unit.
func (u *Unit) Retained() (ids []NodeID) {
	for _, a := range u.Quarantined {
		ids = append(ids, a.Server)
	}
	return append(ids, u.Sources...)
}

// Current reports whether the log counts the server's copy as holding every acknowledged write.
func (u *Unit) Current(id NodeID) bool {
	further := slices.Contains(u.Further[:u.FurtherCurrent], id)
	return !u.Lost && (id == u.Primary || id == u.Secondary && !u.Degraded || further)
}

// Contested reports whether a server's earlier process may still be serving the unit. Nobody else serves it meanwhile.
func (u *Unit) Contested() bool { return u.Rival > u.Accepted }

// Holds reports whether the server keeps any copy of the unit, current or not.
func (u *Unit) Holds(id NodeID) bool {
	return id != 0 && (u.HasCopy(id) || id == u.Target || slices.Contains(u.Retained(), id))
}

// Covers reports whether the record can speak for a copy that one of an earlier epoch spoke for: no loss has been accepted since.
func (u *Unit) Covers(since Epoch) bool { return u.Accepted <= since }

// MayDelete reports whether the log has told the server to delete its copy.
func (u *Unit) MayDelete(id NodeID) bool { return slices.Contains(u.Dropped, id) }
