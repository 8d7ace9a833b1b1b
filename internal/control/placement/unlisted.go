package placement

import (
	"slices"
	"strings"

	"causeway/internal/cluster"
)

// A backup's rosters lack the plain clients that connected after it, and any of those may return with
// its cache. So after a restore every identity is taken for one that lost a connection before the
// restore. It is outdated once another has written, which leaves the volume to its last writer.
// An identity that has written since, or has been readmitted, is the roster's concern again.

// unlisted stands for those clients of one volume's name. Like a roster, it outlasts its volume.
type unlisted struct {
	Name string
	// Written is set once anybody has written. Last is who did so last, if that is certain.
	Written bool   `cbor:",omitempty"`
	Last    string `cbor:",omitempty"`
	// Cleared lists, in order, the identities that it no longer stands for.
	Cleared []string `cbor:",omitempty"`
	// Spared is the volume that was shared at the restore. Its writers do not outdate each other, and its description named the outdated.
	Spared cluster.VolumeID `cbor:",omitempty"`
}

func (s *State) findUnlisted(name string) (at int, found bool) {
	return slices.BinarySearchFunc(s.p.Unlisted, name, func(u *unlisted, name string) int { return strings.Compare(u.Name, name) })
}

func (s *State) unlistedOn(name string) *unlisted {
	if at, found := s.findUnlisted(name); found {
		return s.p.Unlisted[at]
	}
	return nil
}

// unlistedFor returns the clients that a volume must keep out, or nil.
func (s *State) unlistedFor(v *volume) *unlisted {
	if u := s.unlistedOn(v.Name); u != nil && u.Spared != v.ID {
		return u
	}
	return nil
}

// keepsUnlistedOut reports whether only the identities that are vouched for may write to a volume.
func (s *State) keepsUnlistedOut(v *volume) bool {
	u := s.unlistedFor(v)
	return u != nil && u.Written && v.Trash == nil
}

// mayBeOutdated reports whether an identity may have had the volume open before another wrote.
func (u *unlisted) mayBeOutdated(identity string) bool {
	return u != nil && u.Written && (identity != u.Last || u.Last == "") && !slices.Contains(u.Cleared, identity)
}

func (u *unlisted) clear(identity string) {
	if u != nil {
		u.Cleared = distinct(append(slices.Clone(u.Cleared), identity))
	}
}

// noteWriter is called when a writer becomes a volume's owner.
func (t *txn) noteWriter(v *volume, w cluster.Writer) {
	if t.before(5) {
		return
	}
	v.LastWriter = w.Identity
	u := t.unlistedOn(v.Name)
	if u == nil {
		return
	}
	// An attach, or a client with no tag, shows nothing about the other plain clients of its identity.
	if !u.mayBeOutdated(w.Identity) && !w.Untagged {
		u.clear(w.Identity)
	}
	u.Written, u.Last = true, ""
}

// forgetWriter is called when the data under a volume's name may change without a new owner: as a volume is shared or made as a shared one, leaves the trash, or has a copy swapped.
func (t *txn) forgetWriter(v *volume) {
	c := t.epoch()
	v.LastWriter, c.owners = "", append(c.owners, v.ID)
	if u := t.unlistedOn(v.Name); u != nil && v.Trash == nil {
		u.Written, u.Last, u.Spared = true, "", 0
	}
}

// lastWriterOf returns the identity that a restore may leave a volume to, if any. It is the
// last writer's, unless another client is outdated or may be, and could return with that identity.
func (s *State) lastWriterOf(v *volume) string {
	last := cluster.Writer{Identity: v.LastWriter, Untagged: v.Ownership.Owner == nil || v.Ownership.Owner.Untagged}
	outdated := func(e visit) bool {
		return e.outdatedOn(v.ID) && (e.Identity == last.Identity || last.MayHaveMovedFrom(e.Identity))
	}
	if s.unlistedOn(v.Name).mayBeOutdated(v.LastWriter) || slices.ContainsFunc(s.p.Rosters[v.Name], outdated) {
		return ""
	}
	return v.LastWriter
}

// forgetUnlisted takes an operator's word that no client from before the restore has the volume mounted.
func (t *txn) forgetUnlisted(name string) {
	if at, found := t.findUnlisted(name); found {
		t.p.Unlisted = slices.Delete(t.p.Unlisted, at, at+1)
	}
}

// Vouched reports whether a restore keeps plain clients from writing to a volume, and lists the identities that it does not.
func (s *State) Vouched(id cluster.VolumeID) (identities []string, restricted bool) {
	v := s.volumes[id]
	if v == nil || !s.keepsUnlistedOut(v) {
		return nil, false
	}
	u := s.unlistedOn(v.Name)
	if u.Last != "" {
		identities = append(identities, u.Last)
	}
	return distinct(append(identities, u.Cleared...)), true
}

// accounted returns the highest generation that the volume's units can know while its writers are as the log has them.
func (o *Ownership) accounted() cluster.Generation {
	if o.Owner == nil {
		return o.Fence.Horizon
	}
	return max(o.Fence.Horizon, o.Owner.Generation)
}
