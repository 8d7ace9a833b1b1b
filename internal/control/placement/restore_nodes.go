package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// dismissRemoved removes the nodes that were removed after the backup. It returns the other servers whose disks are not seen.
func (r *restoration) dismissRemoved(servers []Inventory) (gone []cluster.NodeID) {
	for _, n := range r.Gateways() {
		if r.line.removedGateway(n) {
			r.dismiss(n)
		}
	}
	for _, id := range r.Unheard(servers) {
		if n := r.Node(id); r.line.removedServer(n.Name) {
			r.dismiss(n)
		} else {
			gone = append(gone, id)
		}
	}
	return gone
}

// enrol records the servers' running processes, and lists each unit's copies, newest first.
func (r *restoration) enrol(servers []Inventory, gone []cluster.NodeID) {
	for _, n := range r.p.Nodes {
		n.DiskLost = slices.Contains(gone, n.ID)
	}
	r.dropVerdicts()
	for _, in := range servers {
		n := r.named[in.From.Name]
		if n == nil {
			n = &Node{Node: cluster.Node{ID: cluster.NodeID(len(r.p.Nodes) + 1)}}
			r.p.Nodes, r.named[in.From.Name] = append(r.p.Nodes, n), n
		}
		r.recordProcess(n, &Join{From: in.From, Join: in.Join})
		if !in.Blank() {
			r.listCopies(n, in)
			r.listLogs(n, in)
		}
	}
	for _, c := range r.copies {
		slices.SortStableFunc(c, newestFirst)
	}
}

func (r *restoration) listCopies(n *Node, in Inventory) {
	old, down, listed := false, false, r.line.followed.catalog.Processes == nil
	for _, p := range r.line.latest() {
		for _, last := range p.catalog.Processes {
			if last.Server == n.Name {
				old = old || last.Boot != 0 && last.Boot != in.Join.Boot && !slices.Contains(in.Join.Earlier, last.Boot)
				down, listed = down || last.Down, true
			}
		}
	}
	if old {
		r.anyOld, n.OtherDisk = true, r.p.Epoch // as at a Join: it may be the right disk, and the others old ones
		r.note(fact.Fact{Kind: fact.OldDiskInRestore, Name: n.Name})
	}
	own := pastOf(&in, cmp.Or(in.Catalog, &wire.Catalog{}))
	r.earlyRivals = r.earlyRivals || own.afterUnrecordedRestore() || slices.ContainsFunc(r.line.pasts, own.startUnknownTo)
	parted := slices.ContainsFunc(r.line.pasts, func(p *past) bool { return p.catalog == in.Catalog && p.parted != 0 })
	for _, h := range in.Holdings {
		if h.Head == (cluster.Head{}) && h.Empty && h.Standing == nil {
			continue
		}
		// Nothing says what became of the units of a server that the log no longer lists.
		c := found{server: n.ID, Holding: h, outOfTouch: old || down || !listed, early: in.Catalog != nil && own.early(), parted: parted}
		c.leftOut, c.afterEarlyRestore = c.heard() < r.line.lastRestore(), own.afterEarlyRestore()
		c.heedHead()
		if s := c.Standing; s != nil && s.Current {
			c.Standing = new(*s)
			c.Standing.Epoch = r.line.fork.recordEpoch(s.Epoch, s.Accepted, c.Head, c.Doubts)
		}
		r.copies[h.Unit] = append(r.copies[h.Unit], c)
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
	r.followBlame()
	r.p.Switches.ApprovedRacks = nil // an approval is for one outage
	for _, n := range r.p.Nodes {
		n.Contests, n.Absence = false, nil // no unit keeps its Rival
		n.MayBeAhead = false               // each server has been read, or given up
	}
}

// markStandIns lets an acceptance tell a copy that it passes over from a server that has none.
// If such a server returns on another disk, the copy there is set aside as it joins (strays.go).
func (r *restoration) markStandIns() {
	for u := range r.Units() {
		for _, id := range u.Copies() {
			written := func(c found) bool { return c.server == id && (!c.Empty || c.Head != cluster.Head{}) }
			if u.Lost && !slices.ContainsFunc(r.copies[u.ID], written) {
				u.StandIns = append(u.StandIns, id)
			}
		}
	}
}
