package sim

import (
	"log/slog"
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
