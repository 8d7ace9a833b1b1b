package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestStatusOffersNoWayBackToAnEmptiedDisk(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		expect := func(note string, offered bool) {
			s.Helper()
			if !s.Noted(note) || s.Noted("use-aside "+s.A) != offered {
				s.Fatalf("want %q, and an offer: %v; the notes are %q", note, offered, s.Status().Notes)
			}
		}
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		expect("unchanged if it still has their disk", true)

		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		expect("quarantined, unchanged:", true)

		s.Must(s.Kill(s.A))
		s.Must(s.Wipe(s.A))
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		expect("its present disk has nothing of them", false)
	})
}

func TestAnIncidentPutsNoOtherNodeInALostRack(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 3}, sim.OneUnit, func(s *sim.Story) {
		time.Sleep(10 * time.Second)
		for _, name := range []string{"s1", "s4", "s2"} {
			s.Must(s.Kill(name))
		}
		time.Sleep(12 * time.Second)
		all, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{})
		s.Must(err)
		const want = "All of rack r1 (s1 and s4) as well as s2 could not be reached"
		if !slices.ContainsFunc(all, func(in admin.Incident) bool { return strings.HasPrefix(in.Summary, want) }) {
			s.Fatalf("the incidents are %+v", all)
		}
	})
}
