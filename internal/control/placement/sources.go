package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// A move finishes even if some blocks could not be read for the new copy, so that
// the rest of the unit has its two copies. The copy that leaves may be the only
// one with those blocks, so it stays on its server as one of the unit's Sources.
//
// A source that is given up is deleted only once the primary has saved those blocks in a file. Until its server
// reports a bare disk, nothing shows that this is done, or that the server has no such file itself. So its removal asks first.

// GiveUp deletes a server's copies that are kept as sources. It is refused whole
// if one of them has changed since the dry run.
type GiveUp struct {
	Server string
	Units  []Ref
}

// SourceRisks is the dry run of GiveUp. missing says what a unit's current copies lack.
func (s *State) SourceRisks(id cluster.NodeID, missing func(*Unit) fact.Fact) (risks []Risk) {
	for _, u := range s.UnitsWith(id, SourceCopy) {
		risks = append(risks, s.risk(u, fact.Fact{Kind: fact.RisksSource, Name: s.Name(id), Cause: new(missing(u))}))
	}
	return risks
}

// keepSource runs inside the edit that finishes a move.
func (t *txn) keepSource(u *Unit, lacks bool) {
	u.dropSource(u.Target)
	switch leaving := t.Node(u.Leaving); {
	case !lacks || leaving == nil:
	case !leaving.DiskLost || leaving.Failed: // a disk that failed may come back
		u.Sources = append(u.Sources, u.Leaving)
	case u.QuarantinedOn(u.Leaving) == nil && !t.before(5): // nothing waits for one that was declared lost, but it too may turn up
		u.Quarantined = append(slices.Clone(u.Quarantined), cluster.QuarantinedCopy{Server: u.Leaving, Incomplete: u.Incomplete, Declared: true, Stale: true})
	}
}

func (u *Unit) dropSource(id cluster.NodeID) {
	var rest []cluster.NodeID
	for _, source := range u.Sources {
		if source != id {
			rest = append(rest, source)
		}
	}
	u.Sources = rest
}

func (t *txn) giveUp(c *GiveUp) error {
	n, err := t.server(c.Server)
	if err != nil {
		return err
	}
	if len(c.Units) == 0 {
		return fmt.Errorf("%s keeps no such copy for missing blocks: see `causeway status`", n.Name)
	}
	var ids []cluster.UnitID
	for _, ref := range c.Units {
		if u := t.at(ref); u == nil || !slices.Contains(u.Sources, n.ID) {
			return errChanged(ref.Unit)
		}
		ids = append(ids, ref.Unit)
	}
	ids = distinct(ids)
	for _, id := range ids {
		u := t.Unit(id)
		t.editDropping(u, func() { u.dropSource(n.ID) })
	}
	n.GivenUp = !t.before(5)
	t.decideAbout(n, ActionGiveUp, fact.Fact{Kind: fact.SourcesGivenUp, Count: len(ids)})
	return nil
}
