package policy

import (
	"slices"

	"causeway/internal/cluster"
)

// FreeSpaceFor returns how many more bytes a volume needs to have so many copies, and the most of that which the
// servers could take. sizes has what each unit holds. A rack's space is of use only to the units with no copy there.
func (b *Planner) FreeSpaceFor(volume cluster.VolumeID, copies int, sizes map[cluster.UnitID]int64) (need, freeSpace int64) {
	budget, spare, usable := b.newBudget(), map[string]int64{}, map[string]int64{}
	for _, n := range b.nodes(cluster.Server) {
		bytes, known := budget.spare(n.ID)
		if !known { // as under a new leader, which is no reason to refuse
			bytes = 1 << 50
		}
		if n.Takes() {
			spare[n.Rack] += max(bytes, 0)
		}
	}
	for _, u := range b.state.UnitsOf(volume) {
		if u.CopyCount() >= copies {
			continue
		}
		need += sizes[u.ID]
		holders := u.Copies()
		for rack := range spare {
			if !b.state.InRack(holders, rack) {
				usable[rack] += sizes[u.ID]
			}
		}
	}
	for rack, bytes := range spare {
		freeSpace += min(bytes, usable[rack])
	}
	return need, min(freeSpace, need)
}

// Cramped returns the servers with stale copies that the last plan found no space to replace.
func (b *Planner) Cramped() []cluster.NodeID { return slices.Clone(b.cramped) }
