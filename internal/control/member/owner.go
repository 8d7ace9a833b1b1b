package member

import (
	"context"

	"causeway/internal/cluster/wire"
)

// Register asks the leader to let a client write. Like Own and Leave, it retries until ctx ends.
func (m *Member) Register(ctx context.Context, q wire.Register) (wire.Registered, error) {
	a, err := askLeader[wire.Registered](ctx, m, wire.KindRegister, q, patientRetry)
	if m.ceiling.Load() != 0 {
		m.raiseCeiling(a.Generation)
	}
	return a, err
}

// Own asks the leader to make a writer its volume's owner. A write waits for the answer.
func (m *Member) Own(ctx context.Context, q wire.Own) (wire.Owning, error) {
	return askLeader[wire.Owning](ctx, m, wire.KindOwn, q, urgentRetry)
}

// Leave tells the leader that a writer has ended.
func (m *Member) Leave(ctx context.Context, q wire.Leave) error {
	_, err := askLeader[struct{}](ctx, m, wire.KindLeave, q, patientRetry)
	return err
}
