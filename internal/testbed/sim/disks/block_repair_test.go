package disks

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

func awaitNote(s *sim.Story, part string) {
	s.Helper()
	s.Await("a note with "+part, func() bool {
		return slices.ContainsFunc(s.Status().Notes, func(note string) bool { return strings.Contains(note, part) })
	})
}

func TestHungDiskIsNamedAvoidedAndRebuilt(t *testing.T) {
	t.Parallel()
	for _, which := range []string{"busy secondary", "busy primary", "idle secondary", "idle primary"} {
		t.Run(which, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.RebuildsSoon()
				c, hung := s.Connect("w1", "g1"), s.B
				if strings.HasSuffix(which, "primary") {
					hung = s.A
				}
				s.Write(c, '1')
				s.Disk(hung).HangSyncs(true)
				if strings.HasPrefix(which, "busy") {
					s.Write(c, '1')
				}
				awaitNote(s, "its disk has hung")
				if state, health := s.StateOf(hung), s.Server(hung).Healthy(); state != "disk-hung" || health == nil {
					t.Errorf("%s is %s, and its health check gives %v", hung, state, health)
				}
				_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "new", Size: 24 << 20, UnitSize: 1 << 20})
				s.Must(err)
				units, err := s.Admin().Placement(s.Context(), "new")
				s.Must(err)
				if slices.ContainsFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, hung) }) {
					t.Errorf("%s was given new units", hung)
				}
				s.AwaitRebuild(hung)
				s.Expect(c, '1')
				s.Disk(hung).HangSyncs(false)
				s.Await("the disk to be well", func() bool { return s.StateOf(hung) == "up" && s.Server(hung).Healthy() == nil })
				s.Whole()
			})
		})
	}
}

func TestStaleCopyThatCannotCatchUpIsRebuilt(t *testing.T) {
	t.Parallel()
	causes := map[string]func(s *sim.Story){
		"its server is full": func(s *sim.Story) { s.Must(s.BreakDisk(s.B, chaos.FullDisk, true)) },
		"its disk gets ever slower": func(s *sim.Story) {
			s.Disk(s.B).SetLatency(200 * time.Millisecond)
			time.Sleep(2 * time.Second)
			s.Disk(s.B).SetLatency(25 * time.Second)
		},
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *sim.Story) {
				s.RebuildsSoon()
				_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "2MiB"})
				s.Must(err)
				c := s.Connect("w1", "g1")
				s.Must(s.Kill(s.B))
				s.Fill(c, 48, '1')
				s.Must(s.Start(s.B))
				s.Await("a resync", func() bool { copies := s.Status().Copies; return len(copies) > 0 && copies[0].Sent > 0 })
				cause(s)
				awaitNote(s, s.B+" gives 1 unit no second copy")
				s.AwaitRebuild(s.B)
				s.Expect(c, '1')
				s.Disk(s.B).SetLatency(sim.SyncTime)
				time.Sleep(time.Minute)
			})
		})
	}
}

// The resync takes three times as long as the leader's patience.
func TestSlowResyncIsLeftToFinish(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 32 << 20, UnitSize: 32 << 20}, func(s *sim.Story) {
		s.RebuildsSoon()
		_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "256KiB"})
		s.Must(err)
		s.Must(s.Kill(s.B))
		s.Fill(s.Connect("w1", "g1"), 24, '1')
		s.Must(s.Start(s.B))
		s.Whole()
		if moves := s.Decided("start-move"); moves > 0 {
			t.Errorf("%d moves began", moves)
		}
	})
}

func TestTargetWhoseDiskHangsIsReplaced(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 32 << 20, UnitSize: 32 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		target := s.MoveSlowly(s.B)
		s.Disk(target).HangSyncs(true)
		s.AwaitRebuild(s.B)
		s.Disk(target).HangSyncs(false)
		s.Expect(c, '1')
		s.Whole()
	})
}

// The unit holds many times its server's mean, and more than any other server has space for.
func TestDrainSendsNothingThatCannotFit(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 24 * 64 << 20, UnitSize: 64 << 20}, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 60, '1')
		for _, name := range s.Named("s") {
			if name != s.A && name != s.B {
				s.Disk(name).SetCapacity(s.Disk(name).Used() + 56<<20)
			}
		}
		time.Sleep(3 * time.Second)
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		awaitNote(s, "has space for 60 MiB")
		time.Sleep(time.Minute)
		if u, paused := s.Unit(), s.Decided("pause-move"); u.MovingTo != "" || paused > 0 {
			t.Errorf("the unit is %+v, and %d moves filled their targets", u, paused)
		}
	})
}
