package manager

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// After a restore only a volume's last writer may write, and only the catalogs name that one. So a claim is answered
// once a server of its volume has saved it. If none does in time, the write goes on, and a restore just then refuses
// that writer until it is readmitted. That is safe, so nothing but convenience rests on the time.
// An owner's clean disconnect waits likewise, or a restore would give the volume back to it.

// ownerSaveWait is short, since a gateway's claims to other volumes wait too.
const ownerSaveWait = 100 * time.Millisecond

// awaitOwnersSaved returns once, for each volume, a server of its first unit has an epoch on disk.
func (m *Manager) awaitOwnersSaved(ctx context.Context, volumes []cluster.VolumeID, e cluster.Epoch) {
	var unsaved [][]cluster.NodeID
	servers := map[cluster.NodeID]cluster.Node{}
	m.View(func(s *placement.State) {
		for _, id := range volumes {
			units := s.UnitsOf(id)
			if len(units) == 0 {
				continue
			}
			unsaved = append(unsaved, units[0].Copies())
			for _, server := range units[0].Copies() {
				if n := s.Node(server); !n.Down && !n.Failed {
					servers[server] = n.Node
				}
			}
		}
	})
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, ownerSaveWait)
	defer cancel()
	outcomes := make(chan saveOutcome, len(servers))
	for _, n := range servers {
		asking.Go(func() { outcomes <- saveOutcome{n, m.saveOwners(ctx, n, e)} })
	}
	for left := len(servers); left > 0 && len(unsaved) > 0; left-- {
		o := <-outcomes
		unsaved = slices.DeleteFunc(unsaved, func(copies []cluster.NodeID) bool { return o.saved && slices.Contains(copies, o.ID) })
	}
}

// ownerSaves lets the claims of all gateways share their calls to a server. A burst would otherwise make two for each volume.
type ownerSaves struct {
	turns wait.Lines[cluster.NodeID]
	saved acknowledgements
}

// saveOwners reports whether a server has an epoch on disk, or has saved it now.
func (m *Manager) saveOwners(ctx context.Context, server cluster.Node, e cluster.Epoch) bool {
	m.awaitNode(ctx, server.ID, e, m.now())
	leave, err := m.ownerSaves.turns.Enter(ctx, server.ID, 1)
	if err != nil {
		return false
	}
	defer leave()
	if m.ownerSaves.saved.of(server.ID) >= e {
		return true
	}
	applied := m.applied.of(server.ID) // a save has all that its server had applied before
	if applied < e || !m.save(ctx, server, &placement.Saving{Epoch: e}) {
		return false
	}
	m.ownerSaves.saved.record(server.ID, applied)
	return true
}

func (m *Manager) hasOwner(id cluster.VolumeID) (has bool) {
	m.View(func(s *placement.State) { has = s.Ownership(id).Owner != nil })
	return has
}
