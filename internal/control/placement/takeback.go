package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/owners"
)

// Why no client goes on from writes that were taken back.
//
// Accepting a copy can take back writes that clients have made or read. Their caches then fit no data, and
// nothing tells which clients those are. So the same entry ends every connection to the volume, frees it, and
// outdates all its clients so far. The unit's record carries that too (Unit.Swapped), so a gateway that
// can route to the accepted copy also knows which connections to refuse.

// volumesOfUnits returns the volumes that some units belong to, each once.
func (s *State) volumesOfUnits(units []cluster.UnitID) (volumes []*volume) {
	var ids []cluster.VolumeID
	for _, u := range units {
		ids = append(ids, u.Volume())
	}
	for _, id := range distinct(ids) {
		volumes = append(volumes, s.volumes[id])
	}
	return volumes
}

// checkClosed refuses a change of data that can wait until the volumes' clients have left.
func (s *State) checkClosed(volumes []*volume) error {
	for _, v := range volumes {
		if users := s.Users(v.ID); len(users) > 0 {
			return OpenForChange(v.Name, users)
		}
	}
	return nil
}

// checkUnreplaced refuses a command that rests on what a volume's units said after an epoch, if other copies may serve by now.
func (s *State) checkUnreplaced(v *volume, since cluster.Epoch) error {
	if s.p.Restored > since || slices.ContainsFunc(v.Records, func(u *Unit) bool { return u.Accepted > since }) {
		return fmt.Errorf("some of volume %s's data has just been replaced: run the command again", v.Name)
	}
	return nil
}

// checkNoneQuarantined refuses a command after which use-aside would not give a copy as it was.
func (s *State) checkNoneQuarantined(v *volume, harm string) error {
	for _, u := range v.Records {
		if len(u.Quarantined) > 0 {
			return fmt.Errorf("volume %s has a copy set aside on %s that %s: "+
				"first run `causeway node use-aside` or `discard-aside`, until none is left", v.Name, s.Name(u.Quarantined[0].Server), harm)
		}
	}
	return nil
}

// takeBack shuts out every client that has seen a volume's data, some of which is about to be replaced.
func (t *txn) takeBack(v *volume) {
	t.owners().FenceAll(v.owned())
	v.SharedAt = v.Ownership.Fence.Horizon // for the processes behind an attach, which no client table lists
	c := t.epoch()
	v.Swapped, c.volumes = t.p.Epoch, append(c.volumes, v.ID) // for open connections: see wire.Origin
	t.owners().OutdateCaches(v.owned(), func(e owners.ClientRecord) bool { return v.owned().OpenedBy(e) || v.Trash == nil })
}
