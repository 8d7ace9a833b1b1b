package operators

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// expectMoves expects an incident to have every decision that began or finished a move.
func expectMoves(s *sim.Story, in admin.Incident) {
	s.Helper()
	for _, action := range []string{"start-move", "finish-move"} {
		all := func(r admin.Reaction) bool { return r.Action == action && r.Decisions == s.Decided(action) }
		if !slices.ContainsFunc(in.Reactions, all) {
			s.Errorf("%d decisions to %s are not in %+v", s.Decided(action), action, in.Reactions)
		}
	}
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
		expectMoves(s, soleIncident(s))
	})
}

func TestAnIncidentNamesAnEvacuationThatAnotherLeaderFinishes(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 16, '1')
		s.CopyRate("1MiB")
		s.CutBetween(true, []string{s.B}, s.Named("g"))
		s.AwaitWithin(5*time.Minute, "the move", func() bool { return s.Unit().MovingTo != "" })
		time.Sleep(3 * time.Second)
		leader := s.Leader()
		s.Restart(leader)
		s.AwaitWithin(5*time.Minute, "its end", func() bool { return !slices.Contains(s.Unit().Copies, s.B) })
		time.Sleep(3 * time.Second)
		all := incidents(s, admin.IncidentFilter{})
		expectMoves(s, all[0])
		if len(incidents(s, admin.IncidentFilter{Search: leader + " no-leader"})) != 1 {
			s.Errorf("none of %+v names the leader, %s", all, leader)
		}
	})
}

func TestAnIncidentSaysThatItLacksTheErrorsOfAGatewayThatDied(t *testing.T) {
	for _, dies := range []bool{true, false} {
		t.Run(fmt.Sprint("dies=", dies), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g2")
				s.Write(c, '1')
				s.Isolate(true, "g2")
				s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
				soleIncident(s, "errors that g2 did not report")
				if dies {
					s.Restart("g2")
				}
				s.Isolate(false, "g2")
				time.Sleep(20 * time.Second)
				if in := soleIncident(s); in.Incomplete != dies || !dies && in.Errors != 1 {
					s.Errorf("got %+v; the gateway died: %v", in, dies)
				}
			})
		})
	}
}

func TestAnIncidentSaysThatFaultsWithNoLeaderAreUnknown(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(3 * time.Second)
		leader := s.Leader()
		stopped := []string{leader, s.Besides("m", leader)[0], s.A}
		for _, name := range stopped {
			s.Must(s.Kill(name))
		}
		time.Sleep(20 * time.Second)
		for _, name := range slices.Backward(stopped) {
			s.Must(s.Start(name))
		}
		s.Whole()
		time.Sleep(10 * time.Second)
		soleIncident(s, "after "+leader+" ceased to lead", "What failed while the managers were out, and when, is not known.")
	})
}

func TestARackInMaintenanceIsNotCalledLost(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		rack := []string{"s1", "s4"}
		_, err := s.Admin().MaintainServers(s.Context(), rack, true, false)
		s.Must(err)
		for _, name := range rack {
			s.Must(s.Kill(name))
		}
		time.Sleep(20 * time.Second)
		soleIncident(s, "During maintenance, rack r1")
	})
}

func TestAnOutageWithNoLeaderIsNotDatedAfterItsEnd(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, name := range []string{"m1", "m2", s.A} {
			s.Must(s.Kill(name))
		}
		s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
		s.Must(s.Start(s.A))
		returned := time.Now()
		time.Sleep(3 * time.Second)
		s.EachManager(s.Start)
		time.Sleep(30 * time.Second)
		in := soleIncident(s, "1 error", "is not known")
		if slices.ContainsFunc(in.Causes, func(c admin.Cause) bool { return c.Start.After(returned) && !c.FoundLate }) {
			s.Errorf("the server returned at %v, and the causes are %+v", returned, in.Causes)
		}
	})
}
