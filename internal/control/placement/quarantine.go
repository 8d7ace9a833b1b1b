package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// An operator who accepts one copy may be wrong about the others: a server that
// looked dead comes back, with the only copy of what the accepted one lacks. So
// the others are set aside as they are. Accepting one of them goes back to it,
// and quarantines the copies that served meanwhile. Only Discard gives one up.

// Discard gives up a server's copies that were set aside. It is refused whole
// if one of them has since been accepted, or set aside anew.
type Discard struct {
	Server string
	Units  []Ref
	// Whole lists the guarded snapshots that the leader has since found not to need those copies (guards.go).
	Whole []cluster.SnapshotID `cbor:",omitempty"`
}

// QuarantinedUnits returns the units of which a server has a quarantined copy, in the order of their IDs.
func (s *State) QuarantinedUnits(id cluster.NodeID) []*Unit { return s.UnitsWith(id, SetAside) }

// QuarantineChoice is the advice for a server that cannot go while it has copies set aside. Whatever else
// was given up on it, nothing shows that those are needless.
func QuarantineChoice(server string) string {
	return fmt.Sprintf("they may have writes that no other copy has, so look at them first (docs/runbook.md#compare-a-copy-that-was-set-aside): "+
		"`causeway node use-aside %s` goes back to them, and `causeway node discard-aside %[1]s` destroys them", server)
}

// Incomplete returns the units whose absent chunks are errors, in the order of their IDs.
func (s *State) Incomplete() []*Unit { return s.index.incomplete.sorted() }

// passedOver lists the copies that an acceptance quarantines, and the accepted one. Every current copy is kept, since any may have a
// bad block or lose its disk. So are the sources: the accepted copy may lack no blocks, and would release what the others still need.
func (u *Unit) passedOver() []cluster.NodeID {
	holders := slices.DeleteFunc(holdersOf(&u.Unit), func(id cluster.NodeID) bool { return slices.Contains(u.StandIns, id) })
	return append(holders, u.Sources...)
}

// quarantineFor quarantines the copies that may have what the accepted server's lacks, and makes that server the primary.
// The unit is left with two copies, and gets any more as if its volume had just asked for them. It runs inside edit.
func (t *txn) quarantineFor(u *Unit, accepted *Node, servers placer) {
	passed := holdersOf(&u.Unit)
	switch {
	case !t.before(5):
		passed, u.Sources = u.passedOver(), nil
	case !u.Degraded && accepted.ID != u.Primary && accepted.ID != u.Secondary:
		passed = passed[:1]
	}
	// No copy of a lost unit has served, so none is second to another. Its primary may have the worse.
	quarantined, goingBack := slices.Clone(u.Quarantined), u.QuarantinedOn(accepted.ID) != nil && !u.Lost && !t.before(5)
	for i, id := range passed {
		if u.QuarantinedOn(id) == nil && !slices.Contains(passed[:i], id) {
			kept := cluster.QuarantinedCopy{Server: id, Incomplete: u.Incomplete, Second: goingBack && id != u.Primary}
			kept.NotServing = !slices.Contains(u.CurrentCopies(), id) && !t.before(7)
			kept.Uncompared = !kept.NotServing && !goingBack && !t.before(7)
			if id == u.Primary && !u.LostInRestore() && !t.before(7) {
				kept.LedUntil = t.p.Epoch
			}
			if u.Current(id) {
				kept.InUse = u.InUse // zero before format 5
				kept.LostAt = t.presentLostAt(u, id)
			}
			quarantined = append(quarantined, kept)
		}
	}
	u.Quarantined = withoutServer(quarantined, accepted.ID)

	// With no other server to take the second copy, it waits for a Discard.
	secondary := servers.forAccepted(u, accepted)
	switch {
	case secondary != 0:
	case t.Node(u.Secondary).Rack != accepted.Rack:
		secondary = u.Secondary
	default:
		secondary = u.Primary
	}
	u.SetCopies([]cluster.NodeID{accepted.ID}, []cluster.NodeID{secondary})
}

func withoutServer(quarantined []cluster.QuarantinedCopy, id cluster.NodeID) (rest []cluster.QuarantinedCopy) {
	for _, a := range quarantined {
		if a.Server != id {
			rest = append(rest, a)
		}
	}
	return rest
}

func (t *txn) discard(c *Discard) error {
	n, err := t.server(c.Server)
	if err != nil {
		return err
	}
	if len(c.Units) == 0 {
		return fmt.Errorf("%s has no such copy set aside: see `causeway status`", n.Name)
	}
	if err := t.CheckNotShownSince(c); err != nil && !t.before(7) {
		return err
	}
	var ids []cluster.UnitID
	for _, ref := range c.Units {
		// Resyncs and moves change a unit's epoch, but not what was set aside.
		if u := t.Unit(ref.Unit); u == nil || u.QuarantinedOn(n.ID) == nil || max(u.Accepted, u.Strayed) > ref.Epoch {
			return errChanged(ref.Unit)
		}
		if err := t.guardQuarantined(t.Unit(ref.Unit), c.Whole); err != nil {
			return err
		}
		ids = append(ids, ref.Unit)
	}
	ids = distinct(ids)
	for _, id := range ids {
		u := t.Unit(id)
		t.editDropping(u, func() { u.Quarantined = withoutServer(u.Quarantined, n.ID) })
	}
	t.decideAbout(n, ActionDiscard, fact.Fact{Kind: fact.QuarantinedDiscarded, Count: len(ids)})
	return nil
}

func errChanged(id cluster.UnitID) error {
	return fmt.Errorf("unit %s has changed since the risks were listed, so nothing was done: run the command again", id)
}
