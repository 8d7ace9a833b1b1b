package placement

import "causeway/internal/cluster/wire"

// raiseFloors takes no epoch, and so makes no delta: only a server's next process
// needs a unit's Floor. Every current copy has reached these heads, whichever copy
// reported them and however long ago, so they can stop only a copy on an old disk.
func (t *txn) raiseFloors(floors []wire.Floor) error {
	for _, f := range floors {
		if u := t.Unit(f.Unit); u != nil && u.Raises(f.Head()) {
			u.Floor = f.Head()
		}
	}
	return nil
}
