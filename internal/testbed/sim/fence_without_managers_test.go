package sim

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// Only the log lifts a fence, however long the managers stay away.
func TestAFenceOutlastsTheManagers(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.cutBetween(true, []string{"g1"}, s.named("s"))
		s.await("the fence", func() bool { return s.decided("fence") > 0 })
		time.Sleep(time.Second)
		var generation cluster.Generation
		s.View(func(state *placement.State) {
			generation = state.Ownership(state.VolumeNamed("v").ID).Writers[0].Generation
		})
		g := s.impersonate("g1")
		g.generation = generation
		s.isolate(true, s.named("m")...)
		s.cutBetween(false, []string{"g1"}, s.named("s"))
		time.Sleep(recovery)
		g.send(s.a, '2', 9, 9, wire.Fenced)
		s.isolate(false, s.named("m")...)
	})
}
