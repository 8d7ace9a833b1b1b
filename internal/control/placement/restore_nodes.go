package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// enrol records the servers' running processes, and lists each unit's copies, newest first.
func (r *restoration) enrol(servers []Inventory, gone []cluster.NodeID) {
	for _, n := range r.p.Nodes {
		n.DiskLost = slices.Contains(gone, n.ID)
	}
	r.dropVerdicts()
	for _, in := range servers {
		join := &Join{From: in.From, Join: in.Join}
		diskLeftOut := r.catalog != nil && r.backup.leftOut(join)
		n := r.named[in.From.Name]
		if n == nil {
			n = &Node{Node: cluster.Node{ID: cluster.NodeID(len(r.p.Nodes) + 1)}}
			r.p.Nodes, r.named[in.From.Name] = append(r.p.Nodes, n), n
		}
		if r.before(5) {
			n.Address = cluster.Address{Identity: in.From, Rack: in.Join.Rack, Addr: in.Join.Addr}
			n.Joined, n.Boot, n.Capacity = r.p.Epoch, in.Join.Boot, max(0, in.Join.Capacity)
		} else {
			r.recordProcess(n, join)
		}
		r.hasCatalog[n.ID] = in.Catalog != nil
		if in.Blank() {
			continue
		}
		last := r.lastProcess(n.Name)
		old := last.Boot != 0 && last.Boot != in.Join.Boot && !slices.Contains(in.Join.Earlier, last.Boot)
		if old {
			r.anyOld = true
			r.note(fact.Fact{Kind: fact.OldDiskInRestore, Name: n.Name})
		}
		// Nothing says what became of the units of a server that the log no longer lists.
		unlisted := !r.before(5) && r.catalog != nil && r.catalog.Processes != nil && last.Server == ""
		for _, h := range in.Holdings {
			if h.Head == (cluster.Head{}) && h.Empty && h.Standing == nil {
				continue
			}
			c := found{server: n.ID, Holding: h, outOfTouch: old || last.Down || unlisted}
			if r.before(5) {
				c.leftOut = diskLeftOut && c.heard() < r.backup.p.Restored // or else the server was added since
			} else {
				c.rival = r.fromRival(n.Name)
				c.leftOut = c.heard() < r.backup.lastRestore(r.catalog) || c.rival
				if r.catalog != nil {
					c.restored = r.catalog.RanUnder[n.Name]
				}
				c.heedHead()
				r.backdate(&c)
			}
			r.copies[h.Unit] = append(r.copies[h.Unit], c)
		}
	}
	for _, c := range r.copies {
		slices.SortStableFunc(c, newestFirst)
	}
}

// dismiss removes a node that was removed after the backup. Its name may have passed to another.
func (t *txn) dismiss(n *Node) {
	n.Removed = true
	delete(t.named, n.Name)
}

// dropVerdicts ends the backup's verdicts, with all that followed from them.
func (r *restoration) dropVerdicts() {
	r.p.Verdicts = nil
	for _, n := range r.p.Nodes {
		n.Down, n.Slow, n.Fenced, n.Avoid = false, false, 0, nil
	}
	if r.before(5) {
		return
	}
	r.followBlame()
	r.p.Switches.ApprovedRacks = nil // an approval is for one outage
	for _, n := range r.p.Nodes {
		n.Contests, n.Absence = false, nil // no unit keeps its Rival
	}
}

// lastProcess returns what the log last said of a server's process, or the zero value.
func (r *restoration) lastProcess(server string) wire.Process {
	if r.catalog == nil {
		return wire.Process{}
	}
	i := slices.IndexFunc(r.catalog.Processes, func(p wire.Process) bool { return p.Server == server })
	if i < 0 {
		return wire.Process{}
	}
	return r.catalog.Processes[i]
}

// markStandIns lets an acceptance tell a copy that it passes over from a server that has none.
// If such a server returns on another disk, the copy there is set aside as it joins (strays.go).
func (r *restoration) markStandIns() {
	for u := range r.Units() {
		for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
			written := func(c found) bool { return c.server == id && (!c.Empty || c.Head != cluster.Head{}) }
			if u.Lost && !r.before(5) && !slices.ContainsFunc(r.copies[u.ID], written) {
				u.StandIns = append(u.StandIns, id)
			}
		}
	}
}
