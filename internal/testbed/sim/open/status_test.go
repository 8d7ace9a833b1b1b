package open

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func incidents(s *sim.Story) []admin.Incident {
	all, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{})
	s.Must(err)
	return all
}

func TestADeadServerIsNotUpWhileTheManagersStall(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.HangLog(true)
		s.Must(s.Kill(s.B))
		time.Sleep(40 * time.Second)
		known.Bug(s, known.Always, s.StateOf(s.B) == "up", "it is still up")
	})
}

func TestTheCheckRefusesARackThatWouldHaveBothCopies(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		site := wire.Site{Address: s.Address(s.B)}
		site.Rack = s.Address(s.A).Rack
		refusal, err := link.Ask[wire.Site, string](s.Context(), s.LinksOf(s.B).Peer(s.Leader(), link.Bulk), wire.KindCheckRack, site)
		s.Must(err)
		known.Bug(s, known.Always, refusal == "", "the check passes")
	})
}

func TestAGatewaysVerdictNamesItsClientsVolumes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g2")
		s.Write(c, '1')
		s.Isolate(true, "g2")
		s.ExpectUnavailable(c)
		verdicts := s.Status().Verdicts
		if len(verdicts) != 1 {
			s.Fatalf("the verdicts are %+v", verdicts)
		}
		known.Bug(s, known.Always, verdicts[0].VolumeCount == 0, "it names none")
	})
}

func TestAnIncidentNamesItsRebuilds(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Set("rebuild-after", "3s")
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.AwaitRebuild(s.B)
		time.Sleep(10 * time.Second)
		all := incidents(s)
		if len(all) != 1 {
			s.Fatalf("the incidents are %+v", all)
		}
		named := slices.ContainsFunc(all[0].Reactions, func(r admin.Reaction) bool { return strings.Contains(r.Action, "move") })
		known.Bug(s, known.Always, !named, fmt.Sprintf("its reactions are %+v", all[0].Reactions))
	})
}

func TestAnIncidentHasTheErrorsOfAGatewayThatDied(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g2")
		s.Write(c, '1')
		s.Isolate(true, "g2")
		s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
		s.Restart("g2")
		s.Isolate(false, "g2")
		time.Sleep(20 * time.Second)
		counted := slices.ContainsFunc(incidents(s), func(i admin.Incident) bool { return i.Errors > 0 })
		known.Bug(s, known.Always, !counted, "no incident has the error")
	})
}

func TestUseThatIsUnknownIsNotShownAsZero(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 4, '1')
		time.Sleep(5 * time.Second)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		s.Restart(s.Named("m")...)
		time.Sleep(5 * time.Second)
		nodes, err := s.Admin().Nodes(s.Context())
		s.Must(err)
		n := nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == s.A })]
		known.Bug(s, known.Always, n.Used == 0 && n.Capacity > 0, "a server with data is listed as empty")
	})
}
