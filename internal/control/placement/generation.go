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

// A workstation that runs `causeway attach` stamps its own writes, so it can make a generation up. A unit would
// then refuse every writer below that one. Checking each generation with the log would make a change of gateway
// depend on the managers. Instead the servers report the highest that they hold, and the log raises its counter
// past it. Gateways refuse one above the Ceiling, so the counter cannot be exhausted.

// maxAhead is how far above the counter, as a gateway last heard it, a workstation's generation may be.
const maxAhead = 2 * MaxSkip

// Ceiling returns the highest generation that a workstation may use.
func (s *State) Ceiling() cluster.Generation { return s.p.Generation + maxAhead }

// Unissued reports whether a generation on a server's disk is one that the counter must overtake.
func (s *State) Unissued(g cluster.Generation) bool {
	return s.p.Generation < g && writers.Overtakable(g)
}

func (t *txn) overtake(g cluster.Generation) error {
	if t.Unissued(g) {
		t.p.Generation = g + MinSkip // past any that a lost history gave to writers which have yet to write
		for _, v := range t.p.Volumes {
			if v.Shared && v.Ownership.Fence.Horizon != 0 { // made-up writers may have filled its units' tables
				t.raiseFence(v, false)
			}
		}
		t.close()
	}
	return nil
}
