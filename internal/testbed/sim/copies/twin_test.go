package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// stopInOrder stops a server, and lets it record that on its disk.
func stopInOrder(s *sim.Story, name string) {
	directory := s.Disk(name) // this one sees the process's end
	s.Must(s.Kill(name))
	time.Sleep(time.Second)
	s.SetDisk(name, directory)
}

// cutFromTwin cuts some nodes off from a server's twin, or heals that.
func cutFromTwin(s *sim.Story, on bool, name string, side ...string) {
	for _, other := range side {
		s.Must(s.Cut([][2]string{{"twin-" + name, other}, {other, "twin-" + name}}, on))
	}
}

// Every current copy is cloned and started elsewhere, while the originals go on serving a gateway that is cut off with them.
func TestTwinServesNothingWhileTheOriginalMay(t *testing.T) {
	t.Parallel()
	for name, alone := range map[string]bool{"the only copy": true, "both copies": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				inside, outside, current := s.Connect("w1", "g1"), s.Connect("w2", "g2"), []string{s.A, s.B}
				if alone {
					s.FailDeputies()
					s.Must(s.Stop(s.B, true))
					current = current[:1]
				}
				s.Write(inside, '1')
				side := append([]string{"g1"}, current...)
				withQuorum := append([]string{"g3"}, side...) // an only copy needs most gateways
				s.Isolate(true, withQuorum...)
				for _, name := range current {
					cutFromTwin(s, true, name, withQuorum...)
					defer s.Twin(name, s.Disk(name).Crash())()
				}
				s.Write(inside, '2')

				// g3 forgets that write and changes sides, so that only g1 knows.
				s.Must(s.Stop("g3", true))
				s.Isolate(false, "g3")
				s.Isolate(true, side...)
				for _, name := range current {
					cutFromTwin(s, false, name, "g3")
				}
				s.Must(s.Start("g3"))
				s.ExpectUnavailable(outside)
				expectGatewayWait(s, "g1")

				// Once the gateway has heard, its receipt shows what the clones lack.
				s.Isolate(false, side...)
				for _, name := range current {
					cutFromTwin(s, false, name, side...)
				}
				s.ExpectUnavailable(outside)
				if waits := s.Status().Waits; len(waits) != 1 || !strings.Contains(waits[0].Reason, "lacks writes") {
					s.Errorf("the waits are %+v, want one for a disk that lacks writes", waits)
				}
			})
		})
	}
}

// The machine of an only copy is gone, and its disk goes into another.
func TestDiskInAnotherMachineServes(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(s *sim.Story){
		"once every gateway has heard": func(s *sim.Story) { s.Must(s.Start("g3")) },
		"once the silent gateway is removed": func(s *sim.Story) {
			_, err := s.Admin().ForceRemove(s.Context(), "g3")
			s.Must(err)
		},
		"once an operator accepts it": func(s *sim.Story) { s.AcceptLoss(s.A) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Must(s.Stop(s.B, true))
				s.Write(c, '1')
				s.Must(s.Stop("g3", true))
				s.Must(s.Stop(s.A, true))
				defer s.Twin(s.A, s.Disk(s.A))()
				s.ExpectUnavailable(c)
				expectGatewayWait(s, "g3")
				release(s)
				if s.Record().Accepted != 0 {
					c = s.Remount(c)
				}
				s.Expect(c, '1')
			})
		})
	}
}

// A gateway is down, and so hears of nothing. A reboot cannot be told from a clone that has the original's address.
func TestOnlyARecordedStopShowsThatAProcessHasEnded(t *testing.T) {
	t.Parallel()
	for name, recorded := range map[string]bool{"an orderly stop": true, "a power cut": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Must(s.Stop(s.B, true))
				s.Write(c, '1')
				s.Must(s.Stop("g3", true))
				if recorded {
					stopInOrder(s, s.A)
					defer s.Twin(s.A, s.Disk(s.A))()
					time.Sleep(5 * time.Second)
				} else {
					s.Restart(s.A)
				}
				if record := s.Record(); record.Contested() == recorded {
					s.Errorf("contested is %v", record.Contested())
				}
				removeNode(s, "g3")
				s.Expect(c, '1')
			})
		})
	}
}

// The gateway has heard of the twin, but its connection leads to the original, as a detour through a node that has not heard would.
func TestOriginalRefusesAGatewayThatKnowsOfItsTwin(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.Must(s.Stop(s.B, true))
		s.Write(s.Connect("w1", "g1"), '1')
		g := s.Impersonate("g3")
		g.Send(s.A, '2', 1, 1, wire.OK)
		g.IO.Joined = s.Status().Epoch + 1
		g.Send(s.A, '3', 2, 2, wire.Busy)
	})
}
