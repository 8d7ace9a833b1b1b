package placement

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// A stray is a copy with data that the log cannot account for. It is set aside, so that
// `status` shows it, no resync or move overwrites it, and only an operator gives it up.
//
// Records name servers, and not disks. So when another disk turns up in a server's name, the
// record may say "stale" or "may delete" of a copy that the log has never seen. Such a copy is never
// deleted, as it may have blocks that the others lack. It may be resynced, which keeps those, if the unit
// has had one history since the disk left. But an accepted loss, a restore and a disk declared lost each
// went on without asking this disk. A copy from before one of those is a stray, whatever the record says.
//
// A restore and a declaration take no write back on purpose, so a stray from before one may have acknowledged writes
// that its unit lacks. So may any copy on another disk, if the disks that serve were reverted. Such a head is weighed, and the unit
// stops if it has more (replica/returned.go). Any other stray was left behind by a copy that had every acknowledged write, or by an operator's choice.
//
// A Join quarantines the disk's strays in the same entry, before anything can write to it.
// A server that comes back on the same disk, or never stopped, finds its strays itself (server/origin.go).

// Stray is such a copy. Incomplete is set unless its server knows that the unit was not, when it was last told.
type Stray struct {
	_ struct{} `cbor:",toarray"`

	Unit       cluster.UnitID
	Incomplete bool
	Written    cluster.Epoch
}

// Strays lists the strays on a joining server's disk.
func (s *State) Strays(from cluster.Identity, j *wire.Join) (strays []Stray) {
	if from.Role != cluster.Server {
		return nil
	}
	n := cmp.Or(s.named[from.Name], &Node{})
	otherDisk := n.missedBy(j)
	incomplete := distinct(slices.Clone(j.Incomplete))
	for _, id := range slices.Sorted(maps.Keys(j.Written)) {
		u := s.Unit(id)
		seen, behind := j.Behind[id]
		if !behind {
			seen = j.Seen
		}
		switch {
		case u == nil && s.Destroyed(id.Volume()):
		case u == nil, u.leavesOut(n.ID), otherDisk && (u.MayDelete(n.ID) || seen < max(u.Accepted, s.p.Restored, n.Declared)):
			_, listed := slices.BinarySearch(incomplete, id)
			strays = append(strays, Stray{Unit: id, Incomplete: listed, Written: j.Written[id]})
		}
	}
	return strays
}

// missedBy reports whether a joining disk knows nothing of the node's last start.
func (n *Node) missedBy(j *wire.Join) bool {
	return n.Boot != j.Boot && !slices.Contains(j.Earlier, n.Boot)
}

// DescribeDisk adds to a Join what the leader finds on comparing its disk with the log.
func (s *State) DescribeDisk(j *Join) {
	j.Strays, j.WeighBefore = s.Strays(j.From, &j.Join), s.p.Restored
	last := &Node{}
	for _, n := range s.p.Nodes { // a removed server joins as a new node, but its disks keep their past
		if n.Identity == j.From {
			last, j.WeighBefore = n, max(j.WeighBefore, n.OtherDisk)
		}
	}
	j.OtherDisk = last.missedBy(&j.Join) && len(j.Written) > 0
}

// IsStray reports whether a unit's record says nothing of a server's copy, or may let it lose writes that no other has.
func (s *State) IsStray(c wire.Claim, server cluster.NodeID) bool {
	u := s.Unit(c.Unit)
	if u == nil {
		return false
	}
	ahead := c.Head != cluster.Head{} && u.Counts(c.Head) // claims before format 6 have no head
	return u.leavesOut(server) || (ahead || !u.Covers(c.Epoch)) && u.QuarantinedOn(server) == nil
}

func (u *Unit) leavesOut(server cluster.NodeID) bool { return !u.Holds(server) && !u.MayDelete(server) }

// hasUnknownUnits reports whether a disk has units that the log never had, as one that a restore did
// not see may. There is no record in which to quarantine those.
func (s *State) hasUnknownUnits(j *Join) bool {
	return slices.ContainsFunc(j.Strays, func(c Stray) bool { return s.Unit(c.Unit) == nil && !s.Destroyed(c.Unit.Volume()) })
}

// takeStrays quarantines what a running server has found itself left with. It
// may have heard late, so the record decides whether each copy still is a stray.
func (t *txn) takeStrays(c *Change) {
	n := t.Node(c.From)
	if n == nil || n.Role != cluster.Server || n.Removed || n.Joined != c.Joined || t.before(5) {
		return
	}
	var strays []Stray
	for _, claim := range c.Claims {
		if t.IsStray(claim, n.ID) {
			strays = append(strays, Stray{Unit: claim.Unit, Incomplete: claim.Lacks, Written: claim.Head.Epoch})
		}
	}
	t.quarantineStrays(n, strays, n.OtherDisk)
}

func (t *txn) quarantineStrays(n *Node, strays []Stray, weighBefore cluster.Epoch) {
	for _, c := range strays {
		u := t.Unit(c.Unit)
		// A primary on another disk has lost its unit. Nothing touches its copy
		// until an operator accepts one, which quarantines the others. But a restore makes any
		// server the primary of a unit that waits, and must learn if that one has the newest copy.
		if u == nil || u.Primary == n.ID && !u.LostInRestore() || u.Current(n.ID) {
			continue
		}
		quarantined := cluster.QuarantinedCopy{Server: n.ID, Declared: u.awaits(n.Name, c.Written)}
		if kept := u.QuarantinedOn(n.ID); kept != nil && !kept.Spare {
			quarantined = *kept // of another disk, whose head still counts
		}
		mayBeAhead := c.Written != 0 && u.Accepted <= c.Written && c.Written < weighBefore
		if mayBeAhead {
			quarantined.Declared, quarantined.Stale, n.BackEarly = true, false, false
		}
		quarantined.Incomplete, quarantined.InUse, quarantined.LostAt, quarantined.Written = c.Incomplete && u.Accepted != 0, 0, 0, c.Written
		t.edit(u, func() {
			u.dropSource(n.ID)
			u.Quarantined, u.Strayed = append(withoutServer(u.Quarantined, n.ID), quarantined), t.p.Epoch
			if u.Target == n.ID {
				t.endMove(u)
			}
		})
	}
	t.decideAbout(n, ActionQuarantine, fact.Fact{Kind: fact.StraysQuarantined, Count: len(t.touched)})
}
