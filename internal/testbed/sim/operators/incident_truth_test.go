package operators

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/incident"
	"causeway/internal/testbed/sim"
)

func incidentsOf(s *sim.Story, search string) []admin.Incident {
	s.Helper()
	found, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{Search: search})
	s.Must(err)
	return found
}

func TestAnIncidentNamesEveryUnservedVolumeOrSaysThatItCannot(t *testing.T) {
	for _, count := range []int{68, incident.ListedVolumes + 10} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 1, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: sim.MiB}, func(s *sim.Story) {
				for i := 1; i < count; i++ {
					_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: fmt.Sprint("reel", i), Size: sim.MiB})
					s.Must(err)
				}
				s.Must(s.Kill(s.A))
				s.Must(s.Kill(s.B))
				time.Sleep(10 * time.Second)
				found := incidentsOf(s, fmt.Sprint("volume=reel", count-1))
				if len(found) != 1 {
					s.Fatalf("the last volume's history is %+v", found)
				}
				if in := found[0]; in.MoreVolumes != (count > incident.ListedVolumes) || !in.MoreVolumes && len(in.Volumes) != count {
					s.Errorf("it names %d volumes, and more is %v", len(in.Volumes), in.MoreVolumes)
				}
			})
		})
	}
}

func TestAnOutageAtAGatewayThatWasCutOffDatesFromTheCut(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Isolate(true, "g1")
		for began := time.Now(); time.Since(began) < 33*time.Second; {
			s.ExpectUnavailable(c)
		}
		s.Isolate(false, "g1")
		time.Sleep(20 * time.Second)
		in := incidentsOf(s, "client=/at-fd00--7731 ")
		if len(in) != 1 {
			s.Fatalf("the client's history is %+v, of %+v", in, incidentsOf(s, ""))
		}
		if at := slices.IndexFunc(in[0].Causes, func(c admin.Cause) bool { return c.Kind == "outage" }); at < 0 || in[0].Causes[at].Seconds < 30 {
			s.Errorf("its causes are %+v", in[0].Causes)
		}
	})
}

func TestAFencedGatewayTouchesOnlyItsClientsVolumes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Create(admin.NewVolume{Name: "idle", Size: 24 * sim.MiB, UnitSize: sim.MiB})
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(2 * time.Second)
		s.CutBetween(true, []string{"g1"}, s.Named("s"))
		defer s.CutBetween(false, []string{"g1"}, s.Named("s"))
		s.Await("the fence", func() bool { return s.Decided("fence") > 0 })
		if v := s.Status().Verdicts; len(v) != 1 || !slices.Equal(v[0].Volumes, []string{"v"}) {
			s.Errorf("the verdicts are %+v", v)
		}
	})
}

func TestAClientThatOnlyGetsErrorsIsFailingUntilItIsServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		row := func() admin.Activity {
			top, err := s.Admin().Top(s.Context(), admin.TopFilter{})
			s.Must(err)
			return top.Rows[0]
		}
		c := s.Connect("w1", "g1")
		s.Expect(c, 0)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		s.ExpectUnavailable(c)
		next := s.BeginRead(c, 0, 4096)
		for range 3 {
			if time.Sleep(3 * time.Second); row().State != "failing" {
				s.Fatalf("between two errors it is %+v", row())
			}
		}
		_ = next()
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		c.Disconnect(s.Context())
		time.Sleep(15 * time.Second)
		s.Expect(s.Connect("w1", "g1"), 0)
		if time.Sleep(2 * time.Second); row().State != "served" || row().Errors != 0 {
			s.Errorf("on a new connection it is %+v", row())
		}
	})
}

func TestAnOutageNamesTheServerThatHadFailedEarlier(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		s.Must(s.Kill(s.B))
		time.Sleep(44 * time.Second)
		s.Must(s.Kill(s.A))
		time.Sleep(20 * time.Second)
		found := incidentsOf(s, s.A+" outage")
		if len(found) != 1 || !strings.Contains(found[0].Summary, s.B) {
			s.Errorf("the incidents are %+v", found)
		}
	})
}

func TestAClonesHistoryHasTheFaultsOfItsParentsServers(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "gold"})
		s.Must(err)
		_, err = s.Admin().CloneVolume(s.Context(), admin.NewClone{Volume: "v", Snapshot: "gold", Name: "c"})
		s.Must(err)
		units, err := s.Admin().Placement(s.Context(), "c")
		s.Must(err)
		victims := slices.DeleteFunc([]string{s.A, s.B}, func(name string) bool { return slices.Contains(units[0].Copies, name) })
		if len(victims) == 0 {
			s.Fatal("each of the parent's servers holds the clone too")
		}
		s.CutBetween(true, victims[:1], s.Named("g"))
		time.Sleep(20 * time.Second)
		if found := incidentsOf(s, "volume=c"); len(found) != 1 {
			s.Errorf("the clone's history is %+v", found)
		}
	})
}
