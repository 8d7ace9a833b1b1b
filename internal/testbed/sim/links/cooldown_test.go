package links

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// Wherever a unit goes, its primary's links flap for long enough to evacuate
// it, and then the leader loses power. It moves once, and again only after its cooldown.
func TestFlappingAndFailoversKeepTheCooldown(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		flap := func(wantMove bool) {
			s.Helper()
			server := s.Unit().Copies[0]
			_, err := chaos.Inflict(s.Context(), s.Cluster, chaos.Schedule{
				{For: 45 * time.Second, Kind: chaos.Flap, Period: 3 * time.Second, Nodes: []string{server}, Others: s.Fleet().Gateways},
				{At: 50 * time.Second, For: 10 * time.Second, Kind: chaos.PowerLoss, Nodes: []string{s.Leader()}},
			})
			s.Must(err)
			s.Expect(c, '1')
			s.Whole()
			if moved := !slices.Contains(s.Unit().Copies, server); moved != wantMove {
				s.Fatalf("the unit left %s: %v, want %v", server, moved, wantMove)
			}
		}
		flap(true)
		for range 3 {
			flap(false)
		}
		time.Sleep(cluster.DefaultSettings().Cooldown)
		flap(true)
		_, err := chaos.Audit(s.Context(), s.Cluster)
		s.Must(err)
	})
}
