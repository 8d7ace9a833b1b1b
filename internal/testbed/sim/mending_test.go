package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
)

// rebuildsSoon shortens the wait for a rebuild, so that a story's five minutes are enough.
func (s *story) rebuildsSoon() {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "30s", "cooldown": "1m"})
	s.must(err)
}

func (s *story) awaitNote(part string) {
	s.Helper()
	s.await("a note with "+part, func() bool {
		return slices.ContainsFunc(s.status().Notes, func(note string) bool { return strings.Contains(note, part) })
	})
}

// awaitRebuild waits until the first unit has two current copies, neither of them on the server.
func (s *story) awaitRebuild(off string) {
	s.Helper()
	s.await("a rebuild off "+off, func() bool { u := s.unit(); return !u.Degraded && !slices.Contains(u.Copies, off) })
}

func (s *story) stateOf(name string) string {
	s.Helper()
	nodes, err := s.Admin().Nodes(s.Context())
	s.must(err)
	return nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == name })].State
}

func TestHungDiskIsNamedAvoidedAndRebuilt(t *testing.T) {
	for _, which := range []string{"busy secondary", "busy primary", "idle secondary", "idle primary"} {
		t.Run(which, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				s.rebuildsSoon()
				c, hung := s.connect("w1", "g1"), s.b
				if strings.HasSuffix(which, "primary") {
					hung = s.a
				}
				s.write(c, '1')
				s.Disk(hung).HangSyncs(true)
				if strings.HasPrefix(which, "busy") {
					s.write(c, '1')
				}
				s.awaitNote("its disk has hung")
				if state, health := s.stateOf(hung), s.Server(hung).Healthy(); state != "disk-hung" || health == nil {
					t.Errorf("%s is %s, and its health check gives %v", hung, state, health)
				}
				_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "new", Size: 24 << 20, UnitSize: 1 << 20})
				s.must(err)
				units, err := s.Admin().Placement(s.Context(), "new")
				s.must(err)
				if slices.ContainsFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, hung) }) {
					t.Errorf("%s was given new units", hung)
				}
				s.awaitRebuild(hung)
				s.expect(c, '1')
				s.Disk(hung).HangSyncs(false)
				s.await("the disk to be well", func() bool { return s.stateOf(hung) == "up" && s.Server(hung).Healthy() == nil })
				s.whole()
			})
		})
	}
}

func TestStaleCopyThatCannotCatchUpIsRebuilt(t *testing.T) {
	causes := map[string]func(s *story){
		"its server is full": func(s *story) { s.must(s.BreakDisk(s.b, chaos.FullDisk, true)) },
		"its disk gets ever slower": func(s *story) {
			s.Disk(s.b).SetLatency(200 * time.Millisecond)
			time.Sleep(2 * time.Second)
			s.Disk(s.b).SetLatency(25 * time.Second)
		},
	}
	for name, cause := range causes {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *story) {
				s.rebuildsSoon()
				_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "2MiB"})
				s.must(err)
				c := s.connect("w1", "g1")
				s.must(s.kill(s.b))
				s.fill(c, 48, '1')
				s.must(s.Start(s.b))
				s.await("a resync", func() bool { copies := s.status().Copies; return len(copies) > 0 && copies[0].Sent > 0 })
				cause(s)
				s.awaitNote(s.b + " gives 1 unit no second copy")
				s.awaitRebuild(s.b)
				s.expect(c, '1')
				s.Disk(s.b).SetLatency(syncTime)
				time.Sleep(time.Minute)
			})
		})
	}
}

// The resync takes three times as long as the leader's patience.
func TestSlowResyncIsLeftToFinish(t *testing.T) {
	tell(t, admin.NewVolume{Size: 32 << 20, UnitSize: 32 << 20}, func(s *story) {
		s.rebuildsSoon()
		_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "256KiB"})
		s.must(err)
		s.must(s.kill(s.b))
		s.fill(s.connect("w1", "g1"), 24, '1')
		s.must(s.Start(s.b))
		s.whole()
		if moves := s.decided("start-move"); moves > 0 {
			t.Errorf("%d moves began", moves)
		}
	})
}

func TestTargetWhoseDiskHangsIsReplaced(t *testing.T) {
	tell(t, admin.NewVolume{Size: 32 << 20, UnitSize: 32 << 20}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, 16, '1')
		target := s.moveSlowly(s.b)
		s.Disk(target).HangSyncs(true)
		s.awaitRebuild(s.b)
		s.Disk(target).HangSyncs(false)
		s.expect(c, '1')
		s.whole()
	})
}

// The unit holds many times its server's mean, and more than any other server has room for.
func TestDrainSendsNothingThatCannotFit(t *testing.T) {
	tell(t, admin.NewVolume{Size: 24 * 64 << 20, UnitSize: 64 << 20}, func(s *story) {
		s.fill(s.connect("w1", "g1"), 60, '1')
		for _, name := range s.named("s") {
			if name != s.a && name != s.b {
				s.Disk(name).SetCapacity(s.Disk(name).Used() + 56<<20)
			}
		}
		time.Sleep(3 * time.Second)
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		s.awaitNote("has room for 60 MiB")
		time.Sleep(time.Minute)
		if u, paused := s.unit(), s.decided("pause-move"); u.MovingTo != "" || paused > 0 {
			t.Errorf("the unit is %+v, and %d moves filled their targets", u, paused)
		}
	})
}
