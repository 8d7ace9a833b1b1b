package placement

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// ActionRename gives a volume another name.
const ActionRename Action = "rename-volume"

// maxFormerNames bounds the names in one volume's description.
const maxFormerNames = 256

// RenameVolume renames a volume that has no owner and no connected writer. It is refused unless Name is that of ID.
type RenameVolume struct {
	Name, To string
	ID       cluster.VolumeID
	// Lists, if set, replaces the access lists in the same step.
	Lists *cluster.GivenLists `cbor:",omitempty"`
}

func (t *txn) renameVolume(c *RenameVolume) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	if v.ID != c.ID {
		return fmt.Errorf("the name %s has passed to another volume, so nothing was done: run the command again", c.Name)
	}
	if err := cmp.Or(t.checkNewName(c.To), v.needsSizes(), t.owners().RoomForClientTable(c.Name)); err != nil {
		return err
	}
	if users := t.Users(v.ID); len(users) > 0 {
		return OpenForChange(v.Name, users)
	}
	if err := t.roomToPassOn(v, c.To); err != nil {
		return err
	}
	if c.Lists != nil { // the last step that can be refused
		err := t.setAccess(&SetAccess{Name: c.Name, Readers: c.Lists.Readers, Writers: c.Lists.Writers})
		if err != nil {
			return err
		}
	}
	t.passClientsOn(v, c.To)
	t.withdraw(v)
	v.Name = c.To
	t.enter(v)
	t.decideVolume(v, ActionRename, fact.Fact{Kind: fact.NameSet, Other: c.Name})
	return nil
}

// roomToPassOn refuses a new name under which the log could not remember a volume's clients.
func (t *txn) roomToPassOn(v *volume, to string) error {
	if !t.CanRememberBoth(v.Name, to) {
		return fmt.Errorf("the log cannot remember the clients of both %s and %s under one name: choose a name that no volume has had", v.Name, to)
	}
	if t.HasClients(v.Name) && len(v.FormerNames) >= maxFormerNames && !slices.Contains(v.FormerNames, v.Name) {
		return fmt.Errorf("volume %s has had clients under %d other names: make sure that its present ones are gone, "+
			"and run `causeway volume release --no-bar %[1]s` first", v.Name, maxFormerNames)
	}
	return nil
}

// passClientsOn is called just before a volume takes another name: by a rename, from the trash, or as it is recovered.
func (t *txn) passClientsOn(v *volume, to string) {
	t.owners().PassClientsOn(v.owned(), to)
	open := t.epoch()
	if t.HasClients(v.Name) {
		v.FormerNames = distinct(append(slices.Clone(v.FormerNames), v.Name))
		open.vacated = append(open.vacated, v.Name)
	}
	if v.Trash == nil {
		open.vacated = append(open.vacated, t.vacatedExports(v.Name)...)
	}
}
