package main

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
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

// Idle units go on counting a server that has just died.
func TestMaintenanceEndsOnlyOnceEveryUnitCouldLoseAServer(t *testing.T) {
	shape := sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}
	sim.TellOn(t, shape, admin.NewVolume{Size: 1200 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		time.Sleep(20 * time.Second)
		s.Must(s.Stop(s.A, true))
		s.Await("the verdict", func() bool { return s.Status().Units.OneInReach > 0 })
		if _, done, err := recoveryProgress(s.Context(), s.Admin(), s.B); done || err != nil {
			s.Errorf("it is done (%t, %v), and the units are %+v", done, err, s.Status().Units)
		}
	})
}
