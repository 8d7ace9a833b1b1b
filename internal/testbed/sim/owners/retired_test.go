package owners

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/gateway"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func expectRetired(s *sim.Story, name string, c *nbdclient.Client) {
	s.Helper()
	select {
	case <-c.Closed():
	case <-time.After(5 * time.Second):
		s.Fatalf("%s keeps its client", name)
	}
	if _, err := s.OpenExport(s.Dial("w9", name), "v"); err == nil {
		s.Errorf("%s takes a new client", name)
	}
}

func TestARemovedGatewayStopsServing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		plain := s.Connect("w1", "g1")
		attached, detach := s.ConnectByAttach("w2")
		defer detach()
		s.Write(attached, '1')
		_, err := s.Admin().ForceRemove(s.Context(), "g1")
		s.Must(err)
		expectRetired(s, "g1", plain)
		s.Write(attached, '2')
	})
}

func TestAGatewayStopsServingWhenAnotherJoinsInItsName(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		self, log := cluster.Address{Identity: s.Gateways[0].Identity, Addr: "twin:7000"}, slog.New(slog.DiscardHandler)
		host := s.Net.Host("twin")
		links := s.Link(self.Identity, host, log)
		defer links.Close()
		links.Serve(host.Listen(self.Addr))
		twin, err := gateway.Start(s.Context(), gateway.Config{Link: links, Self: self, Managers: s.Managers, Log: log})
		s.Must(err)
		defer twin.Close()
		expectRetired(s, "g1", c)
		s.Must(twin.Healthy())
		_, err = s.Admin().ForceRemove(s.Context(), "g1")
		s.Must(err)
		time.Sleep(time.Second)
		s.ExpectRefusal(twin.Healthy(), "removed")
	})
}

func TestAReleaseSparesAWriterThatTheOperatorWasNotShown(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"a new owner": false, "a new sharer": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				s.Connect("w1", "g1").Close()
				time.Sleep(time.Second)
				shown, late := s.Volume(), s.Connect("w2", "g2")
				s.Write(late, '1')
				_, err := s.Admin().ReleaseVolume(s.Context(), shown, admin.Releasing{NoBar: true})
				s.ExpectRefusal(err, "changed hands")
				s.Write(late, '2')
			})
		})
	}
}

// m2 and m3 are reverted to before a restore, and released. m1 keeps a history in which g1 joined in a higher epoch.
func TestAManagerWithAnotherHistoryRetiresNoGateway(t *testing.T) {
	t.Parallel()
	for name, released := range map[string][]string{"it waits": {"m2", "m3"}, "it is released too": {"m1", "m2", "m3"}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				backup, rewind := s.BackUpManagers(), s.CopyDisks("m2", "m3")
				s.CrashAndRestore(backup)
				time.Sleep(10 * time.Second)
				for _, name := range s.Names {
					s.Must(s.Stop(name, true))
				}
				s.Must(s.Cut([][2]string{{"m1", "m2"}, {"m1", "m3"}}, true))
				s.Must(s.Start("m1"))
				rewind()
				time.Sleep(15 * time.Second)
				for _, name := range released {
					if reply := s.AsBob(name, "release-managers", ""); reply.Error != nil {
						s.Fatal(reply.Error)
					}
				}
				time.Sleep(15 * time.Second)
				s.Must(s.Start("g1"))
				time.Sleep(30 * time.Second)
				if _, err := s.OpenExport(s.Dial("w1", "g1"), "v"); err != nil && strings.Contains(err.Error(), "was removed") {
					s.Error(err)
				}
			})
		})
	}
}
