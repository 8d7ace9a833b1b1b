package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) process(name string) process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.nodes[name].running
}

// gatewaysCount sums a counter, or a histogram's samples, over the gateways.
func (s *story) gatewaysCount(metric string) (sum float64) {
	s.Helper()
	for _, name := range s.named("g") {
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(s.process(name).gateway.Collector())
		families, err := registry.Gather()
		s.must(err)
		for _, family := range families {
			if m := family.GetMetric()[0]; family.GetName() == "causeway_gateway_"+metric {
				sum += m.GetCounter().GetValue() + float64(m.GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

func TestGatewaysCountWhatTheClientsOfAttachSee(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		s.isolate(true, s.a, s.b)
		s.expectUnavailable(c)
		time.Sleep(5 * time.Second)
		for metric, want := range map[string]float64{"written_bytes_total": 4096, "errors_total": 1, "deadline_errors_total": 1, "request_seconds": 2} {
			if got := s.gatewaysCount(metric); got != want {
				s.Errorf("%s is %v, want %v", metric, got, want)
			}
		}
	})
}

func TestManagersWithHungDisksSaySo(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		leader := s.Leader()
		followers := slices.DeleteFunc(s.named("m"), func(name string) bool { return name == leader })
		expectHealth := func(name, reason string) {
			s.Helper()
			if err := s.process(name).manager.Healthy(); (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
				s.Errorf("the health check of %s gives %v, want %q", name, err, reason)
			}
		}
		for _, name := range followers {
			s.Disk(name).HangSyncs(true)
			time.Sleep(12 * time.Second) // nothing is being decided
			expectHealth(name, "disk")
			if managers := s.status().Managers; !slices.ContainsFunc(managers, func(m admin.Manager) bool { return m.Name == name && m.State == "stalled" }) {
				s.Errorf("%s is not stalled among %+v", name, managers)
			}
		}
		if _, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "other", Size: 1 << 20}); err == nil {
			s.Error("a volume was created")
		}
		expectHealth(leader, "nothing can be decided")
		if status := s.status(); status.Units.Unknown == 0 {
			s.Errorf("the counts are %+v while nothing can be decided", status.Units)
		}
		for _, name := range followers {
			s.Disk(name).HangSyncs(false)
		}
		time.Sleep(5 * time.Second)
		for _, name := range s.named("m") {
			expectHealth(name, "")
		}
		s.expectCounted(0, 0, "")
	})
}

func TestStatusAnswersWhileEveryManagersDiskHangs(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.hangLog(true)
		for _, name := range []string{"a", "b", "c"} {
			if _, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: name, Size: 1 << 20}); err == nil {
				s.Error("a volume was created")
			}
		}
		if status := s.status(); status.Units.Unknown == 0 || len(status.Notes) < len(status.Managers) {
			s.Errorf("the counts are %+v, and the notes %q", status.Units, status.Notes)
		}
		s.hangLog(false)
	})
}

func TestAnAttachThatLeavesALostGatewayIsKnownToBeServed(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		time.Sleep(2 * time.Second)
		for _, g := range s.named("g")[1:] {
			s.must(s.Stop(g, true))
		}
		s.write(c, '2')
		time.Sleep(8 * time.Second)
		s.expectCounted(0, 0, "")
	})
}

func TestAClientThatAsksToWaitOutlastsAnOutage(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.must(err)
		c, err := nbdclient.Connect(s.Context(), conn, "v/desk/wait", nbdclient.Options{})
		s.must(err)
		defer c.Close()
		s.write(c, '1')
		s.isolate(true, s.a, s.b)
		time.AfterFunc(5*time.Minute, func() { s.isolate(false, s.a, s.b) })
		s.write(c, '2')
		s.expect(c, '2')
	})
}
