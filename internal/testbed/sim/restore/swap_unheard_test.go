package restore

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// The gateways answer for the command, and then hear of its outcome only from the unit's servers.
func TestNoConnectionReadsAcrossASwapThatItsGatewayMissed(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ForkHistory()
		s.EditAccess(admin.AccessEdit{AddReaders: []string{"w2"}})
		dial, detach := s.Socket("w2")
		defer detach()
		earlier := s.Open(dial)
		s.Expect(earlier, '2')
		s.Unplug(true, "w2")
		time.Sleep(5 * time.Second)
		s.Must(s.Admin().ForgetSilentClients(s.Context(), "v"))

		accepted, outcome := s.Record().Swapped, make(chan error, 1)
		go func() { outcome <- s.UseAside(s.A) }()
		for swapped := false; !swapped && len(outcome) == 0; time.Sleep(10 * time.Microsecond) {
			s.View(func(state *placement.State) { swapped = state.VolumeNamed("v").Swapped > accepted })
		}
		s.Isolate(true, s.Named("g")...)
		s.Must(<-outcome)
		time.Sleep(time.Second)
		s.EachManager(s.Kill)
		s.Isolate(false, s.Named("g")...)
		s.Unplug(false, "w2")
		s.ExpectError("a read", earlier.Read(sim.BlockOf(0), 0), nbd.EIO)

		s.EachManager(s.Start)
		time.Sleep(10 * time.Second)
		s.Expect(s.Open(dial), '1')
	})
}
