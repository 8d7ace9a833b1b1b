package copies

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

var pairOfServers = sim.Shape{Managers: 1, Racks: 2, Servers: 2, Gateways: 2}

func unitsOf(name string, count int64) admin.NewVolume {
	return admin.NewVolume{Name: name, Size: count << 20, UnitSize: 1 << 20}
}

func TestALateAnswerToIdleUnitsCostsNoCopy(t *testing.T) {
	sim.TellOn(t, pairOfServers, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(10 * time.Second)
		s.Must(s.Pause(s.B, true))
		var creating sync.WaitGroup
		creating.Go(func() { s.Create(unitsOf("idle", 8)) })
		time.Sleep(600 * time.Millisecond)
		s.Must(s.Pause(s.B, false))
		creating.Wait()
		if s.Decided("degrade") > 0 {
			s.Error("a server that no client waited for lost its copies")
		}
	})
}

func TestIdleUnitsOpensDoNotDelayAClientsFailover(t *testing.T) {
	for i, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.TellOn(t, pairOfServers, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(10 * time.Second)
				s.Isolate(true, s.Unit().Copies[i])
				var creating sync.WaitGroup
				creating.Go(func() { s.Create(unitsOf("idle", 8)) })
				time.Sleep(100 * time.Millisecond)
				s.Within(200*time.Millisecond, "a write", func() { s.Write(c, '2') })
				creating.Wait()
			})
		})
	}
}

// All their Opens would fill the port for half a second.
func TestAClientDoesNotWaitBehindIdleUnitsOpens(t *testing.T) {
	const units, port = 2000, 4 << 20
	sim.TellOn(t, pairOfServers, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Throttle(s.A, port))
		s.Create(unitsOf("idle", units))
		for range 20 {
			s.Within(100*time.Millisecond, "a write", func() { s.Write(c, '2') })
		}
		s.Whole()
	})
}

// The gateway goes on reporting, and applies nothing.
func TestACreationThatAGatewayIsSlowToHearOfIsPending(t *testing.T) {
	sim.TellOn(t, pairOfServers, admin.NewVolume{}, func(s *sim.Story) {
		report := wire.Report{Seq: 1 << 20}
		s.View(func(state *placement.State) { report.Joined, report.Applied = state.Named("g2").Joined, state.Epoch() })
		s.Must(s.Kill("g2"))
		links := s.Link(s.Address("g2").Identity, s.Net.Host("g2+by-hand"), slog.New(slog.DiscardHandler))
		defer links.Close()
		links.Learn(s.Address("m1"))
		var reporting sync.WaitGroup
		ctx, stop := context.WithCancel(s.Context())
		reporting.Go(func() {
			for ; wait.Sleep(ctx, wire.ReportEvery/2); report.Seq++ {
				_, _ = link.Ask[wire.Report, wire.Reported](ctx, links.Peer("m1", link.Main), wire.KindReport, report)
			}
		})
		_, err := s.Admin().CreateVolume(s.Context(), unitsOf("new", 1))
		stop()
		reporting.Wait()
		s.ExpectPending(err)
		s.ExpectRefusal(err, "g2")
	})
}

// Now and then its reports pause for longer than they stay fresh.
// The volume takes 630 KB to announce, at 23 bytes a unit.
func TestACreationThatANarrowGatewayIsSlowToHearOfIsPending(t *testing.T) {
	sim.TellOn(t, pairOfServers, admin.NewVolume{}, func(s *sim.Story) {
		s.Must(s.Throttle("g2", 16<<10))
		_, err := s.Admin().CreateVolume(s.Context(), unitsOf("large", 27_500))
		s.ExpectPending(err)
		s.ExpectRefusal(err, "g2")
		s.Must(s.Throttle("g2", 0))
		c, err := s.TryExport("w1", "g2", "large/desk")
		s.Must(err)
		defer c.Close()
		s.Write(c, '1')
	})
}
