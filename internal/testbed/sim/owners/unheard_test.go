package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAGatewayThatMissesADeletionReadsNothing(t *testing.T) {
	t.Parallel()
	for name, now := range map[string]bool{"to the trash": false, "at once": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.TakeTurn('1')
				reader := s.Connect("w1", "g1")
				s.Expect(reader, '1')
				s.Must(s.Pause("g1", true))
				s.Isolate(true, "g1")
				_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true, Now: now})
				s.Must(err)
				s.Must(s.Pause("g1", false))
				healWithoutManagers(s, s.Named("s"))
				if reader.Read(sim.BlockOf(0), 0) == nil {
					s.Error("the deletion has succeeded, and the client still reads")
				}
			})
		})
	}
}

func TestRemovingACutOffGatewayCompletesNoCommand(t *testing.T) {
	t.Parallel()
	for op, args := range map[string]map[string]any{
		"edit-access":   {"name": "v", "remove": []string{sim.NetworkOf("w1")}},
		"delete-volume": {"name": "v", "force": true},
	} {
		t.Run(op, func(t *testing.T) {
			volume := threeClients()
			volume.Size = sim.MiB
			sim.Tell(t, volume, func(s *sim.Story) {
				reader := s.Connect("w1", "g1")
				s.Expect(reader, 0)
				s.Isolate(true, "g1", s.A, s.B)
				time.Sleep(20 * time.Second)
				_, err := s.Admin().ForceRemove(s.Context(), "g1")
				s.Must(err)
				command := s.Repeatable(op, args)
				if e := command(); e == nil || !e.Pending {
					s.Fatalf("the command got %v, and the reader %v", e, reader.Read(sim.BlockOf(0), 0))
				}
				s.Isolate(false, "g1", s.A, s.B)
				s.Await("the repeat to succeed", func() bool { return command() == nil })
				if reader.Read(sim.BlockOf(0), 0) == nil {
					s.Error("the command has succeeded, and the client still reads")
				}
			})
		})
	}
}

// A fleet always has both.
func TestAnotherVolumesDeadServerAndARemovedGatewayFailNoDestruction(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.TakeTurn('1')
		s.Must(s.Kill("g1"))
		_, err := s.Admin().ForceRemove(s.Context(), "g1")
		s.Must(err)
		s.Must(s.Kill(slices.DeleteFunc(s.Named("s"), func(name string) bool { return name == s.A || name == s.B })[0]))
		_, err = s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true, Now: true})
		s.Must(err)
	})
}
