package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Two restores may each give up the servers of the other. Both clusters then take writes, and neither's epochs say which came later.
// Rebuild.Leap keeps their epochs apart, so a third restore sees the disks of the lower as left out by the higher, and sets
// their copies aside. But those may be the newer, so each unit of which they have data waits for an operator.

// MaxLeap bounds Rebuild.Leap.
const MaxLeap = 1 << 40

// rivalServers names those that last ran under a restore of which the last one knew nothing. A restore
// after a fork keeps no survey, so the one before it can pass for a rival. That costs only a wait, or a second deletion.
func (s *State) rivalServers(merged *wire.Catalog, servers []Inventory) (names []string) {
	for _, in := range servers {
		c := in.Catalog
		if c.Members == nil || c.Destroyed == nil { // an earlier release's restores kept no surveys
			continue
		}
		restored := c.Destroyed.Restored
		followed := func(v cluster.Survey) bool { return v.First == restored }
		if restored != 0 && restored < s.lastRestore(merged) && !slices.ContainsFunc(s.surveys(merged), followed) {
			names = append(names, in.From.Name)
		}
	}
	return names
}

// keptByRivals lists the volumes of which a rival's disk has data, and which its own side has not destroyed.
// Whoever destroyed one on the other side could not know what was written to it here, so that word does not hold.
func keptByRivals(rivals []string, servers []Inventory) (ids []cluster.VolumeID) {
	for _, in := range servers {
		if !slices.Contains(rivals, in.From.Name) {
			continue
		}
		for _, h := range in.Holdings {
			if !h.Empty && !in.Catalog.Destroyed.Has(h.Unit.Volume()) {
				ids = append(ids, h.Unit.Volume())
			}
		}
	}
	return ids
}

func (r *restoration) fromRival(server string) bool {
	return r.catalog != nil && slices.Contains(r.catalog.Rivals, server)
}

// hasRivalData reports whether a rival's disk has data of a unit.
func (r *restoration) hasRivalData(u *Unit) bool {
	return slices.ContainsFunc(r.copies[u.ID], func(c found) bool { return !c.Empty && r.fromRival(r.Name(c.server)) })
}
