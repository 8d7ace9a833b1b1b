package owners

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Release takes a volume from its owner, or from all the writers of a shared one.
type Release struct {
	Name string
	// Owner, if set, is the identity that the operator was shown. Any other is refused.
	Owner string `cbor:",omitempty"`
	NoBar bool   `cbor:",omitempty"`
	// With Checked, Shown has all the identities that the operator was shown. Any other writer is refused.
	Checked bool     `cbor:",omitempty"`
	Shown   []string `cbor:",omitempty"`
	// From level 7, Connected has the principals that the gateways saw connected just before, in order.
	// Unless AllAnswered there may be more.
	Connected   []string `cbor:",omitempty"`
	AllAnswered bool     `cbor:",omitempty"`
	// From level 8, InUse means that the volume was in use when the operator was shown it. See forgetting.go.
	InUse bool `cbor:",omitempty"`
	// From level 8, LastClient, unless zero, is State.LastClient as the operator was shown it.
	LastClient cluster.Generation `cbor:",omitempty"`
}

// Release applies an operator's release.
func (t Change) Release(v Volume, c *Release) error {
	if t.before(6) {
		return t.release5(v, c)
	}
	o := &v.Ownership
	from := distinct(append(t.absentSharedWriters(v), o.identities()...))
	if owner := o.OwnerName(); len(from) > 0 && cmp.Or(c.Owner, owner) != owner {
		return fmt.Errorf("volume %s changed hands after the release was confirmed, so nothing was done: run the command again", v.Name)
	}
	if err := c.checkShown(v); err != nil {
		return err
	}
	t.noteReleased(o)
	if c.NoBar {
		t.forgetClients(v, c, from)
	} else {
		t.releaseUnlisted(v)
	}
	if len(from) == 0 {
		return nil
	}
	o.Owner = nil
	t.FenceAll(v)
	if v.Shared {
		t.log.Announce(v.ID, WritersEnded)
	}
	if !c.NoBar {
		barred := slices.Clone(o.Barred)
		for _, identity := range from {
			barred = append(barred, cluster.Principal(identity))
		}
		o.Barred = distinct(barred)
	}
	t.decide(v, fact.Fact{Kind: fact.Released, Names: from, On: !c.NoBar})
	return nil
}

// keptReleased bounds Ownership.Released.
const keptReleased = 16

// checkShown refuses a release that would take the volume from somebody whom the operator was not shown.
func (c *Release) checkShown(v Volume) error {
	for _, identity := range v.Ownership.identities() {
		if c.Checked && !slices.Contains(c.Shown, identity) {
			return fmt.Errorf("volume %s changed hands after the release was confirmed, so nothing was done: run the command again", v.Name)
		}
	}
	return nil
}

// noteReleased remembers the owner that a volume is being taken from.
func (t Change) noteReleased(o *Ownership) {
	if o.Owner != nil && !t.before(5) {
		o.Released = slices.Concat(o.Released[max(0, len(o.Released)+1-keptReleased):], []string{o.Owner.Identity})
	}
}

func (c *Release) sees(principal string) bool {
	_, found := slices.BinarySearch(c.Connected, principal)
	return found
}
