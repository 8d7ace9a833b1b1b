package copies

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// Running servers join no more. Their signatures are of a key that a log from before the first one never had.
func TestTwoRunningServersAreBelievedWithoutProof(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		watch := wire.Watch{After: 1 << 40, Reached: wire.Reached{Epoch: 1 << 40, Signature: make([]byte, 64)}}
		s.View(func(state *placement.State) { watch.Cluster = state.Cluster() })
		for restores, name := range []string{"s1", "s2"} {
			links := s.Link(cluster.Identity{Name: name, Role: cluster.Server}, s.Net.Host(name+"+by-hand"), slog.New(slog.DiscardHandler))
			defer links.Close()
			links.Learn(s.Managers...)
			for _, m := range s.Managers {
				ctx, cancel := context.WithTimeout(s.Context(), time.Second)
				_, _ = link.Ask[wire.Watch, wire.Watched](ctx, links.Peer(m.Name, link.Main), wire.KindWatch, watch)
				cancel()
			}
			if got := s.Decided("restore"); got != restores {
				s.Fatalf("after the word of %s, the managers have stopped %d times", name, got)
			}
		}
	})
}
