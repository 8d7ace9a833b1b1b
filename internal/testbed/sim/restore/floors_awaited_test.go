package restore

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func expectManagerWait(s *sim.Story, manager string) {
	s.Helper()
	status := s.Status()
	w := status.Waits
	named := len(w) == 1 && w[0].For == manager && strings.Contains(w[0].Reason, manager)
	if !named || w[0].Command != admin.ReleaseManagersCommand || status.Units.Unavailable != 1 {
		s.Fatalf("the units are %+v and the waits %+v, want one for %s", status.Units, w, manager)
	}
}

func releaseManagers(s *sim.Story) {
	_, err := s.Admin().ReleaseManagers(s.Context())
	s.Must(err)
}

// The disks are whole, and a manager does not come back.
func TestTheWaitForAManagerEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *sim.Story){
		"it returns": func(s *sim.Story) { s.Must(s.Start("m3")) },
		"it returns empty": func(s *sim.Story) {
			s.Must(s.Wipe("m3"))
			s.Must(s.Start("m3"))
		},
		"it is excused": releaseManagers,
		"it is removed": func(s *sim.Story) {
			_, err := s.Admin().RemoveManager(s.Context(), "m3")
			s.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				servers := s.CurrentCopies(c, alone)
				s.Must(s.Stop("m3", true))
				s.Restart(servers...)
				s.ExpectUnavailable(c)
				expectManagerWait(s, "m3")
				began := time.Now()
				end(s)
				s.Expect(c, '1')
				s.Log("served after", time.Since(began))
			})
		})
	}
}

func TestServersThatRestartInTurnWaitForNoManager(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop("m3", true))
		for i, name := range []string{s.A, s.B, s.A} {
			s.Write(c, '1'+byte(i))
			s.Restart(name)
			s.Await("two copies", func() bool { return !s.Unit().Degraded })
			s.Expect(c, '1'+byte(i))
		}
	})
}

// The managers need a release anyway, and the servers need no second.
func TestOneReleaseEndsAPowerCutWithAManagerAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.PowerCut("m3", func() {})
		began := time.Now()
		releaseManagers(s)
		s.Await("a gateway", func() bool {
			conn, err := s.Dial("w1", "g1")(s.Context())
			return err == nil && conn.Close() == nil
		})
		s.ExpectIn("v", map[int64]byte{0: '1'})
		s.Log("served after", time.Since(began))
	})
}

func TestAManagerIsExcusedOnlyUntilItReturns(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Must(s.Stop("m1", true))
		time.Sleep(5 * time.Second)
		releaseManagers(s)
		s.Must(s.Start("m1"))
		time.Sleep(10 * time.Second)
		leaveAWriteWithOneManager(s)()
		s.ExpectUnavailable(s.Connect("w2", "g2"))
		expectManagerWait(s, "m1")
	})
}
