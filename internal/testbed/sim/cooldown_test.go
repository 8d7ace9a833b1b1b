package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
)

// Wherever a unit goes, its primary's links flap for long enough to evacuate
// it, and then the leader loses power. It moves once, and again only after its cooldown.
func TestFlappingAndFailoversKeepTheCooldown(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		flap := func(wantMove bool) {
			s.Helper()
			server := s.unit().Copies[0]
			_, err := chaos.Inflict(s.Context(), s.Cluster, chaos.Schedule{
				{For: 45 * time.Second, Kind: chaos.Flap, Period: 3 * time.Second, Nodes: []string{server}, Others: s.Fleet().Gateways},
				{At: 50 * time.Second, For: 10 * time.Second, Kind: chaos.PowerLoss, Nodes: []string{s.Leader()}},
			})
			s.must(err)
			s.expect(c, '1')
			s.whole()
			if moved := !slices.Contains(s.unit().Copies, server); moved != wantMove {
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
		s.must(err)
	})
}
