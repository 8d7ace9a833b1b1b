package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
)

// The only current copy returns while the operator reads the risks. The stale
// copy's disk hangs, so that no rejoin changes the unit that was listed.
func TestLossIsNotAcceptedOnceTheCurrentCopyIsBack(t *testing.T) {
	for name, lifted := range map[string]bool{"still marked down": false, "serving": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				s.must(s.Stop(s.b, true))
				s.write(c, '2')
				s.isolate(true, s.a)
				s.must(s.Start(s.b))
				time.Sleep(10 * time.Second)
				risks, err := s.Admin().Stuck(s.Context(), s.b)
				if err != nil || len(risks) != 1 {
					s.Fatalf("the risks are %v (%v), want one", risks, err)
				}
				s.must(s.BreakDisk(s.b, chaos.HangDisk, true))
				if lifted {
					s.isolate(false, s.a)
					s.write(c, '2')
					time.Sleep(2 * time.Second)
				} else {
					// A new leader lifts no verdict in its first seconds.
					s.eachManager(s.kill)
					s.stopInOrder(s.a) // after a crash its unit would get a new epoch
					s.isolate(false, s.a)
					s.eachManager(s.Start)
					s.must(s.Start(s.a))
					s.await("a report", func() bool { return s.reportsThoughDown(s.a) })
				}
				if s.unit().Epoch != risks[0].Epoch {
					s.Fatal("the unit has changed, so this test shows nothing")
				}
				if _, err := s.Admin().AcceptLoss(s.Context(), s.b, risks); err == nil || !strings.Contains(err.Error(), "nothing was done") {
					s.Fatalf("accepting the stale copy gave %v", err)
				}
				s.must(s.BreakDisk(s.b, chaos.HangDisk, false))
				s.expect(c, '2')
				s.whole()
			})
		})
	}
}

func (s *story) reportsThoughDown(server string) bool {
	ctx, cancel := context.WithTimeout(s.Context(), 250*time.Millisecond)
	defer cancel()
	status, err := s.Admin().Status(ctx)
	return err == nil && !status.Stale &&
		slices.ContainsFunc(status.Attention, func(n admin.Node) bool { return n.Name == server && n.Reporting })
}
