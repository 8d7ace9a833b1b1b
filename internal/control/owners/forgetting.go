package owners

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

// A release with no bar forgets clients, and a forgotten client may write from an old cache. So it acts only on what
// the operator was shown, whatever has happened while the command waited at its question.
//
// It has two meanings. To take a volume that is in use is how a crashed guest is started again, and how a tool that
// does not disconnect cleanly is ended. That says nothing of a guest that is saved or only frozen, or of a workstation
// that sleeps. So it keeps guests, other tags that may be a saved guest's, and the records that may stand for either:
// hashed tags, and a restore's record if it lost the names of some guests. Only the release of an idle volume forgets those.
//
// The wider meaning needs the volume to be idle both as it was shown and as the entry is applied, with no client
// listed in between. A client that was shown and has connected again counts as new, since the operator's word says nothing
// of a cache that began after it. A change can therefore only make a release forget less.

// LastClient returns a generation that no client of the volume has passed, and that each new connection will pass.
func (s View) LastClient(id cluster.VolumeID) cluster.Generation {
	v, found := s.cluster.VolumeByID(id)
	if !found {
		return 0
	}
	last := v.Ownership.Fence.Horizon
	for _, e := range s.clients.ClientTables[v.Name] {
		last = max(last, e.newest())
	}
	return last
}

// newest returns the generation of the client's last connection. Before level 8 it misses one whose record was merged.
func (v *ClientRecord) newest() cluster.Generation { return max(v.Generation, v.Newest) }

// InUse reports whether a volume has an owner, or a shared writer that has neither left cleanly nor been released.
func (s View) InUse(id cluster.VolumeID) bool {
	v, found := s.cluster.VolumeByID(id)
	if !found {
		return false
	}
	o := &v.Ownership
	if o.Owner != nil || len(o.Writers) > 0 {
		return true
	}
	return v.Shared && slices.ContainsFunc(s.clients.ClientTables[v.Name], func(e ClientRecord) bool {
		mayWrite := e.Volume == v.ID && e.kind != viewer && !e.Outdated && !o.bars(e.Identity)
		return mayWrite && !e.disconnectedCleanly() && e.Generation > o.Ended
	})
}

// limitsOf reports whether a release has the narrower meaning, and returns the identities that it must keep
// because the operator was not shown them as they are now.
func (s View) limitsOf(v Volume, c *Release) (inUse bool, unshown map[string]bool) {
	unshown = map[string]bool{}
	if c.Checked {
		listed := s.ListedClients(v.ID)
		for _, identity := range slices.Concat(listed.Away, listed.Outdated) {
			unshown[identity] = true
		}
		for _, identity := range c.Shown {
			delete(unshown, identity)
		}
	}
	for _, e := range s.clients.ClientTables[v.Name] {
		if c.LastClient != 0 && e.newest() > c.LastClient && e.Identity != c.Owner {
			unshown[e.Identity] = true
		}
	}
	return c.InUse || c.Owner != "" || s.InUse(v.ID) || len(unshown) > 0, unshown
}

// forgetClients takes an operator's word that the clients which a volume is released from, and those that
// have no connection, have no cache either.
func (t Change) forgetClients(v Volume, c *Release, from []string) {
	if d := t.DescribeClients(v); d.Restricted || len(d.Listed) > 0 || d.Hashed != 0 {
		t.log.Announce(v.ID, NewOwner) // or a restore would keep those clients out again
	}
	inUse, unshown := v.Ownership.Owner != nil, map[string]bool(nil)
	if !t.before(8) {
		inUse, unshown = t.limitsOf(v, c)
	}
	if !inUse || t.before(8) || !t.UnlistedOn(v.Name).mayHideGuests() {
		t.forgetUnlisted(v.Name)
	}
	if !inUse {
		delete(t.clients.Hashed, v.Name)
		t.makeRoomForProcesses(v.Name)
		t.forgetHashedReaders(v.Name)
	}
	connected := t.mayBeConnected(v, c) // none is, before level 7
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		tagged := slices.DeleteFunc(slices.Clone(from), func(host string) bool { return !r.hasTagsOf(host, nil) || c.AllAnswered && !c.sees(host) })
		return r.Forget(func(e ClientRecord) bool {
			neighbour := e.kind == socketProcess && !t.lost(e) && !v.Ownership.ownedBy(e.Writer) && slices.Contains(tagged, e.Identity)
			gone := t.lost(e) && !connected(e) || slices.Contains(from, e.Identity) && !neighbour
			return gone && !unshown[e.Identity] && (!inUse || !t.mayBeSaved(e, from))
		})
	})
}

// mayBeSaved reports whether a client's cache may outlast the crash of the writers that a volume is released from.
// A guest's saved memory outlasts its workstation's crash too, and a guest that gives only a tag looks like any other tag.
func (t Change) mayBeSaved(e ClientRecord, from []string) bool {
	if t.before(9) {
		return e.Guest || e.kind == socketTag && !slices.Contains(from, cluster.Principal(e.Identity))
	}
	return e.Guest || e.kind == socketTag || e.state == disconnected && !slices.Contains(from, e.Identity)
}

// noteRunning takes a sign that some clients have run just now, so that no release which showed them earlier forgets them.
// A connection that gets a record of its own is such a sign already.
func (t Change) noteRunning(name string, which func(ClientRecord) bool) {
	r := t.clients.ClientTables[name]
	if t.before(9) || !slices.ContainsFunc(r, which) {
		return
	}
	now := t.nextGeneration()
	for i := range r {
		if which(r[i]) {
			r[i].Newest = now
		}
	}
}

// SpareConnected keeps a release from forgetting the outdated clients that are connected. Those have read-only exports, which
// the log does not list, and would write from their caches after their next reconnection. It takes the gateways' word for the
// identities that are connected to them, and for the hosts whose attaches have any client. It only ever narrows the release.
func (s View) SpareConnected(c *Release, identities, hosts []string) {
	v, found := s.cluster.VolumeByName(c.Name)
	if !found {
		return
	}
	hashed, tags := s.clients.Hashed[v.Name], map[string]bool{}
	c.InUse = c.InUse || len(hosts) > 0 && len(hashed.Tags)+len(hashed.Bare) > 0
	for _, identity := range identities {
		_, outdatedTag := slices.BinarySearch(hashed.Bare, hashBare(identity))
		c.InUse = c.InUse || outdatedTag || hashed.mention(identity)
		tags[cmp.Or(cluster.TagOf(identity), identity)] = true // a tag is outdated under any certificate
	}
	listed, writers := s.ListedClients(v.ID), v.Ownership.identities()
	spared := map[string]bool{}
	for _, identity := range listed.Outdated {
		connected := tags[cmp.Or(cluster.TagOf(identity), identity)] || slices.Contains(hosts, cluster.Principal(identity))
		if connected && !slices.Contains(writers, identity) {
			spared[identity] = true
		}
	}
	if len(spared) == 0 {
		return
	}
	if !c.Checked {
		c.Checked, c.Shown = true, slices.Concat(writers, listed.Away, listed.Outdated)
	}
	c.Shown = slices.DeleteFunc(slices.Clone(c.Shown), func(identity string) bool { return spared[identity] })
}
