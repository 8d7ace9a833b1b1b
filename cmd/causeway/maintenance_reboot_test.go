package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func switchA(s *sim.Story, on bool) {
	_, _, err := switchMaintenance(s.Context(), s.Admin(), []string{s.A}, on, false)
	s.Must(err)
}

func awaitRebootOfA(s *sim.Story) error {
	return (&app{stderr: io.Discard}).awaitReboots(s.Context(), s.Admin(), []string{s.A})
}

func expectRebootAhead(s *sim.Story) {
	s.Helper()
	if err := awaitRebootOfA(s); err == nil || !strings.Contains(err.Error(), "--no-wait") {
		s.Fatalf("before the server has gone down, `maintenance off` gives %v", err)
	}
}

func TestMaintenanceDoesNotEndBeforeTheRebootBegins(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		for range 2 { // a restart counts only for its own maintenance
			switchA(s, true)
			expectRebootAhead(s)
			ended := make(chan error, 1)
			go func() { ended <- awaitRebootOfA(s) }()
			time.Sleep(5 * time.Second)
			s.Restart(s.Status().Leader)
			s.Restart(s.A)
			s.Must(<-ended)
			switchA(s, false)
			s.Must(awaitRebootOfA(s))
		}
	})
}

func TestMaintenanceForACableNeedsNoReboot(t *testing.T) {
	for name, cut := range map[string]func(*sim.Story, bool){
		"pulled": func(s *sim.Story, on bool) { s.Isolate(on, s.A) },
		"faulty": func(s *sim.Story, on bool) { s.CutBetween(on, []string{s.A}, s.Named("g")) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				cut(s, true)
				time.Sleep(20 * time.Second)
				switchA(s, true)
				cut(s, false)
				time.Sleep(time.Minute)
				s.Must(awaitRebootOfA(s))
			})
		})
	}
}

func TestARepeatedMaintenanceWaitsForItsOwnReboot(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		for range 2 {
			switchA(s, true)
			expectRebootAhead(s)
			s.Restart(s.A)
			s.Must(awaitRebootOfA(s))
		}
	})
}

func TestAPauseIsNoReboot(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		switchA(s, true)
		ended := make(chan error, 1)
		go func() { ended <- awaitRebootOfA(s) }()
		s.Must(s.Pause(s.A, true))
		s.Await("the verdict", func() bool { return s.Decided("mark-down") > 0 })
		time.Sleep(4 * time.Second)
		s.Must(s.Pause(s.A, false))
		if <-ended == nil {
			s.Errorf("`maintenance off` took a pause for the reboot")
		}
		expectRebootAhead(s)
	})
}

// Its units are rebuilt only once the maintenance has ended.
func TestMaintenanceEndsForAServerThatStaysDown(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		switchA(s, true)
		s.Must(s.Kill(s.A))
		s.Must(awaitRebootOfA(s))
	})
}
