package gateway

import (
	"log/slog"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An attach's heartbeat may be answered between a failed registration and its writer's withdrawal.
// It then records every writer that is writing.
func TestAWriterThatFailedToRegisterIsNotRecorded(t *testing.T) {
	p := &pipeline{ctx: t.Context(), log: slog.New(slog.DiscardHandler)}
	w := p.newWriter(cluster.Volume{Shared: true}, wire.Register{Shared: true}, nil, nil)
	w.registered(wire.Registered{})
	if w.Standing().Writing {
		t.Error("it may write with no generation")
	}
}
