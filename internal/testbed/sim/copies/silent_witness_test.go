package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// expectGatewayWait checks that the one unit is unavailable, and that the status names the gateway and the way out.
func expectGatewayWait(s *sim.Story, gateway string) {
	s.Helper()
	status := s.Status()
	w := status.Waits
	if status.Units.Unavailable != 1 || len(w) != 1 || w[0].For != gateway || !strings.Contains(w[0].Reason, gateway) || w[0].Command != "causeway node remove "+gateway {
		s.Fatalf("%d units are unavailable and the waits are %+v, want one for %s", status.Units.Unavailable, w, gateway)
	}
}

func removeNode(s *sim.Story, name string) {
	s.Helper()
	_, err := s.Admin().ForceRemove(s.Context(), name)
	s.Must(err)
}

// Only g1 knows of the last write, and it says nothing for ten minutes.
func TestCopiesThatWerePutBackOutwaitASilentGateway(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		c, other := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(c, '1')
		s.Expect(other, '1')
		servers := s.CurrentCopies(c, alone)
		revert := s.Snapshot(servers...)
		var rightDisks func()
		s.WithoutManagers(func() {
			s.Isolate(true, "g2") // an only copy would tell it
			s.Write(c, '2')
			s.Must(s.Stop("g3", true)) // an only copy has had to tell this one
			rightDisks = s.Snapshot(servers...)
			s.Isolate(true, "g1")
			revert()
			s.Isolate(false, "g2")
			s.Isolate(true, "g1")
			s.Must(s.Start("g3"))
		})
		time.Sleep(10 * time.Minute)
		s.ExpectUnavailable(other)
		expectGatewayWait(s, "g1")

		s.Isolate(false, "g1")
		s.ExpectUnavailable(other)
		rightDisks()
		s.Expect(other, '2')
	})
}

// The disks are whole, and a gateway does not come back with the rest.
func TestTheWaitForAGatewayEnds(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]func(s *sim.Story){
		"it returns":         func(s *sim.Story) { s.Must(s.Start("g3")) },
		"it is removed":      func(s *sim.Story) { removeNode(s, "g3") },
		"a copy is accepted": func(s *sim.Story) { s.AcceptLoss(s.A) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				servers := s.CurrentCopies(c, alone)
				s.Must(s.Stop("g3", true))
				s.Restart(servers...)
				s.ExpectUnavailable(c)
				expectGatewayWait(s, "g3")
				release(s)
				began := time.Now()
				if s.Record().Accepted != 0 {
					c = s.Remount(c)
				}
				s.Expect(c, '1')
				if took := time.Since(began); took > 3*time.Second {
					s.Errorf("the unit was served after %v", took)
				}
			})
		})
	}
}

// Each server loses power in turn, twice over, and is back before or after its partner has gone on alone.
func TestAServerWhosePartnerRunsWaitsForNoGateway(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"at once": 0, "later": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.Must(s.Stop("g3", true))
				for i, server := range []string{s.A, s.B, s.B, s.A} {
					s.Must(s.Stop(server, true))
					time.Sleep(away)
					s.Must(s.Start(server))
					time.Sleep(20 * time.Second)
					s.Write(c, 'a'+byte(i))
					if status := s.Status(); len(status.Waits)+status.Units.Degraded > 0 {
						s.Fatalf("after the restart of %s the units are %+v, and the waits %+v", server, status.Units, status.Waits)
					}
				}
			})
		})
	}
}
