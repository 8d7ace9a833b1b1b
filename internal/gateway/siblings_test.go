package gateway

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// quietSiblings grants every claim, and finds every sibling that it is asked about idle.
type quietSiblings struct{ Registry }

func (quietSiblings) Own(context.Context, wire.Own) (wire.Owning, error) { return wire.Owning{}, nil }

func (quietSiblings) StayedIdle(context.Context, cluster.VolumeID, []wire.Sibling) bool { return true }

func (quietSiblings) HaveLeftovers(context.Context, cluster.VolumeID, []wire.Sibling) bool {
	return false
}

type provenSession struct{ frontend.Session }

func (provenSession) Prove(context.Context) frontend.Life { return frontend.Alive }

func TestAFirstWriteDoesNotTrustAFullListOfSiblings(t *testing.T) {
	for listed, want := range map[int]error{wire.MaxBeside - 1: nil, wire.MaxBeside: wire.Replaced} {
		p := newPipeline(t.Context(), nil, func() time.Duration { return time.Hour }, slog.Default())
		w := p.newWriter(cluster.Volume{Shared: true}, wire.Register{Plain: true}, quietSiblings{}, provenSession{})
		w.registered(wire.Registered{Generation: 20, Follows: true, Beside: make([]wire.Sibling, listed)})
		w.waiting = []waiter{{began: time.Now(), timeout: time.Hour}}
		err := w.own(t.Context())
		if !errors.Is(err, want) {
			t.Errorf("with %d siblings listed, the claim gave %v, want %v", listed, err, want)
		}
	}
}
