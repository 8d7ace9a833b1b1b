package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestARepeatedReleaseSucceedsWhileTheServersAreAway(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		release := s.Repeatable("release-volume", map[string]any{"name": "v"})
		if e := release(); e != nil {
			s.Fatal(e)
		}
		s.Write(s.Connect("w2", "g2"), '2')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		if e := release(); e != nil || s.Volume().Owner == nil {
			s.Errorf("the repeat got %v, and the owner is %v", e, s.Volume().Owner)
		}
	})
}

// The release is in the log, but nobody has seen its fence arrive.
func TestARepeatedReleaseWaitsForAFenceThatHasNotArrived(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		if e := s.Repeatable("release-volume", map[string]any{"name": "v", "force": true})(); e == nil || !e.Pending {
			s.Fatalf("with the servers away, the release got %v", e)
		}
		release := s.Repeatable("release-volume", map[string]any{"name": "v"})
		if e := release(); e == nil || e.Code != admin.Unavailable {
			s.Errorf("with the servers away, the repeat got %v", e)
		}
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		s.Await("the repeat to succeed", func() bool { return release() == nil })
	})
}

func TestARepeatedReleaseWaitsForItsOwnVolumeInTheTrash(t *testing.T) {
	t.Parallel()
	for name, reused := range map[string]bool{"no such name": false, "namesake": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.Write(s.Connect("w1", "g1"), '1')
				s.Must(s.Kill(s.A))
				s.Must(s.Kill(s.B))
				if e := s.Repeatable("release-volume", map[string]any{"name": "v", "force": true})(); e == nil || !e.Pending {
					s.Fatalf("with the servers away, the release got %v", e)
				}
				s.TrashVolume()
				if reused {
					time.Sleep(10 * time.Second)
					_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: sim.MiB})
					s.Must(err)
				}
				release := s.Repeatable("release-volume", map[string]any{"name": "v"})
				if e := release(); e == nil || e.Code != admin.Unavailable {
					s.Errorf("with the servers away, the repeat got %v", e)
				}
				s.Must(s.Start(s.A))
				s.Must(s.Start(s.B))
				s.Await("the repeat to succeed", func() bool { return release() == nil })
			})
		})
	}
}

func TestARepeatDuringARestoreIsNotToldThatNothingChanged(t *testing.T) {
	t.Parallel()
	create := map[string]any{"name": "later", "size": sim.MiB}
	for name, first := range map[string]string{"in the backup": "before", "only on the servers": "after", "new": "never"} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				call := s.Repeatable("create-volume", create)
				succeed := func(when string) {
					if e := call(); e != nil {
						s.Fatalf("%s, the call got %v", when, e)
					}
				}
				if first == "before" {
					succeed("before the backup")
				}
				restore := s.BackUp()
				if first == "after" {
					succeed("after the backup")
				}
				restore(true)
				for range 2 {
					if first == "before" {
						succeed("during the restore")
					} else if e := call(); e == nil || e.Code != admin.Unavailable {
						s.Errorf("during the restore, the call got %#v", e)
					}
				}
				s.Within(time.Second, "a client's new command", func() {
					if _, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "other", Size: sim.MiB}); err == nil || err.Error() != placement.ErrRestoring.Error() {
						s.Errorf("a client's new command got %v", err)
					}
				})
				s.FinishRestore()
				succeed("after the restore")
				if volumes, err := s.Admin().Volumes(s.Context()); err != nil || len(volumes) != 2 {
					s.Errorf("the volumes are %+v: %v", volumes, err)
				}
			})
		})
	}
}

// One of two units is accepted, so that the server is still on offer for the other.
func TestARepeatedAcceptanceSucceedsWhileItsServerIsAway(t *testing.T) {
	t.Parallel()
	for _, op := range []string{"accept-loss", "use-aside"} {
		t.Run(op, func(t *testing.T) {
			sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: 2 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Fill(c, 2, '1')
				s.Must(s.Kill(s.B))
				s.Fill(c, 2, '2')
				c.Close()
				s.Release(true)
				s.Must(s.Kill(s.A))
				s.Must(s.Start(s.B))
				time.Sleep(10 * time.Second)
				server, list := s.B, s.Admin().Stuck
				if op == "use-aside" {
					s.AcceptLoss(s.B)
					s.Must(s.Start(s.A))
					time.Sleep(10 * time.Second)
					server, list = s.A, s.Admin().Aside
				}
				risks, err := list(s.Context(), server)
				if s.Must(err); len(risks) != 2 {
					s.Fatalf("the risks are %+v", risks)
				}
				accept := s.Repeatable(op, map[string]any{"name": server, "risks": risks[:1]})
				if e := accept(); e != nil {
					s.Fatal(e)
				}
				s.Must(s.Kill(server))
				if e := accept(); e != nil {
					s.Errorf("the repeat got %v", e)
				}
			})
		})
	}
}
