package gateway

import (
	"log/slog"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A heartbeat's answer may come between a failed registration and its writer's withdrawal.
func TestAWriterThatFailedToRegisterIsNotRecorded(t *testing.T) {
	a := &Attachment{pipeline: &pipeline{ctx: t.Context(), log: slog.New(slog.DiscardHandler)}}
	p := &program{a: a}
	a.addProgram(cluster.Volume{Shared: true}, nil, p, wire.Register{Shared: true})
	p.registered(wire.Registered{})
	a.keepRecorded(t.Context(), &record{gateway: "g1"}, "g1", cluster.Caller{})
	if p.isWriting() {
		t.Error("it may write with no generation")
	}
}
