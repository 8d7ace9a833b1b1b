package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// A volume in the trash has given up its name, and gateways are told that it is
// deleted. Servers are told nothing but its fence, so its units are scrubbed,
// resynced and moved like any others.
//
// Its time runs on the log's clock, which never runs ahead of real time (see
// clock), so no jump of a machine's clock can destroy it early.

// The trash's actions. A volume that is destroyed has ActionDelete.
const (
	ActionTrash    Action = "trash-volume"
	ActionUndelete Action = "undelete-volume"
)

// trashStampEvery bounds the time that a change of leader adds to a volume's stay in the trash.
const trashStampEvery = 10 * time.Minute

// TrashVolume deletes a volume that is not open.
type TrashVolume struct {
	Name string
	// Force deletes it even if it is open, and Now destroys it instead of keeping it.
	Force, Now bool `cbor:",omitempty"`
}

// Undelete brings back the newest volume of a name in the trash, or the one with an ID.
type Undelete struct {
	Name string
	ID   cluster.VolumeID `cbor:",omitempty"`
	// As, if set, is its new name.
	As string `cbor:",omitempty"`
}

// trashed says when a volume was deleted, and until when on the log's clock it is kept.
type trashed struct {
	Epoch cluster.Epoch
	Wall  int64
	Until time.Duration
}

// Trashed describes a volume in the trash.
type Trashed struct {
	cluster.Volume
	Epoch   cluster.Epoch
	Deleted time.Time
	// Left is the least time for which it is still kept, unless it is Kept until an operator empties it.
	Left time.Duration
	Kept bool
}

// Trash returns the volumes in the trash, in the order of their deletion.
func (s *State) Trash() []Trashed {
	list := make([]Trashed, len(s.trash))
	for i, v := range s.trash {
		list[i] = Trashed{v.Volume, v.Trash.Epoch, time.Unix(0, v.Trash.Wall).UTC(), max(0, v.Trash.Until-s.p.Clock.Now), !s.expires(v)}
	}
	return list
}

// inTrash reports whether a volume is in the trash.
func (s *State) inTrash(id cluster.VolumeID) bool {
	v := s.volumes[id]
	return v != nil && v.Trash != nil
}

// enter makes a volume known by its ID, and by its name or in the trash.
func (s *State) enter(v *volume) {
	s.volumes[v.ID] = v
	if v.Trash == nil {
		s.volumeNames[v.Name] = v
		return
	}
	at, _ := slices.BinarySearchFunc(s.trash, v, func(a, b *volume) int { return cmp.Compare(a.Trash.Epoch, b.Trash.Epoch) })
	s.trash = slices.Insert(s.trash, at, v)
}

// withdraw undoes enter.
func (s *State) withdraw(v *volume) {
	delete(s.volumes, v.ID)
	if v.Trash == nil {
		delete(s.volumeNames, v.Name)
		return
	}
	s.trash = slices.DeleteFunc(s.trash, func(other *volume) bool { return other == v })
}

// Users returns the identities that the log knows to have a volume open. An
// owner counts even with no connection, since it may have a file system mounted.
func (s *State) Users(id cluster.VolumeID) (identities []string) {
	o := s.Ownership(id)
	if o.Owner != nil {
		identities = append(identities, o.Owner.Identity)
	}
	for _, w := range o.Writers {
		if s.Connected(w) {
			identities = append(identities, w.Identity)
		}
	}
	return distinct(identities)
}

// InUse refuses the deletion of a volume that is open.
func InUse(volume string, users []string) error {
	return fmt.Errorf("volume %s is in use by %s: unmount and disconnect it there, or add --force if that client is gone", volume, words.And(users))
}

