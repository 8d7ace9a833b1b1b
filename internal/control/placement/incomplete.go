package placement

import (
	"cmp"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// inUse returns the InUse of a unit that will be Incomplete once a server's copy is accepted.
// Too high a figure gives errors for bytes that were never written, but too low a one would give zeros for lost data.
func (s *State) inUse(u *Unit, server cluster.NodeID, h wire.Holding) int64 {
	v := s.volumes[u.ID.Volume()]
	switch quarantined := u.QuarantinedOn(server); {
	case v.SizesUnknown:
		return 0
	case u.incomplete(server, h):
	case quarantined == nil && h.Loss != 0 && h.Head.Epoch < u.Accepted: // it is of a history that the record has forgotten
	case quarantined == nil: // it is a whole copy of the present history, and lacks nothing new
		return u.InUse
	case quarantined.InUse != 0: // or of the history that it was set aside with
		return quarantined.InUse
	}
	return roundUp(v.Layout().Below(u.ID.Index(), v.Size), cluster.BlockSize)
}

// incompleteWith reports whether a unit will be Incomplete once a server's copy is accepted.
func (u *Unit) incompleteWith(server cluster.NodeID, h wire.Holding) bool {
	was := u.Incomplete
	if quarantined := u.QuarantinedOn(server); quarantined != nil {
		was = quarantined.Incomplete
	}
	// A unit is Lost when its primary is on another disk, whose copy may be of another history than the record.
	return was || h.Loss != 0 || u.incomplete(server, h) || u.Lost && u.Accepted != 0 && h.Incomplete
}

// lostAt returns a unit's LostAt once a server's copy is accepted. A whole copy has lost no more than its history had.
// Too early an epoch would serve a snapshot with chunks missing, so where the log does not know that history, the copy says.
func (s *State) lostAt(u *Unit, server cluster.NodeID, h wire.Holding) cluster.Epoch {
	logged := s.loggedLostAt(u, server, h)
	if s.Level() < 7 || u.incomplete(server, h) || !u.incompleteWith(server, h) {
		return logged
	}
	return cmp.Or(logged, h.LostAt)
}

// loggedLostAt is zero unless the log knows the copy's history.
func (s *State) loggedLostAt(u *Unit, server cluster.NodeID, h wire.Holding) cluster.Epoch {
	switch quarantined := u.QuarantinedOn(server); {
	case u.incomplete(server, h):
	case quarantined != nil:
		return quarantined.LostAt
	case u.Current(server) || h.Head.Epoch >= u.Accepted:
		return s.presentLostAt(u, server)
	}
	return 0
}

// presentLostAt is lostAt for a whole copy that the record takes to be of its own history. Only snapshots need it.
func (s *State) presentLostAt(u *Unit, server cluster.NodeID) cluster.Epoch {
	onAnotherDisk := u.Lost && server == u.Primary
	if !u.Incomplete || onAnotherDisk || len(s.SnapshotsOf(u.ID.Volume()).List) == 0 {
		return 0
	}
	return cmp.Or(u.LostAt, u.Accepted)
}

// lostAt is for a copy with a Standing that a restore quarantines.
func (c found) lostAt() cluster.Epoch {
	switch s := c.Standing; {
	case s.Quarantined:
		return c.LostAt
	case s.Current && s.Incomplete && c.Snapshot != 0:
		return cmp.Or(c.LostAt, s.Accepted)
	}
	return 0
}

// heedLosses marks what the copies themselves know to be incomplete. The catalogs that said so may be lost.
// A copy that loses chunks again loses its terms too, so it has lost none since its mark.
func (r *restoration) heedLosses(u *Unit, placed []found) {
	if len(placed) > 0 && placed[0].Loss != 0 {
		u.Incomplete, u.LostAt = true, cmp.Or(u.LostAt, placed[0].Loss)
	}
	for _, c := range r.copies[u.ID] {
		if quarantined := u.QuarantinedOn(c.server); quarantined != nil && c.Loss != 0 {
			quarantined.Incomplete, quarantined.LostAt = true, cmp.Or(quarantined.LostAt, c.Loss)
		}
	}
}
