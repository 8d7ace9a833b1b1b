package placement

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// StateSizes is an operator's word on a volume whose sizes a restore could not
// learn. Only one before format 6 may leave UnitSize to the default.
type StateSizes struct {
	Name           string
	Size, UnitSize int64
	Stripe         cluster.Stripe `cbor:",omitzero"`
	Shared         bool
	// Rename, if set, is the volume's new name.
	Rename string `cbor:",omitempty"`
	// Parent, from level 7, is the snapshot that it was cloned from.
	Parent cluster.Parent `cbor:",omitzero" json:",omitzero"`
	// Orphan, from level 7, goes with Parent for a volume whose sizes have been stated before.
	Orphan *Orphan `cbor:",omitempty" json:",omitempty"`
}

// written is how far the data on the disks reaches. Stated sizes must have room for it.
type written struct {
	// Longest is the highest end within any unit, and Last the end within the last unit.
	Longest, Last int64
	// Ends has the end within each unit that has data. A restore before format 6 left it out, and met no stripes.
	Ends map[int]int64 `cbor:",omitempty" json:",omitempty"`
	// Partly is set if the restore did not see every disk, so that later units may have been written too.
	Partly bool `cbor:",omitempty"`
	// Inherits is set, from level 7, if some unit's newest copy leaves blocks to a parent.
	Inherits bool `cbor:",omitempty" json:",omitempty"`
	// ParentEnds then has where that parent ends, in each unit that has been written.
	ParentEnds map[int]int64 `cbor:",omitempty" json:",omitempty"`
}

// endOf returns where in a volume the data ends, if it reaches so far into some units.
func endOf(l cluster.Layout, ends map[int]int64) (last int64) {
	for unit, end := range ends {
		last = max(last, l.VolumeOffset(unit, end-1)+1)
	}
	return last
}

func (v *volume) needsSizes() error {
	if !v.SizesUnknown {
		return nil
	}
	return fmt.Errorf("the sizes of volume %s are not known, so it would serve the wrong bytes: state them with `causeway volume recover %[1]s --size SIZE`", v.Name)
}

func (t *txn) stateSizes(c *StateSizes) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	if !v.SizesUnknown && c.Orphan != nil {
		return t.adopt(v, c)
	}
	if !v.SizesUnknown {
		return fmt.Errorf("the sizes of volume %s are already known: `causeway volume resize` grows it", v.Name)
	}
	name := v.Name
	if c.Rename != "" && c.Rename != name {
		if err := t.checkNewName(c.Rename); err != nil {
			return err
		}
		name = c.Rename
	}
	clientsFollow := name != v.Name && !t.before(6)
	if err := t.roomToPassOn(v, name); err != nil && clientsFollow {
		return err
	}
	stated := volume{}
	if err := stated.setLayout(c.Size, c.UnitSize, c.Stripe); err != nil {
		return err
	}
	if err := v.checkRoom(c.Size, stated.Layout()); err != nil {
		return err
	}
	inherited, err := t.statedInheritance(v, v.Written, c, stated.Layout())
	if err != nil {
		return err
	}
	found, before := v.Records, v.Volume
	if inherited > 0 {
		v.Parent, v.Inherited = c.Parent, inherited
	}
	v.UnitSize, v.Stripe, v.Shared = stated.UnitSize, stated.Stripe, c.Shared
	if err := t.grow(v, c.Size); err != nil {
		v.Volume = before
		return err
	}
	for _, u := range found {
		t.edit(u, func() {
			u.Size, u.Shared = v.UnitSize, v.Shared
			if inherited > 0 {
				v.stamp(u)
			}
		})
	}
	t.noteClones(c.Parent.Volume)
	if v.Written.Partly {
		for _, u := range v.Records[len(found):] {
			t.edit(u, func() {
				u.degradeOnto(u.Primary)
				u.Lost = true
			})
		}
	}
	if clientsFollow {
		t.passClientsOn(v, name)
	}
	delete(t.volumeNames, v.Name)
	v.Name, v.SizesUnknown, v.Written, t.volumeNames[name] = name, false, nil, v
	t.decideVolume(v, ActionRestore, fact.Fact{Kind: fact.SizesStated})
	return nil
}

// checkFreeSpace refuses sizes that have no room for the data that was found.
func (v *volume) checkRoom(size int64, l cluster.Layout) error {
	if l.UnitSize < v.Written.Longest {
		return fmt.Errorf("a unit of %s has data up to %s, so its units are larger than %s: give the --size and --unit-size that it was created with",
			v.Name, sized(v.Written.Longest), sized(l.UnitSize))
	}
	last := map[int]int64{len(v.Records) - 1: max(v.Written.Last, cluster.BlockSize)}
	end := max(endOf(l, last), endOf(l, v.Written.Ends))
	if size <= end-cluster.BlockSize { // the last block of a volume may reach past its end
		return fmt.Errorf("in units of %s, %s has data up to byte %d, which is past that size: check --size and --unit-size",
			sized(l.UnitSize), v.Name, end)
	}
	return nil
}
