package member

import (
	"context"

	"causeway/internal/cluster/wire"
)

// Floors asks the leader for the floors of this server's units. It retries until ctx ends.
func (m *Member) Floors(ctx context.Context) (wire.AllFloors, error) {
	return askLeader[wire.AllFloors](ctx, m, wire.KindFloors, struct{}{}, patientRetry)
}
