package placement

import "causeway/internal/control/fact"

// These rules replay the entries of formats up to 5, and never change.

// setShared5 fences every client so far. A gateway follows the rules of the kind of volume that a client
// opened, and the log refuses to register one for the other kind. So no writer outlasts the change.
func (t *txn) setShared5(c *SetShared) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	t.result.Volume = v.Volume
	if err := v.needsSizes(); err != nil || v.Shared == c.Shared {
		return err
	}
	if users := t.Users(v.ID); len(users) > 0 {
		return OpenForChange(v.Name, users)
	}
	v.Shared = c.Shared
	t.owners().FenceAll(v.owned())
	if !t.before(5) {
		v.SharedAt = v.Ownership.Fence.Horizon
	}
	for _, u := range v.Records {
		t.edit(u, func() { u.Shared = v.Shared })
	}
	if !v.Shared || t.before(5) { // the log does not see a shared volume's writes
		t.owners().OutdateAll5(v.owned())
	}
	t.decideVolume(v, ActionShare, fact.Fact{Kind: fact.SharingSet, On: v.Shared})
	return nil
}
