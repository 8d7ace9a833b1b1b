package open

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestStatusOffersNoWayBackToAnEmptiedDisk(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.Must(s.Wipe(s.A))
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		offered := s.Noted("set aside, unchanged") || s.Noted("To change back to the copies on "+s.A)
		known.Bug(s, known.Always, offered, "status offers copies that the new disk does not have")
	})
}

func TestAnIncidentPutsNoOtherNodeInALostRack(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 3}, sim.OneUnit, func(s *sim.Story) {
		if rack := s.SameRack("s1"); !slices.Contains(rack, "s4") || slices.Contains(rack, "s2") {
			s.Fatalf("s1 shares its rack with %v", rack)
		}
		time.Sleep(10 * time.Second)
		for _, name := range []string{"s1", "s4", "s2"} {
			s.Must(s.Kill(name))
		}
		time.Sleep(12 * time.Second)
		all := incidents(s)
		i := slices.IndexFunc(all, func(in admin.Incident) bool { return strings.Contains(in.Summary, "rack r1") })
		if i < 0 {
			s.Fatalf("no incident names the rack: %+v", all)
		}
		known.Bug(s, known.Always, strings.Contains(all[i].Summary, "rack r1 (s1, s2 and s4)"), all[i].Summary)
	})
}
