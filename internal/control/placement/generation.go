package placement

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

func (t *txn) generation(v cluster.VolumeID) error {
	if t.volumes[v] == nil {
		return fmt.Errorf("volume %d does not exist", v)
	}
	t.p.Generation++
	t.result.Generation = t.p.Generation
	return nil
}

// A unit may hold a generation that the log never issued: one from a history that was lost, or one that a workstation
// made up before gateways asked for a wire.Pass. It would refuse every writer below that one. So the servers
// report the highest that they hold, and the log raises its counter past it.

// Unissued reports whether a generation on a server's disk is one that the counter must overtake.
func (s *State) Unissued(g cluster.Generation) bool {
	return s.p.Generation < g && writers.Overtakable(g)
}

func (t *txn) overtake(g cluster.Generation) error {
	if t.Unissued(g) {
		t.p.Generation = g + MinSkip // past any that a lost history gave to writers which have yet to write
		for _, v := range t.p.Volumes {
			if v.Shared && v.Ownership.Fence.Horizon != 0 { // made-up writers may have filled its units' tables
				t.owners().RaiseFence(v.owned(), false)
			}
		}
		t.close()
	}
	return nil
}
