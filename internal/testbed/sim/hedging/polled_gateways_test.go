package hedging

import (
	"context"
	"fmt"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// In these stories both copies are reverted with their memory, and the managers are late for the very first read.

func expectNoOldRead(s *sim.Story, viewer *nbdclient.Client) {
	s.Helper()
	s.LinksOf(s.B).Handle(wire.KindHedge, func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) })
	got := make([]byte, 4096)
	if !s.GaveEIO(viewer.Read(got, 0)) {
		s.Errorf("the read gave %q", got[0])
	}
}

func pauseManagers(s *sim.Story, on bool) {
	s.EachManager(func(name string) error { return s.Pause(name, on) })
}

// The writer's gateway is dead, so only the managers know.
func TestAReadOutwaitsSlowManagersIfAGatewayIsSilent(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			sim.Tell(t, sharedUnit, func(s *sim.Story) {
				viewer := forgetAWriteOnBoth(s)
				for _, manager := range s.Named("m") {
					s.Net.Delay(manager, trip/2)
				}
				expectNoOldRead(s, viewer)
			})
		})
	}
}

// The managers never answer, so no time-out would do.
func TestTheWritersGatewayStopsARevertedPairWhileTheManagersStayAway(t *testing.T) {
	t.Parallel()
	for _, early := range []bool{false, true} {
		t.Run(fmt.Sprint("since before the snapshot ", early), func(t *testing.T) {
			sim.Tell(t, sharedUnit, func(s *sim.Story) {
				editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
				s.Write(editor, '1')
				s.Expect(viewer, '1')
				defer pauseManagers(s, false)
				pauseManagers(s, early)
				s.Write(editor, '1')
				s.Expect(viewer, '1')
				time.Sleep(3 * time.Second)

				idle := s.Besides("", "g1")
				primary, revertPrimary := s.SnapshotMemory(s.A, idle...)
				_, revertSecondary := s.SnapshotMemory(s.B, idle...)
				primary.Handle(wire.KindIO, func(r *link.Request) { r.Reply(wire.OK, sim.AcknowledgeWrite(r.Header), buf.Buf{}) })
				s.Write(editor, '2')
				pauseManagers(s, true)
				revertPrimary()
				revertSecondary()
				expectNoOldRead(s, viewer)
			})
		})
	}
}

// A reverted server has not heard of a gateway's new process, which answers its poll and knows of no write.
// The simulation cannot revert a server's view, so g1 here names a start that the server has yet to hear of.
func TestARestartedGatewayStandsInForNoManager(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		viewer := s.Connect("w2", "g2")
		s.Write(s.Connect("w3", "g3"), '1')
		poll := func() wire.Polled {
			answer, err := link.Ask[wire.Seen, wire.Polled](s.Context(), s.LinksOf(s.A).Peer("g1", link.Main), wire.KindPoll, wire.Seen{})
			s.Must(err)
			return answer
		}
		before := poll()
		s.Restart("g1")
		time.Sleep(3 * time.Second)
		after := poll()
		if after.NewestGateway <= before.NewestGateway {
			s.Fatal("the new process answers as the old one did")
		}
		after.NewestGateway++
		link.Answer(s.LinksOf("g1"), wire.KindPoll, func(context.Context, cluster.Identity, wire.Seen) (wire.Polled, wire.Code) { return after, wire.OK })
		defer pauseManagers(s, false)
		pauseManagers(s, true)
		began := time.Now()
		if s.Expect(viewer, '1'); time.Since(began) < 200*time.Millisecond {
			s.Errorf("the read waited only %v for the managers", time.Since(began))
		}
	})
}

func TestOnlyTheFirstReadsWaitForAbsentManagersBesideASilentGateway(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Isolate(true, append(s.Named("m"), "g3")...)
		s.Within(250*time.Millisecond, "the first read", func() { s.Expect(c, '1') })
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			s.Within(10*time.Millisecond, "a later read", func() { s.Expect(c, '1') })
		}
	})
}
