package manager

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/timing"
)

// answerStanding is this manager's part in a quorum read, by which a copy answers reads without its partners.
//
// The managers' disks may all have been reverted. So it answers only once its state lists this very process. If the log
// may have lost its end, the entry that did so has also marked every server as Unheard. model/standing.pml checks this.
func (m *Manager) answerStanding(ctx context.Context, from cluster.Identity, q wire.Stands) (a wire.Stood, code wire.Code) {
	ctx, cancel := context.WithTimeout(ctx, timing.QuorumRead)
	defer cancel()
	quorum, err := m.log.CatchUp(ctx)
	if err != nil {
		return a, wire.Busy
	}
	m.View(func(s *placement.State) {
		recorded := slices.Contains(s.Processes(), m.log.Process())
		if !recorded || s.Restoring() || s.Cluster() != q.Cluster || superseded(s, from, q.Joined) {
			code = wire.Busy
			return
		}
		a = wire.Stood{Roster: quorum.Roster, Voters: quorum.Voters, Stands: make([]bool, len(q.Units))}
		for i, at := range q.Units {
			a.Stands[i] = s.Stands(at)
		}
	})
	return a, code
}
