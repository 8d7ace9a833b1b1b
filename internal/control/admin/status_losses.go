package admin

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// waysBack says how to undo each acceptance that replaced a server's copies. The commands name the units,
// since its other copies that are set aside may be of another loss. No command can name a volume in the trash,
// and none is given that would bring back only blank copies, or those of a lost disk.
func waysBack(state *placement.State, n *placement.Node, quarantined []*placement.Unit, data quarantinedData) (notes []string) {
	if n.DiskLost {
		return nil
	}
	units := map[cluster.Epoch]map[string][]string{} // by acceptance and volume
	type group struct {
		until  cluster.Epoch
		volume cluster.VolumeID
	}
	mayHaveData := map[group]bool{}
	for _, u := range quarantined {
		if !data.isBlank(n, u) {
			mayHaveData[group{u.QuarantinedOn(n.ID).LedUntil, u.ID.Volume()}] = true
		}
	}
	for _, u := range quarantined {
		until := u.QuarantinedOn(n.ID).LedUntil
		if until == 0 || inTrash(state, u.ID) || !mayHaveData[group{until, u.ID.Volume()}] {
			continue
		}
		if units[until] == nil {
			units[until] = map[string][]string{}
		}
		volume := volumeName(state, u.ID)
		units[until][volume] = append(units[until][volume], strconv.Itoa(u.ID.Index()))
	}
	for _, epoch := range slices.Sorted(maps.Keys(units)) {
		commands := each(slices.Sorted(maps.Keys(units[epoch])), func(volume string) string {
			return fmt.Sprintf("`causeway node use-aside %s --volume %s --units %s`", n.Name, volume, strings.Join(units[epoch][volume], ","))
		})
		notes = append(notes, fmt.Sprintf("Only to undo decision %[2]d (see `causeway decisions`), and quarantine all that was written there since: "+
			"the copies on %[1]s that served until then come back with %[3]s.",
			n.Name, epoch, strings.Join(commands, " and ")))
	}
	return notes
}

// bereft returns the units of clones that lack data only because a parent does.
func bereft(state *placement.State) (units []*placement.Unit) {
	var clones []cluster.VolumeID
	anyLoss := len(state.Incomplete()) > 0
	for v := range state.EachVolume() {
		if v.Parent != (cluster.Parent{}) {
			_, found := state.ParentSnapshot(v.Parent)
			clones, anyLoss = append(clones, v.ID), anyLoss || !found
		}
	}
	if !anyLoss { // so that a status need not visit their units
		return nil
	}
	slices.Sort(clones)
	for _, id := range clones {
		for _, u := range state.UnitsOf(id) {
			if !u.Incomplete && state.LacksData(u) {
				units = append(units, u)
			}
		}
	}
	return units
}
