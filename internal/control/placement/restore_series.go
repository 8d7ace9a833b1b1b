package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Two histories of a log cannot agree on who gives out which volume ID, and 32 bits are too few to leave that to chance.
// So each volume also has the series of its ID, which is 64 bits. A restore never takes volumes of two series for one:
//
//   - If one history has destroyed its volume, that says nothing of the other's.
//   - If both exist, it refuses. Copies are stored under the ID, so no cluster can have the two at once.

// startSeries is called wherever another history may begin. At least one of the numbers is random.
func (t *txn) startSeries(numbers ...cluster.Nonce) {
	if t.before(5) {
		return
	}
	t.p.Series = cluster.Series(t.p.Epoch) << 1
	for _, n := range numbers {
		t.p.Series ^= cluster.Series(n)
	}
}

// series returns that of a new volume.
func (t *txn) series() cluster.Series {
	if t.before(5) {
		return 0
	}
	return t.p.Series | 1
}

// claim is one disk's or the log's word on what a volume ID stands for.
type claim struct {
	series       cluster.Series
	volume, from string
}

// claims lists, for each ID, the word of those that know its series.
func (s *State) claims(servers []Inventory) map[cluster.VolumeID][]claim {
	all := map[cluster.VolumeID][]claim{}
	for _, v := range s.p.Volumes {
		if v.Series != 0 {
			all[v.ID] = append(all[v.ID], claim{v.Series, v.Name, "the managers' log"})
		}
	}
	for _, in := range servers {
		for _, v := range in.Catalog.Volumes {
			if v.Series != 0 {
				all[v.ID] = append(all[v.ID], claim{v.Series, v.Name, in.From.Name})
			}
		}
	}
	return all
}

// compareSeries sets a merged catalog's DestroyedIn, Spared and Clash. Each of the servers has a catalog of this cluster.
func (s *State) compareSeries(merged *wire.Catalog, servers []Inventory) {
	merged.DestroyedIn, merged.Spared, merged.Clash = s.p.DestroyedIn, nil, ""
	for _, in := range servers {
		merged.DestroyedIn = merged.DestroyedIn.With(in.Catalog.DestroyedIn...)
	}
	claims := s.claims(servers)
	for _, id := range slices.Sorted(maps.Keys(claims)) {
		all := claims[id]
		if merged.DestroyedIn.HasOther(id, all[0].series) && !merged.DestroyedIn.Has(id, all[0].series) {
			merged.Spared = append(merged.Spared, id)
			all = append(all, leftovers(servers, id, all[0].series)...)
		}
		if other := slices.IndexFunc(all, func(c claim) bool { return c.series != all[0].series }); other >= 0 {
			merged.Clash = cmp.Or(merged.Clash, fmt.Sprintf("%s, and %s", claimants(all, all[0]), claimants(all, all[other])))
		}
	}
}

// leftovers finds the disks that have yet to delete the data of another series' volume.
func leftovers(servers []Inventory, id cluster.VolumeID, own cluster.Series) (all []claim) {
	for _, in := range servers {
		c := in.Catalog
		stored := func(h wire.Holding) bool { return h.Unit.Volume() == id && !h.Empty }
		if c.Destroyed != nil && c.Destroyed.Has(id) && c.DestroyedIn.HasOther(id, own) && slices.ContainsFunc(in.Holdings, stored) {
			all = append(all, claim{0, "a destroyed volume", in.From.Name})
		}
	}
	return all
}

func claimants(all []claim, of claim) string {
	var names []string
	for _, c := range all {
		if c.series == of.series {
			names = append(names, c.from)
		}
	}
	return fmt.Sprintf("%s (in %s)", of.volume, words.And(names))
}

func checkClash(c *wire.Catalog) error {
	if c == nil || c.Clash == "" { // as in every entry before format 5
		return nil
	}
	return fmt.Errorf("two histories of the log gave one ID to %s: stop the servers that have one of them, restore a backup that lacks it, and name those servers as gone; "+
		"then copy the other volume out, delete it, empty the trash, and restore a new backup with all the servers", c.Clash)
}

// spare takes back the word that a volume was destroyed, where that was said of another series, or on the other side of opposite restores.
func (r *restoration) spare() {
	if r.catalog == nil {
		return
	}
	r.p.DestroyedIn = r.p.DestroyedIn.With(r.catalog.DestroyedIn...)
	for _, s := range []*State{r.State, r.backup} {
		d := s.destroyed()
		for _, id := range r.catalog.Spared {
			d.Remove(id)
		}
		s.p.Destroyed = d.Spans
	}
}
