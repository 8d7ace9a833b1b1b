package member

import (
	"context"

	"causeway/internal/cluster/wire"
)

// LookUp asks the leader for the volume that has a name. It retries until ctx ends.
func (m *Member) LookUp(ctx context.Context, q wire.LookUp) (wire.LookedUp, error) {
	q.Cluster, q.Joined = m.joined.Cluster, m.joined.Epoch
	return askLeader[wire.LookedUp](ctx, m, wire.KindLookUp, q, patientRetry)
}
