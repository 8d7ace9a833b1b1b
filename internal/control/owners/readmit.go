package owners

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Readmit lets an identity that is barred or outdated write again.
type Readmit struct {
	Name, Identity string
}

// Readmit applies an operator's readmission.
func (t Change) Readmit(v Volume, c *Readmit) error {
	if t.before(6) {
		return t.readmit5(v, c)
	}
	o := &v.Ownership
	unknown := t.UnlistedOn(v.Name)
	if cluster.IsAddress(c.Identity) { // the operator speaks for the client that has it now, but any that a restore has forgotten may move there
		if t.unlistedFor(v).mayBeOutdated(c.Identity) {
			return fmt.Errorf("since the managers were restored, an outdated client of volume %s could return at any address, so %s cannot be readmitted: "+
				"give that client a tag and readmit /TAG, or run `causeway volume release %[1]s --no-bar` once all clients have unmounted", v.Name, c.Identity)
		}
		unknown = nil
	}
	outdated := func(e ClientRecord) bool { return e.Identity == c.Identity && v.Outdates(e) }
	listed := o.bars(c.Identity) || slices.ContainsFunc(t.clients.ClientTables[v.Name], outdated) || t.tagIsOutdated(t.clients.ClientTables[v.Name], v, c.Identity, 0)
	hashed := t.unhash(v.Name, c.Identity)
	reader := t.readmitSnapshotReader(c)
	if !listed && !hashed && !unknown.mayBeOutdated(c.Identity) {
		if reader { // its cache of the volume itself, if it has one, stays listed
			return nil
		}
		return fmt.Errorf("%q is not barred from volume %s: `causeway volume show %[2]s` lists those that are", c.Identity, v.Name)
	}
	t.hashEarlierRuns(v, c.Identity)
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		// A guest that is not outdated stays. It may be saved, and the next write must outdate it.
		return r.Forget(func(e ClientRecord) bool { return outdated(e) || e.Identity == c.Identity && t.lost(e) && !e.Guest })
	})
	t.readmitTag(v, c.Identity)
	unknown.clear(c.Identity)
	o.Barred = slices.DeleteFunc(slices.Clone(o.Barred), func(barred string) bool { return barred == cluster.Principal(c.Identity) })
	t.decide(v, fact.Fact{Kind: fact.Readmitted, Other: c.Identity})
	return nil
}

// OutdatedConnections returns an identity's outdated connections to a volume whose ends the log has not heard of.
func (s View) OutdatedConnections(id cluster.VolumeID, identity string) (open []cluster.Writer) {
	v, _ := s.cluster.VolumeByID(id)
	for _, e := range s.clients.ClientTables[v.Name] {
		if e.Identity == identity && v.Outdates(e) && !s.lost(e) {
			open = append(open, e.Writer)
		}
	}
	return open
}
