package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// expectLeaving checks what `maintenance on` makes of A. With "" it must be done.
func expectLeaving(s *sim.Story, want string) {
	s.Helper()
	progress, done, err := leavingProgress(s.Context(), s.Admin(), []string{s.A})
	if err != nil || done != (want == "") || !strings.Contains(progress, want) {
		s.Fatalf("it gives %q, %v, %v; want %q", progress, done, err, want)
	}
}

func TestMaintenanceWaitsOnThroughTheSilenceOfAnOnlyCopy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		s.Isolate(true, s.A)
		expectLeaving(s, "only current copy")
	})
}

func TestMaintenanceWaitsForAPartnerThatHasJustFallenSilent(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		expectLeaving(s, "")
		s.Isolate(true, s.B)
		expectLeaving(s, "do not stop it yet")
	})
}

func TestMaintenanceWaitsForAPartnerThatIsReachedOnlyThroughTheServer(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		s.CutBetween(true, []string{s.B}, []string{"g1"})
		time.Sleep(20 * time.Second)
		expectLeaving(s, "")

		others := slices.Concat(s.Besides("s", s.A, s.B), s.Named("g"), s.Named("m"))
		s.CutBetween(true, []string{s.B}, others)
		time.Sleep(20 * time.Second)
		expectLeaving(s, s.B+" is cut off")
		s.CutBetween(false, []string{s.B}, others)
		time.Sleep(20 * time.Second)
		expectLeaving(s, "")
	})
}

func TestMaintenanceWaitsOnThroughTheSilenceOfAllGateways(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		s.CutBetween(true, []string{s.B}, slices.Concat(s.Besides("s", s.A, s.B), s.Named("g")))
		time.Sleep(20 * time.Second)
		for _, gateway := range s.Named("g") {
			s.Isolate(true, gateway)
		}
		time.Sleep(5 * time.Second)
		expectLeaving(s, s.B+" is cut off from the gateways")
	})
}

func TestMaintenanceWaitsWhileTheManagersAreReachedOnlyThroughTheServer(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		s.CutBetween(true, s.Named("m"), []string{s.B})
		time.Sleep(20 * time.Second)
		expectLeaving(s, "")
		s.CutBetween(true, s.Named("m"), slices.Concat(s.Besides("s", s.A), s.Named("g")))
		time.Sleep(20 * time.Second)
		expectLeaving(s, s.B+" is cut off from most managers")
		s.Must(s.Kill("g2"))
		s.Must(s.Start("g2"))
		for range 200 { // its first reports come before it has tried any manager
			time.Sleep(50 * time.Millisecond)
			expectLeaving(s, "do not stop it yet")
		}
	})
}
