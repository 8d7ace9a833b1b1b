package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
)

// The gateways answer for the command, and then hear of its outcome only from the unit's servers.
func TestNoConnectionReadsAcrossASwapThatItsGatewayMissed(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.forkHistory()
		s.editAccess(admin.AccessEdit{AddReaders: []string{"w2"}})
		dial, detach := s.socket("w2")
		defer detach()
		earlier := s.open(dial)
		s.expect(earlier, '2')
		s.unplug(true, "w2")
		time.Sleep(5 * time.Second)

		outcome := make(chan error, 1)
		go func() { outcome <- s.useAside(s.a) }()
		for swapped := false; !swapped && len(outcome) == 0; time.Sleep(10 * time.Microsecond) {
			s.View(func(state *placement.State) { swapped = state.VolumeNamed("v").Swapped != 0 })
		}
		s.isolate(true, s.named("g")...)
		s.must(<-outcome)
		time.Sleep(time.Second)
		s.eachManager(s.kill)
		s.isolate(false, s.named("g")...)
		s.unplug(false, "w2")
		s.expectError("a read", earlier.Read(blockOf(0), 0), nbd.EIO)

		s.eachManager(s.Start)
		time.Sleep(10 * time.Second)
		s.expect(s.open(dial), '1')
	})
}
