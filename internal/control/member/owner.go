package member

import (
	"context"

	"causeway/internal/cluster/wire"
)

// Register asks the leader to let a client write. Like Own and Leave, it retries until ctx ends.
func (m *Member) Register(ctx context.Context, q wire.Register) (wire.Registered, error) {
	q.Writer.Joined = m.joined.Epoch
	return askLeader[wire.Registered](ctx, m, wire.KindRegister, q, patientRetry)
}

// Leave tells the leader that a writer has ended.
func (m *Member) Leave(ctx context.Context, q wire.Leave) error {
	_, err := askLeader[struct{}](ctx, m, wire.KindLeave, q, patientRetry)
	return err
}
