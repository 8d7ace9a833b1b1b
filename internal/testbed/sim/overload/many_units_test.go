package overload

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The server stops as its leads are swapped, and is back before its partner has gone on alone with most of their units.
func TestAQuickRestartInAHandoverHoldsUpNoWriter(t *testing.T) {
	const units, written = 2000, 100
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := warmedUp(s)
		for _, name := range s.Named("m") {
			s.Disk(name).SetLatency(15 * time.Millisecond)
		}
		_, err := s.Admin().Maintenance(s.Context(), s.A, true)
		s.Must(err)
		s.CutBetween(true, []string{s.A}, append(s.Named("m"), s.B))
		for s.Decided("swap") == 0 {
			time.Sleep(time.Millisecond)
		}
		s.Must(s.Kill(s.A))
		s.CutBetween(false, []string{s.A}, append(s.Named("m"), s.B))
		s.Must(s.Start(s.A))
		time.Sleep(300 * time.Millisecond)
		for i := range int64(written) {
			s.Within(100*time.Millisecond, "a write", func() { s.Must(c.Write(sim.BlockOf('2'), i*sim.MiB)) })
		}
	})
}
