package member

import (
	"context"

	"causeway/internal/cluster/wire"
)

// LogOpenings tells the leader that some attaches have opened or closed their volumes.
func (m *Member) LogOpenings(ctx context.Context, words []wire.LastWord) error {
	_, err := askLeader[struct{}](ctx, m, wire.KindOpenings, words, patientRetry)
	return err
}
