package operators

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// shuttingOut has the commands that end a client's use of the volume v. The client is w1, through attach.
var shuttingOut = []struct {
	op   string
	args map[string]any
	// listed is set if `volume show` names the units that it waits for.
	listed bool
}{
	{"release-volume", map[string]any{"name": "v", "force": true}, true},
	{"set-access", map[string]any{"name": "v", "writers": []string{"other"}, "force": true}, true},
	{"revoke", map[string]any{"names": []string{"w1"}}, false},
	{"delete-volume", map[string]any{"name": "v", "force": true}, false},
	{"delete-volume", map[string]any{"name": "v", "force": true, "now": true}, false},
}

func expectUnfenced(s *sim.Story, want ...int) {
	s.Helper()
	got, err := s.Admin().UnfencedUnits(s.Context(), "v")
	if err != nil || !slices.Equal(got, want) {
		s.Errorf("the unfenced units are %v (%v), want %v", got, err, want)
	}
}

func TestACommandIsPendingWhileAUnitIsCutOffWithItsClient(t *testing.T) {
	t.Parallel()
	for _, c := range shuttingOut {
		t.Run(c.op, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				client, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(client, '1')
				s.Isolate(true, "g1", s.A, s.B, "w1")
				command := s.Repeatable(c.op, c.args)
				for range 2 { // before the nodes count as down, and after
					if e := command(); e == nil || e.Code != admin.Unavailable || !e.Pending {
						s.Fatalf("during the cut, the command got %#v", e)
					}
					time.Sleep(20 * time.Second)
				}
				if c.listed {
					expectUnfenced(s, 0)
				}

				s.Isolate(false, "g1", s.A, s.B, "w1")
				s.Await("the repeat to succeed", func() bool { return command() == nil })
				if client.Write(sim.BlockOf('2'), 0) == nil {
					s.Error("the command has succeeded, and the client still writes")
				}
				if c.listed {
					expectUnfenced(s)
				}

				for _, name := range append(s.Named("s"), "g1") {
					s.Must(s.Kill(name))
				}
				if e := command(); e != nil {
					s.Errorf("with the servers away, the repeat of a success got %v", e)
				}
			})
		})
	}
}

func TestARemovedReadersUnitsAreUnfencedUntilTheyHear(t *testing.T) {
	volume := sim.OneUnit
	volume.Readers, volume.Writers = []string{sim.NetworkOf("w1")}, []string{"other"}
	sim.Tell(t, volume, func(s *sim.Story) {
		reader := s.Connect("w1", "g1")
		s.Isolate(true, "g1", s.A, s.B)
		_, err := s.Admin().EditAccess(s.Context(), admin.AccessEdit{Name: "v", Remove: volume.Readers})
		s.ExpectPending(err)
		expectUnfenced(s, 0)
		s.Isolate(false, "g1", s.A, s.B)
		s.Whole()
		expectUnfenced(s)
		if reader.Read(sim.BlockOf(0), 0) == nil {
			s.Error("no unit is unfenced, and the reader still reads")
		}
	})
}

func TestADeadServerAndADeadGatewayFailNoCommand(t *testing.T) {
	t.Parallel()
	for name, since := range map[string]time.Duration{"just now": 0, "long ago": time.Minute} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.Write(s.Connect("w1", "g1"), '1')
				s.Must(s.Kill(s.A))
				s.Must(s.Kill("g2"))
				time.Sleep(since)
				c, ctx := s.Admin(), s.Context()
				must := func(_ any, err error) { s.Helper(); s.Must(err) }
				must(c.CreateVolume(ctx, admin.NewVolume{Name: "b", Size: sim.MiB}))
				must(c.ResizeVolume(ctx, "b", 2*sim.MiB))
				must(c.Revoke(ctx, admin.Revocation{Names: []string{"w9"}}))
				must(c.ReleaseVolume(ctx, s.Volume(), admin.Releasing{Force: true}))
				must(c.SetAccess(ctx, admin.Access{Name: "v", Writers: []string{"other"}, Force: true}))
				expectUnfenced(s)
				must(c.DeleteVolume(ctx, s.Volume(), admin.DeleteOptions{Force: true}))
			})
		})
	}
}
