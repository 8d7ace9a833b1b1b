package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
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
		if s.isRival(merged, c.Destroyed.Restored) {
			names = append(names, in.From.Name)
		}
	}
	return names
}

// ranUnder returns a merged catalog's RanUnder.
func ranUnder(servers []Inventory) map[string]cluster.Epoch {
	restores := map[string]cluster.Epoch{}
	for _, in := range servers {
		if d := in.Catalog.Destroyed; d != nil && d.Restored != 0 {
			restores[in.From.Name] = d.Restored
		}
	}
	return restores
}

// isRival reports whether the last restore knew nothing of another.
func (s *State) isRival(merged *wire.Catalog, restored cluster.Epoch) bool {
	followed := func(v cluster.Survey) bool { return v.First == restored }
	return restored != 0 && restored < s.lastRestore(merged) && !slices.ContainsFunc(s.surveys(merged), followed)
}

// weighRivals sets a merged catalog's Rivals, RanUnder, Opposed and Disputed, and adds to its Spared.
// Which side has the higher epochs is chance, so a destruction counts alike on either: the volume is kept, and waits.
func (s *State) weighRivals(merged *wire.Catalog, servers []Inventory) {
	merged.Rivals, merged.Disputed = s.rivalServers(merged, servers), nil
	merged.RanUnder = ranUnder(servers)
	merged.Opposed = len(merged.Rivals) > 0 || s.isRival(merged, s.p.Restored)
	if !merged.Opposed {
		return
	}
	higher := cluster.Destroyed{Spans: certain(cmp.Or(merged.Destroyed, s.destroyed()))}
	for _, id := range keptByRivals(merged.Rivals, servers) {
		if higher.Has(id) && !slices.Contains(merged.Spared, id) {
			merged.Disputed = append(merged.Disputed, id)
		}
	}
	var lower []*cluster.Destroyed
	if s.isRival(merged, s.p.Restored) {
		lower = append(lower, s.destroyed())
	}
	for _, in := range servers {
		if slices.Contains(merged.Rivals, in.From.Name) {
			lower = append(lower, in.Catalog.Destroyed)
		}
	}
	spared := slices.Concat(merged.Spared, merged.Disputed)
	for _, in := range servers {
		for _, v := range in.Catalog.Volumes {
			destroyed := func(d *cluster.Destroyed) bool { return d.Has(v.ID) }
			if !higher.Has(v.ID) && !slices.Contains(merged.Spared, v.ID) && slices.ContainsFunc(lower, destroyed) {
				merged.Disputed = append(merged.Disputed, v.ID)
			}
		}
	}
	merged.Spared, merged.Disputed = distinct(spared), distinct(merged.Disputed)
}

// holdDisputed makes the units of each disputed volume wait.
func (r *restoration) holdDisputed() {
	if r.catalog == nil {
		return
	}
	for _, id := range r.catalog.Disputed {
		if v := r.volumes[id]; v != nil {
			r.deleted[id] = true
			r.note(fact.Fact{Kind: fact.DestroyedOnOneSide, Name: v.Name})
		}
	}
}

// trustWhole takes back that a unit is incomplete, where that was said only in a history which its copies had no part in.
// Their records are from after the acceptance, and yet know nothing of it.
func (r *restoration) trustWhole() {
	for u := range r.Units() {
		placed := slices.DeleteFunc(slices.Clone(r.copies[u.ID]), func(c found) bool { return c.Empty || c.server != u.Primary && c.server != u.Secondary })
		doubtful := func(c found) bool {
			s := c.Standing
			return s == nil || s.Incomplete || s.Accepted >= u.Accepted || s.Epoch < max(u.Accepted, c.Head.Epoch) || c.Head == cluster.Head{}
		}
		if !r.before(5) && len(placed) > 0 && !slices.ContainsFunc(placed, doubtful) {
			u.Incomplete, u.InUse = false, 0
		}
	}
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
	return distinct(ids)
}

func (r *restoration) fromRival(server string) bool {
	return r.catalog != nil && slices.Contains(r.catalog.Rivals, server)
}

// hasRivalData reports whether a rival's disk has data of a unit.
func (r *restoration) hasRivalData(u *Unit) bool {
	return slices.ContainsFunc(r.copies[u.ID], func(c found) bool { return c.rival && c.hasData() })
}
