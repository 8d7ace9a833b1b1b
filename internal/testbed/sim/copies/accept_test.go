package copies

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// The only current copy returns while the operator reads the risks. The stale
// copy's disk hangs, so that no rejoin changes the unit that was listed.
func TestLossIsNotAcceptedOnceTheCurrentCopyIsBack(t *testing.T) {
	t.Parallel()
	for name, lifted := range map[string]bool{"still marked down": false, "serving": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.FailDeputies()
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.Must(s.Stop(s.B, true))
				s.Write(c, '2')
				s.Isolate(true, s.A)
				s.Must(s.Start(s.B))
				time.Sleep(10 * time.Second)
				risks, err := s.Admin().Stuck(s.Context(), s.B)
				if err != nil || len(risks) != 1 {
					s.Fatalf("the risks are %v (%v), want one", risks, err)
				}
				s.Must(s.BreakDisk(s.B, chaos.HangDisk, true))
				if lifted {
					s.Isolate(false, s.A)
					s.Write(c, '2')
					time.Sleep(2 * time.Second)
				} else {
					// A new leader lifts no verdict in its first seconds.
					s.EachManager(s.Kill)
					stopInOrder(s, s.A) // after a crash its unit would get a new epoch
					s.Isolate(false, s.A)
					s.EachManager(s.Start)
					s.Must(s.Start(s.A))
					s.Await("a report", func() bool { return reportsThoughDown(s, s.A) })
				}
				if s.Unit().Epoch != risks[0].Epoch {
					s.Fatal("the unit has changed, so this test shows nothing")
				}
				if _, err := s.Admin().AcceptLoss(s.Context(), s.B, risks); err == nil || !strings.Contains(err.Error(), "nothing was done") {
					s.Fatalf("accepting the stale copy gave %v", err)
				}
				s.Must(s.BreakDisk(s.B, chaos.HangDisk, false))
				s.Expect(c, '2')
				s.Whole()
			})
		})
	}
}

func reportsThoughDown(s *sim.Story, server string) bool {
	ctx, cancel := context.WithTimeout(s.Context(), 250*time.Millisecond)
	defer cancel()
	status, err := s.Admin().Status(ctx)
	return err == nil && !status.Stale &&
		slices.ContainsFunc(status.Attention, func(n admin.Node) bool { return n.Name == server && n.Reporting })
}
