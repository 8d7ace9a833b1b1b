package sim

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/server"
)

// twin starts a process in a server's name on another machine. Call stop before the story ends.
func (s *story) twin(name string, folder disk.FS) (stop func()) {
	s.Helper()
	self, host, log := s.nodes[name].Address, s.Net.Host("twin-"+name), slog.New(slog.DiscardHandler)
	self.Addr = "twin-" + self.Addr
	links := s.link(self.Identity, host, log)
	links.Serve(host.Listen(self.Addr))
	twin, err := server.Start(s.Context(), server.Config{Link: links, Self: self, Managers: s.managers, FS: folder, Log: log})
	s.must(err)
	return func() {
		links.Close()
		twin.Close()
	}
}

// stopInOrder stops a server, and lets it record that on its disk.
func (s *story) stopInOrder(name string) {
	folder := s.Disk(name) // this one sees the process's end
	s.must(s.kill(name))
	time.Sleep(time.Second)
	s.setDisk(name, folder)
}

// cutFromTwin cuts some nodes off from a server's twin, or heals that.
func (s *story) cutFromTwin(on bool, name string, side ...string) {
	for _, other := range side {
		s.must(s.Cut([][2]string{{"twin-" + name, other}, {other, "twin-" + name}}, on))
	}
}

// Every current copy is cloned and started elsewhere, while the originals go on serving a gateway that is cut off with them.
func TestTwinServesNothingWhileTheOriginalMay(t *testing.T) {
	for name, alone := range map[string]bool{"the only copy": true, "both copies": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				inside, outside, current := s.connect("w1", "g1"), s.connect("w2", "g2"), []string{s.a, s.b}
				if alone {
					s.must(s.Stop(s.b, true))
					current = current[:1]
				}
				s.write(inside, '1')
				side := append([]string{"g1"}, current...)
				s.isolate(true, side...)
				for _, name := range current {
					s.cutFromTwin(true, name, side...)
					defer s.twin(name, s.Disk(name).Crash())()
				}
				s.write(inside, '2')
				s.expectUnavailable(outside)
				s.expectGatewayWait("g1")

				// Once the gateway has heard, its receipt shows what the clones lack.
				s.isolate(false, side...)
				for _, name := range current {
					s.cutFromTwin(false, name, side...)
				}
				s.expectUnavailable(outside)
				if waits := s.status().Waits; len(waits) != 1 || !strings.Contains(waits[0].Reason, "lacks writes") {
					s.Errorf("the waits are %+v, want one for a disk that lacks writes", waits)
				}
			})
		})
	}
}

// The machine of an only copy is gone, and its disk goes into another.
func TestDiskInAnotherMachineServes(t *testing.T) {
	for name, release := range map[string]func(s *story){
		"once every gateway has heard": func(s *story) { s.must(s.Start("g3")) },
		"once the silent gateway is removed": func(s *story) {
			_, err := s.Admin().ForceRemove(s.Context(), "g3")
			s.must(err)
		},
		"once an operator accepts it": func(s *story) { s.acceptLoss(s.a) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.must(s.Stop(s.b, true))
				s.write(c, '1')
				s.must(s.Stop("g3", true))
				s.must(s.Stop(s.a, true))
				defer s.twin(s.a, s.Disk(s.a))()
				s.expectUnavailable(c)
				s.expectGatewayWait("g3")
				release(s)
				s.expect(c, '1')
			})
		})
	}
}

// A gateway is down, and so hears of nothing. A reboot cannot be told from a clone that has the original's address.
func TestOnlyARecordedStopShowsThatAProcessHasEnded(t *testing.T) {
	for name, recorded := range map[string]bool{"an orderly stop": true, "a power cut": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.must(s.Stop(s.b, true))
				s.write(c, '1')
				s.must(s.Stop("g3", true))
				if recorded {
					s.stopInOrder(s.a)
					defer s.twin(s.a, s.Disk(s.a))()
					time.Sleep(5 * time.Second)
				} else {
					s.restart(s.a)
				}
				if record := s.record(); record.Contested() == recorded {
					s.Errorf("contested is %v", record.Contested())
				}
				s.removeNode("g3")
				s.expect(c, '1')
			})
		})
	}
}

// The gateway has heard of the twin, but its connection leads to the original, as a detour through a node that has not heard would.
func TestOriginalRefusesAGatewayThatKnowsOfItsTwin(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		s.must(s.Stop(s.b, true))
		s.write(s.connect("w1", "g1"), '1')
		g := s.impersonate("g3")
		g.send(s.a, '2', 1, 1, wire.OK)
		g.io.Joined = s.status().Epoch + 1
		g.send(s.a, '3', 2, 2, wire.Busy)
	})
}
