package placement

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// MergeCatalogs returns the newest of all that the servers' disks remember of this cluster's log.
// No revocation is ever lifted, so it has those of every catalog.
func (s *State) MergeCatalogs(servers []Inventory) *wire.Catalog {
	disks := slices.DeleteFunc(slices.Clone(servers), func(in Inventory) bool { return in.Join.Cluster != s.p.Cluster })
	servers = slices.DeleteFunc(slices.Clone(disks), func(in Inventory) bool { return in.Catalog == nil })
	var catalogs []*wire.Catalog
	for _, in := range servers {
		catalogs = append(catalogs, in.Catalog)
	}
	merged, volumes := &wire.Catalog{}, map[cluster.VolumeID]wire.Described{}
	ahead := &wire.Catalog{} // the newest of those that know something that this state does not
	var done []cluster.Done
	var revoked cluster.Revocations
	lists := []cluster.Revocations{s.Revoked()}
	vacated := map[string]bool{}
	for _, c := range catalogs {
		done, revoked, lists = cluster.LatestDone(done, c.Done), revoked.With(c.Revoked), append(lists, c.Revoked)
		for _, name := range c.Vacated {
			vacated[name] = true
		}
		if s.outranks(c.Epoch, merged.Epoch) {
			*merged = *c
		}
		if c.Epoch > ahead.Epoch && c.Destroyed != nil && !s.Knows(c.Epoch) {
			ahead = c
		}
		for _, v := range c.Volumes {
			if s.outranks(v.At, volumes[v.ID].At) {
				volumes[v.ID] = v
			}
		}
	}
	merged.Destroyed = ahead.Destroyed
	s.compareSeries(merged, servers)
	s.weighRivals(merged, servers)
	if ahead.Destroyed != nil {
		s.markDestroyed(volumes, ahead, merged.Spared)
	}
	merged.Volumes = slices.SortedFunc(maps.Values(volumes), func(a, b wire.Described) int { return cmp.Compare(a.ID, b.ID) })
	merged.Done, merged.Vacated, merged.Revoked = done, slices.Sorted(maps.Keys(vacated)), revoked
	merged.Choices, merged.Contested = mergeChoices(catalogs), cluster.Contested(lists...)
	s.addBranches(merged, catalogs)
	merged.Returned = descriptions(catalogs, func(at cluster.Epoch) bool { return at < s.lastRestore(merged) })
	s.doubtDone(merged, disks)
	if s.Knows(merged.Epoch) {
		merged.Processes = nil
		for _, n := range s.p.Nodes {
			if n.Role == cluster.Server && !n.Removed {
				merged.Processes = append(merged.Processes, wire.ProcessOf(&n.Node))
			}
		}
	}
	return merged
}

// outranks reports whether word from one epoch is to be preferred to word from another.
// What this state knows adds nothing to it, however high the epoch.
func (s *State) outranks(a, b cluster.Epoch) bool {
	if s.Knows(a) != s.Knows(b) {
		return s.Knows(b)
	}
	return a > b
}

// descriptions returns those from some epochs, oldest first.
func descriptions(catalogs []*wire.Catalog, wanted func(cluster.Epoch) bool) (all []wire.Described) {
	for _, c := range catalogs {
		for _, v := range c.Volumes {
			if wanted(v.At) && !v.Gone {
				all = append(all, v)
			}
		}
	}
	slices.SortFunc(all, func(a, b wire.Described) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.ID, b.ID)) })
	return slices.CompactFunc(all, func(a, b wire.Described) bool { return a.At == b.At && a.ID == b.ID })
}

// markDestroyed marks the volumes, of this state's and of those described, that a catalog knows to be gone.
// Every server hears of every deletion, so one catalog speaks for the whole cluster.
func (s *State) markDestroyed(volumes map[cluster.VolumeID]wire.Described, c *wire.Catalog, spared []cluster.VolumeID) {
	// A mixed set says nothing of a volume that was last heard of before its restore.
	mark := func(id cluster.VolumeID, heard cluster.Epoch) {
		if c.Destroyed.Has(id) && !slices.Contains(spared, id) && s.outranks(c.Epoch, volumes[id].At) && (!mixed(c.Destroyed) || heard >= c.Destroyed.Restored) {
			volumes[id] = wire.Described{Description: cluster.Description{Volume: cluster.Volume{ID: id}}, At: c.Epoch, Gone: true}
		}
	}
	for id, v := range volumes {
		mark(id, v.At)
	}
	for _, v := range s.p.Volumes {
		mark(v.ID, s.p.Epoch)
	}
}

// removedSince reports whether a catalog shows that a server was removed after this state's end.
// After a fork it cannot: the server may have been given units in the history that the catalog lacks.
func (s *State) removedSince(c *wire.Catalog, name string) bool {
	return c != nil && c.Processes != nil && s.forked(c) == 0 && !s.Knows(c.Epoch) && !slices.Contains(c.Servers, name)
}

// gatewayRemovedSince does the same for a gateway.
func (s *State) gatewayRemovedSince(c *wire.Catalog, n *Node) bool {
	listed := func(m wire.Member) bool { return m.Name == n.Name && m.Role == n.Role }
	return c != nil && c.Members != nil && s.forked(c) == 0 && !s.Knows(c.Epoch) && !slices.ContainsFunc(c.Members, listed)
}

// lastRestore returns the epoch of the last restore, which may have come after this state's end.
func (s *State) lastRestore(c *wire.Catalog) cluster.Epoch {
	if c == nil || c.Destroyed == nil {
		return s.p.Restored
	}
	return max(s.p.Restored, c.Destroyed.Restored)
}

// surveys returns those of the restores so far, which may have come after this state's end.
func (s *State) surveys(c *wire.Catalog) []cluster.Survey {
	if c == nil || c.Destroyed == nil {
		return s.p.Surveys
	}
	return c.Destroyed.Surveys
}

// survey records which disks a restore accounts for. After a fork, or without a list of the servers, it cannot tell.
func (t *txn) survey(servers []Inventory, c *wire.Catalog) {
	if t.before(5) {
		return
	}
	t.p.Surveys = t.surveys(c)
	if c != nil && c.Processes != nil && t.forked(c) == 0 {
		t.p.Surveys = append(slices.Clip(t.p.Surveys), cluster.Survey{First: t.lastRestore(c), Last: max(t.p.Epoch, c.Epoch), Gone: t.Awaited(servers, c)})
	}
}

// removedEarlier reports whether a disk is of a server that had been removed before an earlier restore. One that a restore
// gave up may have the newest data, even if it has been removed since.
func (s *State) removedEarlier(c *wire.Catalog, in Inventory) bool {
	return c != nil && !slices.Contains(c.Servers, in.From.Name) && slices.ContainsFunc(s.surveys(c), func(v cluster.Survey) bool {
		return v.First <= in.Join.Seen && in.Join.Seen <= v.Last && !slices.Contains(v.Gone, in.From.Name)
	})
}
