package main

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The resync can end before the verdict on the rebooted server lifts.
func TestOnceMaintenanceHasEndedThePartnerMayBeStopped(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Must(s.Kill(s.B))
		s.Await("the verdict", func() bool { return len(s.Status().Verdicts) > 0 })
		time.Sleep(100 * time.Millisecond)
		s.Must(s.Start(s.B))
		s.Await("the end of maintenance", func() bool {
			_, done, err := recoveryProgress(s.Context(), s.Admin(), s.B)
			return done && err == nil
		})
		expectLeaving(s, "")
	})
}
