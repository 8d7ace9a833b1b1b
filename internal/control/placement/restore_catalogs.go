package placement

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// catalog returns what a server would remember of this state, if it held every volume.
func (s *State) catalog() *wire.Catalog {
	c := &wire.Catalog{Epoch: s.p.Epoch, Gaps: s.p.Gaps, Done: s.doneSince(0), Destroyed: s.destroyed(), DestroyedIn: s.p.DestroyedIn,
		Groups: s.p.Groups}
	for _, n := range s.servers() {
		c.Servers, c.Processes = append(c.Servers, n.Name), append(c.Processes, wire.ProcessOf(&n.Node))
	}
	for _, v := range s.p.Volumes {
		c.Volumes = append(c.Volumes, wire.Described{Description: s.description(v), At: s.p.Epoch})
	}
	return c
}

// gathered is the newest of all that a line's disks remember.
type gathered struct {
	// Volumes has the newest description of each volume, by ID.
	Volumes []wire.Described
	// Returned has the descriptions from before the last restore, newest first. Parted has those
	// of the volumes that changed hands in a branch that is not followed.
	Returned, Parted []wire.Described
	Done             []cluster.Done
	Vacated          []string
	Revoked          cluster.Revocations
	Contested        []cluster.RevokedName
}

// gather takes the revocations from all the disks that were heard, of whatever history, since none is ever lifted.
func (s *State) gather(l *line, heard []Inventory) *gathered {
	g, lists := &gathered{Revoked: s.Revoked()}, []cluster.Revocations{s.Revoked()}
	for _, in := range heard {
		if in.Catalog != nil {
			g.Revoked, lists = g.Revoked.With(in.Catalog.Revoked), append(lists, in.Catalog.Revoked)
		}
	}
	g.Contested = cluster.Contested(lists...)
	newest := map[cluster.VolumeID]wire.Described{}
	for _, p := range l.pasts {
		for _, d := range p.catalog.Volumes {
			if p.parted != 0 && d.Dates.Handed > p.parted {
				g.Parted = append(g.Parted, d)
			}
			d.At = min(d.At, cmp.Or(p.parted, d.At))
			if d.At < l.lastRestore() && !d.Gone {
				g.Returned = append(g.Returned, d)
			}
			if !p.isBackup() && d.At > newest[d.ID].At {
				newest[d.ID] = d
			}
		}
		if !p.isBackup() {
			g.Done, g.Vacated = cluster.LatestDone(g.Done, p.catalog.Done), distinct(append(g.Vacated, p.catalog.Vacated...))
		}
	}
	if c := l.followed.catalog; !l.followed.isBackup() && c.Destroyed != nil {
		s.markDestroyed(newest, c)
	}
	g.Volumes = slices.SortedFunc(maps.Values(newest), func(a, b wire.Described) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortStableFunc(g.Returned, func(a, b wire.Described) int { return cmp.Compare(b.At, a.At) })
	s.doubtDone(g, l)
	return g
}

// markDestroyed marks the volumes, of this state's and of those described, that a catalog knows to be gone.
// Every server hears of every deletion, so one catalog speaks for the whole cluster.
func (s *State) markDestroyed(volumes map[cluster.VolumeID]wire.Described, c *wire.Catalog) {
	// A mixed set says nothing of a volume that was last heard of before its restore.
	mark := func(id cluster.VolumeID, heard cluster.Epoch) {
		sure := !mixed(c.Destroyed) || heard >= c.Destroyed.Restored
		if c.Destroyed.Has(id) && c.Epoch > volumes[id].At && sure {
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

// showsRemovals reports whether a node that the followed catalog lacks was removed after the backup.
// After a fork it does not: the node may have been given units in the other branch.
func (l *line) showsRemovals() bool { return !l.followed.isBackup() && l.fork.at == 0 }

func (l *line) removedServer(name string) bool {
	c := l.followed.catalog
	return l.showsRemovals() && c.Processes != nil && !slices.Contains(c.Servers, name)
}

func (l *line) removedGateway(n *Node) bool {
	c := l.followed.catalog
	listed := func(m wire.Member) bool { return m.Name == n.Name && m.Role == n.Role }
	return l.showsRemovals() && c.Members != nil && !slices.ContainsFunc(c.Members, listed)
}

// removedDisk reports whether a disk is of a server that was removed, since the last restore or before an earlier one.
// One that a restore gave up may have the newest data, even if it has been removed since. So may one that it never knew.
func (l *line) removedDisk(in Inventory) bool {
	name, seen := in.From.Name, in.Join.Seen
	if in.Catalog == nil || slices.ContainsFunc(l.latest(), func(p *past) bool { return slices.Contains(p.catalog.Servers, name) }) {
		return false
	}
	accountedFor := func(v cluster.RestoreHistory) bool {
		return !v.Partial && v.First <= seen && seen <= v.Last && !inGap(v.Gaps, seen) && !slices.Contains(v.Gone, name)
	}
	return seen >= l.lastRestore() && l.removedServer(name) || slices.ContainsFunc(l.followed.restoreHistories, accountedFor)
}
