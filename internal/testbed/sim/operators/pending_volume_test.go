package operators

import (
	"context"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// expectPendingUntilHealed runs a command that an island must hear of, and then ends that island's cut.
func expectPendingUntilHealed(s *sim.Story, op string, args any, island []string) {
	s.Helper()
	command := s.Repeatable(op, args)
	for range 2 { // before the nodes count as down, and after
		if e := command(); e == nil || !e.Pending {
			s.Fatalf("during the cut, the command got %#v", e)
		}
		time.Sleep(20 * time.Second)
	}
	s.Isolate(false, island...)
	s.Await("the repeat to succeed", func() bool { return command() == nil })
}

// isolateOnceClosed cuts an island off after g1 has said that nobody has the volume open, and before g2 does.
func isolateOnceClosed(s *sim.Story, island []string) {
	link.Answer(s.LinksOf("g2"), wire.KindClients, func(context.Context, cluster.Identity, wire.Clients) ([]string, wire.Code) {
		time.Sleep(100 * time.Millisecond)
		s.Isolate(true, island...)
		return nil, wire.OK
	})
}

func TestAChangeToAVolumeIsPendingWhileAnIslandMayServeItAsItWas(t *testing.T) {
	t.Parallel()
	for op, args := range map[string]map[string]any{
		"rename-volume": {"name": "v", "to": "w", "force": true, "writers": []string{"other"}},
		"set-limit":     {"name": "v", "iops": 100},
	} {
		t.Run(op, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				island := []string{"g1", s.A, s.B}
				s.Isolate(true, island...)
				expectPendingUntilHealed(s, op, args, island)
			})
		})
	}
}

func TestARollbackIsPendingWhileAnIslandServesTheLaterData(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "a"})
		s.Must(err)
		s.WriteTo("v", map[int64]byte{0: '1'})
		island := []string{"g1", s.A, s.B}
		isolateOnceClosed(s, island)
		expectPendingUntilHealed(s, "rollback-volume", admin.SnapshotRef{Volume: "v", Name: "a"}, island)
	})
}

func TestGoingBackIsPendingWhileAnIslandServesTheCopiesThatItLeft(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.PowerCut(s.A, func() {})
		s.DiskLost(s.A)
		s.AwaitRebuild(s.A)
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		risks, err := s.Admin().Aside(s.Context(), s.A)
		s.Must(err)
		island := append(s.Unit().Copies, "g1")
		isolateOnceClosed(s, island)
		expectPendingUntilHealed(s, "use-aside", map[string]any{"name": s.A, "risks": risks}, island)
	})
}

func TestADeadServerAndADeadGatewayLeaveNoChangeToAVolumePending(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Must(s.Kill(s.A))
		s.Must(s.Kill("g2"))
		_, err := s.Admin().SetLimit(s.Context(), "v", admin.Limit{IOPS: 100})
		s.Must(err)
		_, err = s.Admin().RenameVolume(s.Context(), admin.Renaming{Name: "v", To: "w", Force: true})
		s.Must(err)
	})
}
