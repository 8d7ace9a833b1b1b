package owners

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// Only the log lifts a fence, however long the managers stay away.
func TestAFenceOutlastsTheManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CutBetween(true, []string{"g1"}, s.Named("s"))
		s.Await("the fence", func() bool { return s.Decided("fence") > 0 })
		time.Sleep(time.Second)
		var generation cluster.Generation
		s.View(func(state *placement.State) {
			generation = state.Ownership(state.VolumeNamed("v").ID).Writers[0].Generation
		})
		g := s.Impersonate("g1")
		g.Generation = generation
		s.Isolate(true, s.Named("m")...)
		s.CutBetween(false, []string{"g1"}, s.Named("s"))
		time.Sleep(sim.Recovery)
		g.Send(s.A, '2', 9, 9, wire.Fenced)
		s.Isolate(false, s.Named("m")...)
	})
}
