package owners

import (
	"slices"

	"causeway/internal/cluster"
)

// A release with no bar forgets clients, and a forgotten client may write from an old cache. So it acts only on what
// the operator was shown, whatever has happened while the command waited at its question.
//
// It has two meanings. To take a volume that is in use is how a crashed guest is started again, and how a tool that
// does not disconnect cleanly is ended. That says nothing of a guest that is saved or only frozen, or of a workstation
// that sleeps. So it keeps guests, the tags of other workstations' sockets, and the records that may stand for either:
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
	}
	connected := t.mayBeConnected(v, c) // none is, before level 7
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		tagged := slices.DeleteFunc(slices.Clone(from), func(host string) bool { return !r.hasTagsOf(host, nil) || c.AllAnswered && !c.sees(host) })
		return r.Forget(func(e ClientRecord) bool {
			neighbour := e.kind == socketProcess && !t.lost(e) && !v.Ownership.ownedBy(e.Writer) && slices.Contains(tagged, e.Identity)
			gone := t.lost(e) && !connected(e) || slices.Contains(from, e.Identity) && !neighbour
			mayBeFrozen := e.Guest || e.kind == socketTag && !slices.Contains(from, cluster.Principal(e.Identity))
			return gone && !unshown[e.Identity] && (!inUse || !mayBeFrozen)
		})
	})
}