func (t *txn) trashVolume(c *TrashVolume) error {
	v, err := t.confirmedVolume(c.Name)
	if err != nil {
		return err
	}
	if err := t.guardVolume(v); err != nil {
		return err
	}
	if users := t.Users(v.ID); len(users) > 0 && !c.Force {
		return InUse(v.Name, users)
	}
	if err := t.owners().RoomForClientTable(v.Name); err != nil {
		return err
	}
	if c.Now {
		t.result.Answerers = t.Answerers(v.ID)
		return t.deleteVolume(c.Name)
	}
	// The owner stays, as after a lost connection: its file system may still be mounted when the volume returns.
	t.owners().FenceAll(v.owned())
	t.withdraw(v)
	keep := t.p.Settings.TrashFor
	v.Trash = &trashed{Epoch: t.epoch().epoch, Wall: t.cmd.Stamp.Wall, Until: t.p.Clock.Now + keep}
	t.enter(v)
	t.decideVolume(v, ActionTrash, fact.Fact{Kind: fact.Trashed, Duration: keep})
	return nil
}

func (t *txn) undelete(c *Undelete) error {
	var v *volume
	for _, candidate := range t.trash {
		if candidate.Name == c.Name && cmp.Or(c.ID, candidate.ID) == candidate.ID {
			v = candidate
		}
	}
	name := cmp.Or(c.As, c.Name)
	switch {
	case v == nil && c.ID != 0:
		return fmt.Errorf("the trash has no volume %q with ID %d: see `causeway volume list --trash`", c.Name, c.ID)
	case v == nil:
		return fmt.Errorf("the trash has no volume %q: see `causeway volume list --trash`", c.Name)
	case t.volumeNames[name] != nil:
		return fmt.Errorf("another volume is now called %s: bring this one back under a free name with --as", name)
	}
	if err := t.checkNewName(name); err != nil {
		return err
	}
	if name == v.Name || t.before(6) {
		t.owners().ReturnToClientTables(v.owned(), name)
	} else {
		if err := t.roomToPassOn(v, name); err != nil {
			return err
		}
		t.passClientsOn(v, name)
	}
	t.withdraw(v)
	v.Name, v.Trash = name, nil
	t.enter(v)
	// The units have not changed, but gateways have forgotten them.
	changed := t.epoch()
	for _, u := range v.Records {
		changed.units = append(changed.units, u.ID)
	}
	if name != c.Name {
		t.decideVolume(v, ActionUndelete, fact.Fact{Kind: fact.UndeletedAs, Other: c.Name})
		return nil
	}
	t.decideVolume(v, ActionUndelete, fact.Fact{Kind: fact.Undeleted})
	return nil
}

// emptyTrash destroys the volumes whose deletions took these epochs, or none. An
// ID would not do: its volume may have been brought back, used and deleted again.
func (t *txn) emptyTrash(deletions []cluster.Epoch) error {
	var doomed []*volume
	for _, e := range distinct(slices.Clone(deletions)) {
		at, found := slices.BinarySearchFunc(t.trash, e, func(v *volume, e cluster.Epoch) int { return cmp.Compare(v.Trash.Epoch, e) })
		if !found {
			return errors.New("the trash has changed since it was listed, so nothing was done: run the command again")
		}
		if err := t.guardVolume(t.trash[at]); err != nil { // a restore may have put it there
			return err
		}
		doomed = append(doomed, t.trash[at])
	}
	for _, v := range doomed {
		t.destroy(v, fact.Emptied)
	}
	return nil
}

// expires reports whether time alone may destroy a volume in the trash. Not
// after a restore: the log that was lost may have brought it back into use. Nor once a clone has got it back as its parent.
func (s *State) expires(v *volume) bool {
	isParent := s.p.Format >= 7 && slices.ContainsFunc(v.Snapshots.List, func(p cluster.Snapshot) bool { return p.Cloned })
	return !s.p.Restoring && v.Trash.Epoch > s.p.Restored && !isParent && s.guardArchiveClones(v) == nil
}

func (s *State) due(v *volume, now time.Duration) bool { return s.expires(v) && now >= v.Trash.Until }

func (t *txn) expireTrash() {
	for _, v := range slices.Clone(t.trash) {
		if t.due(v, t.p.Clock.Now) {
			t.destroy(v, fact.Expired)
		}
	}
}

// trashWantsStamp reports whether an entry now would destroy a volume, or save the time that has run.
func (s *State) trashWantsStamp(now time.Duration) bool {
	return slices.ContainsFunc(s.trash, func(v *volume) bool {
		return s.due(v, now) || s.expires(v) && now-s.p.Clock.Now >= trashStampEvery
	})
}
