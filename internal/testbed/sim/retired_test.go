package sim

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/gateway"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) expectRetired(name string, c *nbdclient.Client) {
	s.Helper()
	select {
	case <-c.Closed():
	case <-time.After(5 * time.Second):
		s.Fatalf("%s keeps its client", name)
	}
	if _, err := s.openExport(s.Dial("w9", name), "v"); err == nil {
		s.Errorf("%s takes a new client", name)
	}
}

func TestARemovedGatewayStopsServing(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		plain := s.connect("w1", "g1")
		attached, detach := s.attach("w2")
		defer detach()
		s.write(attached, '1')
		_, err := s.Admin().ForceRemove(s.Context(), "g1")
		s.must(err)
		s.expectRetired("g1", plain)
		s.write(attached, '2')
	})
}

func TestAGatewayStopsServingWhenAnotherJoinsInItsName(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		self, log := cluster.Address{Identity: s.gateways[0].Identity, Addr: "twin:7000"}, slog.New(slog.DiscardHandler)
		host := s.Net.Host("twin")
		links := s.link(self.Identity, host, log)
		defer links.Close()
		links.Serve(host.Listen(self.Addr))
		twin, err := gateway.Start(s.Context(), gateway.Config{Link: links, Self: self, Managers: s.managers, Log: log})
		s.must(err)
		defer twin.Close()
		s.expectRetired("g1", c)
		s.must(twin.Healthy())
		_, err = s.Admin().ForceRemove(s.Context(), "g1")
		s.must(err)
		time.Sleep(time.Second)
		s.expectRefusal(twin.Healthy(), "removed")
	})
}

func TestAReleaseSparesAWriterThatTheOperatorWasNotShown(t *testing.T) {
	for name, shared := range map[string]bool{"a new owner": false, "a new sharer": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				s.connect("w1", "g1").Close()
				time.Sleep(time.Second)
				shown, late := s.volume(), s.connect("w2", "g2")
				s.write(late, '1')
				_, err := s.Admin().ReleaseVolume(s.Context(), shown, admin.Releasing{NoBar: true})
				s.expectRefusal(err, "changed hands")
				s.write(late, '2')
			})
		})
	}
}

// m2 and m3 are put back to before a restore, and released. m1 keeps a history in which g1 joined in a higher epoch.
func TestAManagerWithAnotherHistoryRetiresNoGateway(t *testing.T) {
	for name, released := range map[string][]string{"it waits": {"m2", "m3"}, "it is released too": {"m1", "m2", "m3"}} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				backup, rewind := s.backUpManagers(), s.copyDisks("m2", "m3")
				s.crashAndRestore(backup)
				time.Sleep(10 * time.Second)
				for _, name := range s.names {
					s.must(s.Stop(name, true))
				}
				s.must(s.Cut([][2]string{{"m1", "m2"}, {"m1", "m3"}}, true))
				s.must(s.Start("m1"))
				rewind()
				time.Sleep(15 * time.Second)
				for _, name := range released {
					if reply := s.asBob(name, "release-managers", ""); reply.Error != nil {
						s.Fatal(reply.Error)
					}
				}
				time.Sleep(15 * time.Second)
				s.must(s.Start("g1"))
				time.Sleep(30 * time.Second)
				if _, err := s.openExport(s.Dial("w1", "g1"), "v"); err != nil && strings.Contains(err.Error(), "was removed") {
					s.Error(err)
				}
			})
		})
	}
}
