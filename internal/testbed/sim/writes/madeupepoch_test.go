package writes

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// showEpoch has the holder of a server's credential show every manager an epoch that never was. It returns the leader's refusal.
func showEpoch(s *sim.Story, name string) (refusal string) {
	const madeUp = 1 << 40
	links := s.Link(cluster.Identity{Name: name, Role: cluster.Server}, s.Net.Host(name+"+by-hand"), slog.New(slog.DiscardHandler))
	defer links.Close()
	links.Learn(s.Managers...)
	var id cluster.Nonce
	s.View(func(state *placement.State) { id = state.Cluster() })
	proof := wire.Reached{Epoch: madeUp, Signature: make([]byte, 64)}
	record := &wire.Signed{Units: []cluster.Unit{{Epoch: madeUp}}, Signature: proof.Signature}
	for _, m := range s.Managers {
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		peer := links.Peer(m.Name, link.Main)
		joined, _ := link.Ask[wire.Join, wire.Joined](ctx, peer, wire.KindJoin, wire.Join{Cluster: id, Boot: 1, Rack: "r1", Seen: madeUp, Reached: proof})
		_, _ = link.Ask[wire.Watch, wire.Watched](ctx, peer, wire.KindWatch, wire.Watch{Cluster: id, After: madeUp, Seen: madeUp, Reached: proof, Record: record})
		cancel()
		refusal += joined.Refusal
	}
	return refusal
}

func TestOneServersBareWordStopsNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"s1", "stranger"} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				for range 2 {
					if refusal := showEpoch(s, name); !strings.Contains(refusal, "never issued") {
						s.Errorf("the refusal is %q", refusal)
					}
				}
				if s.Decided("restore") != 0 {
					s.Fatal("the managers have stopped")
				}
				s.TakeTurn('1')
			})
		})
	}
}

func TestTwoServersAreBelievedWithoutProof(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		showEpoch(s, "s1")
		showEpoch(s, "s2")
		if s.Decided("restore") != 1 {
			s.Fatal("the managers go on deciding")
		}
	})
}

// Everything is reverted, and every server is heard. Then one gets its right disk again.
func TestOneServerWithProofExposesALogThatWasPutBack(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(time.Second)
		rewind := s.CopyDisks(s.Names...)
		s.TakeTurn('1')
		time.Sleep(time.Second)
		right := s.CopyDisks(s.A)
		rewind()
		time.Sleep(30 * time.Second)
		s.View(func(state *placement.State) {
			if state.Restoring() || state.Named(s.A).Unheard {
				s.Error("the old disks were not taken, so this test shows nothing")
			}
		})
		right()
		time.Sleep(5 * time.Second)
		if s.Decided("restore") != 1 {
			s.Fatal("the managers go on deciding")
		}
	})
}

func TestAnUnheardServersBareWordStopsNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(time.Second)
		s.Must(s.Kill("s1"))
		s.Restart(s.Named("m")...)
		showEpoch(s, "s1")
		if s.Decided("restore") != 0 {
			s.Fatal("one server's credential stopped the managers")
		}
		s.View(func(state *placement.State) {
			if !state.Named("s1").Unheard {
				s.Error("its partners may go on without a server that says it knows more than the log")
			}
		})
	})
}
