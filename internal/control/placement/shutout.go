package placement

import (
	"net/netip"
	"slices"

	"causeway/internal/cluster"
)

// A gateway checks each request against the access lists and revocations that it has heard of. One that has missed
// a change goes on taking the writes of a client that was shut out, and sends them when it can. So the log keeps what
// each writer was let in by. It fences those that a change shuts out, and gives them no new generation.

// shutsOut reports whether a writer may not write to a volume. Writers from before format 5 have no Caller, and no connection either.
func (s *State) shutsOut(v *cluster.Volume, w cluster.Writer) bool {
	_, write := v.Grants(s.asJudged(w.Caller), s.Revoked())
	return !write && w.Caller != cluster.Caller{}
}

// MayAnswer reports whether a server could have a say in a request to the unit: it has a current copy,
// or is up and may be getting one. Any other gets the fence with its catch-up point.
func (u *Unit) MayAnswer(n *Node) bool { return u.DutyOf(n.ID).MayAnswer(n) }

// Answerers returns the names of the servers that may answer for one of a volume's units.
func (s *State) Answerers(id cluster.VolumeID) map[string]bool {
	names := map[string]bool{}
	for _, u := range s.UnitsOf(id) {
		for _, holder := range u.Holders() {
			if n := s.Node(holder); u.MayAnswer(n) {
				names[n.Name] = true
			}
		}
	}
	return names
}

func (t *txn) fenceShutOut(v *volume) {
	t.owners().EndWriters(v.owned(), true, func(w cluster.Writer) bool { return t.shutsOut(&v.Volume, w) })
}

// cutOffBy returns the identities that write to a volume, and could not if it were as next describes. A gateway's
// silence does not end its writers. And an owner counts even with no connection, since it may have a file system mounted.
func (s *State) cutOffBy(v *volume, next *cluster.Volume) (identities []string) {
	writers := slices.DeleteFunc(slices.Clone(s.Writers(v.ID)), func(w cluster.Writer) bool { return !w.Attach && !s.runs(w) })
	if owner := v.Ownership.Owner; owner != nil {
		writers = append(writers, *owner)
	}
	// One whose serial number alone is revoked may return with a renewed certificate.
	revoked := cluster.Revocations{Names: s.p.RevokedNames}
	for _, w := range writers {
		unknown := w.Caller == cluster.Caller{}
		_, was := v.Grants(s.asJudged(w.Caller), revoked)
		_, is := next.Grants(s.asJudged(w.Caller), revoked)
		if !unknown && was && !is || unknown && (mayShutOut(w.Identity, &v.Volume, next) || mayDemote(w.Identity, &v.Volume, next)) {
			identities = append(identities, w.Identity)
		}
	}
	return distinct(identities)
}

// mayDemote reports whether a new reader's entry may fit a writer from before format 5 more closely than the writers' entries do.
func mayDemote(identity string, before, after *cluster.Volume) bool {
	if addr, err := netip.ParseAddr(identity); err == nil {
		_, was := before.Grants(cluster.Caller{Addr: addr}, cluster.Revocations{})
		_, is := after.Grants(cluster.Caller{Addr: addr}, cluster.Revocations{})
		return was && !is
	}
	name := cluster.Principal(identity)
	return !slices.Contains(after.Writers, name) && slices.ContainsFunc(after.Readers, func(entry string) bool {
		network, _ := netip.ParsePrefix(entry) // a name overlaps nothing
		return !slices.Contains(before.Readers, entry) && (entry == name || slices.ContainsFunc(writerNetworks(after), network.Overlaps))
	})
}
