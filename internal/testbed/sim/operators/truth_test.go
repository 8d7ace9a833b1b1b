package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// gatewaysCount sums a counter, or a histogram's samples, over the gateways.
func gatewaysCount(s *sim.Story, metric string) (sum float64) {
	s.Helper()
	for _, name := range s.Named("g") {
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(s.Process(name).Gateway.Collector())
		families, err := registry.Gather()
		s.Must(err)
		for _, family := range families {
			if m := family.GetMetric()[0]; family.GetName() == "causeway_gateway_"+metric {
				sum += m.GetCounter().GetValue() + float64(m.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

func TestGatewaysCountWhatTheClientsOfAttachSee(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, s.A, s.B)
		s.ExpectUnavailable(c)
		time.Sleep(5 * time.Second)
		for metric, want := range map[string]float64{"written_bytes_total": 4096, "errors_total": 1, "deadline_errors_total": 1, "request_seconds": 2} {
			if got := gatewaysCount(s, metric); got != want {
				s.Errorf("%s is %v, want %v", metric, got, want)
			}
		}
	})
}

func TestManagersWithHungDisksSaySo(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		leader := s.Leader()
		followers := slices.DeleteFunc(s.Named("m"), func(name string) bool { return name == leader })
		expectHealth := func(name, reason string) {
			s.Helper()
			if err := s.Process(name).Manager.Healthy(); (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
				s.Errorf("the health check of %s gives %v, want %q", name, err, reason)
			}
		}
		for _, name := range followers {
			s.Disk(name).HangSyncs(true)
			time.Sleep(12 * time.Second) // nothing is being decided
			expectHealth(name, "disk")
			if managers := s.Status().Managers; !slices.ContainsFunc(managers, func(m admin.Manager) bool { return m.Name == name && m.State == "stalled" }) {
				s.Errorf("%s is not stalled among %+v", name, managers)
			}
		}
		if _, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "other", Size: 1 << 20}); err == nil {
			s.Error("a volume was created")
		}
		expectHealth(leader, "nothing can be decided")
		if status := s.Status(); status.Units.Unknown == 0 {
			s.Errorf("the counts are %+v while nothing can be decided", status.Units)
		}
		for _, name := range followers {
			s.Disk(name).HangSyncs(false)
		}
		time.Sleep(5 * time.Second)
		for _, name := range s.Named("m") {
			expectHealth(name, "")
		}
		expectCounted(s, 0, 0, "")
	})
}

func TestStatusAnswersWhileEveryManagersDiskHangs(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.HangLog(true)
		for _, name := range []string{"a", "b", "c"} {
			if _, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: 1 << 20}); err == nil {
				s.Error("a volume was created")
			}
		}
		if status := s.Status(); status.Units.Unknown == 0 || len(status.Notes) < len(status.Managers) {
			s.Errorf("the counts are %+v, and the notes %q", status.Units, status.Notes)
		}
		s.HangLog(false)
	})
}

func TestAnAttachThatLeavesALostGatewayIsKnownToBeServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		time.Sleep(2 * time.Second)
		for _, g := range s.Named("g")[1:] {
			s.Must(s.Stop(g, true))
		}
		s.Write(c, '2')
		time.Sleep(8 * time.Second)
		expectCounted(s, 0, 0, "")
	})
}

func TestAClientThatAsksToWaitOutlastsAnOutage(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		c, err := nbdclient.Connect(s.Context(), conn, "v/desk/wait", nbdclient.Options{})
		s.Must(err)
		defer c.Close()
		s.Write(c, '1')
		s.Isolate(true, s.A, s.B)
		time.AfterFunc(5*time.Minute, func() { s.Isolate(false, s.A, s.B) })
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}
