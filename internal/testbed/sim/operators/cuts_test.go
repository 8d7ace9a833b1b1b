package operators

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestTheMatrixListsCutsBetweenServersAndToManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		for _, cut := range []bool{true, false} {
			s.CutBetween(cut, []string{s.A}, []string{s.B})
			s.CutBetween(cut, []string{"m2"}, []string{"g1", "g2"})
			time.Sleep(40 * time.Second)
			want := "[]"
			if cut {
				want = fmt.Sprintf("[{m2 [g1 g2]} {%s [%s]}]", min(s.A, s.B), max(s.A, s.B))
			}
			m, err := s.Admin().Matrix(s.Context())
			s.Must(err)
			if got := fmt.Sprint(m.OtherCuts); got != want {
				s.Errorf("got %s, want %s", got, want)
			}
		}
	})
}

func TestAHoldSaysWhatIsHeld(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.CutBetween(true, []string{"s1", "s2", "s4"}, []string{"g1", "g2"})
		time.Sleep(20 * time.Second)
		if v := s.Status().Verdicts; len(v) != 1 || !strings.Contains(v[0].Held, "no data moves to s1-2, s4") {
			s.Errorf("got %+v", v)
		}
	})
}

func TestGatewaysCountIdleAttachesButNoDrainWaitsForThem(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		for _, name := range []string{"w1", "w2"} {
			_, detach := s.ConnectByAttach(name)
			defer detach()
		}
		time.Sleep(20 * time.Second)
		nodes, err := s.Admin().Nodes(s.Context())
		s.Must(err)
		connections, awaited := 0, 0
		for _, n := range nodes {
			connections, awaited = connections+n.Connections, awaited+n.Clients
		}
		if connections != 2 || awaited != 0 {
			s.Errorf("%d connections, and a drain would wait for %d", connections, awaited)
		}
	})
}
