package placement

import (
	"fmt"

	"causeway/internal/base/words"
	"causeway/internal/control/fact"
)

// ActionShare makes a volume shared, or ends that.
const ActionShare Action = "set-shared"

// SetShared lets a volume that is not open have several writers, or one owner again.
type SetShared struct {
	Name   string
	Shared bool
}

// OpenForChange refuses to change the sharing or the data of a volume that is open.
func OpenForChange(volume string, users []string) error {
	return fmt.Errorf("volume %s is in use by %s: unmount and disconnect it there, or release it if that client is gone", volume, words.And(users))
}

// setShared fences every client so far. A gateway follows the rules of the kind of volume that a client
// opened, and the log refuses to register one for the other kind. So no writer outlasts the change.
func (t *txn) setShared(c *SetShared) error {
	if t.before(6) {
		return t.setShared5(c)
	}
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
	v.SharedAt = v.Ownership.Fence.Horizon
	for _, u := range v.Records {
		t.edit(u, func() { u.Shared = v.Shared })
	}
	if !v.Shared {
		t.owners().EndSharing(v.owned())
	}
	t.decideVolume(v, ActionShare, fact.Fact{Kind: fact.SharingSet, On: v.Shared})
	return nil
}
