package member

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// UnitEnd asks the leader how far a unit's volume reaches into it.
func (m *Member) UnitEnd(ctx context.Context, id cluster.UnitID) (int64, error) {
	return askLeader[int64](ctx, m, wire.KindUnitEnd, wire.UnitEnd{Cluster: m.joined.Cluster, Seen: m.View().Epoch, Unit: id}, urgentRetry)
}
