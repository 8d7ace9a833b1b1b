package sim

import (
	"slices"
	"testing"
	"time"
)

// The server that is down never hears that its copy is stale, and the log never hears of the last write.
func TestAUnitThatWasLostStillWaitsAfterARestore(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		backup := s.backUpManagers()
		s.must(s.Stop(s.b, true))
		s.await("the unit goes on alone", func() bool { return s.unit().Degraded })
		time.Sleep(4 * time.Second)
		s.write(c, '2')
		s.must(s.Stop(s.a, true))
		s.must(s.Wipe(s.a))
		s.must(s.Start(s.a))
		time.Sleep(5 * time.Second)
		s.crashAndRestore(backup)
		s.expectIn("v", map[int64]byte{0: failing})
	})
}

func TestARestoreWeighsADiskThatWasDeclaredLost(t *testing.T) {
	for name, meanwhile := range map[string]func(s *story){
		"at once":           func(*story) {},
		"after more writes": func(s *story) { s.writeTo("v", map[int64]byte{mib: '3'}) },
		"after the rebuild": func(s *story) { s.awaitRebuild(s.a) },
		"after a start on an empty disk": func(s *story) {
			s.awaitRebuild(s.a)
			own := s.changeDisk(s.a, nil)
			s.must(s.kill(s.a))
			s.setDisk(s.a, own)
		},
		"after a restore without it": func(s *story) { s.crashAndRestore(s.backUpManagers(), s.a) },
	} {
		for _, taken := range []string{"before", "after"} {
			t.Run(name+", with a backup from "+taken, func(t *testing.T) {
				tell(t, oneUnit, func(s *story) {
					backup := s.backUpManagers()
					s.goOnWithAnOldDisk(s.b, s.a)
					meanwhile(s)
					if taken == "after" {
						backup = s.backUpManagers()
					}
					s.crashAndRestore(backup)
					s.expectStoppedFor(s.a)
				})
			})
		}
	}
}

// Both copies that the restore finds take themselves for current: one was replaced, and the other left behind.
func TestAReplacedCopyDoesNotVouchForAStaleOneInARestore(t *testing.T) {
	for name, returns := range map[string]bool{"its server is still down": false, "its server is back": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				backup := s.backUpManagers()
				rebuildAfter := func(wait string) {
					_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": wait})
					s.must(err)
				}
				rebuildAfter("2s")
				s.must(s.Stop(s.a, true))
				s.awaitRebuild(s.a)
				rebuildAfter("5m")
				last := slices.DeleteFunc(s.unit().Copies, func(name string) bool { return name == s.b })[0]
				s.write(c, '2')
				time.Sleep(2 * time.Second)
				s.must(s.Stop(s.b, true))
				s.write(c, '3')
				if returns {
					s.must(s.Start(s.a))
				}
				time.Sleep(6 * time.Second)
				s.crashAndRestore(backup, last)
				s.expectIn("v", map[int64]byte{0: failing})
			})
		})
	}
}

// Every other server stops first, so only the one that is given up has heard that it wrote alone.
func TestARestoreWithoutTheOnlyServerThatKnewACopyWasStale(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		backup := s.backUpManagers()
		for _, name := range s.named("s") {
			if name != s.a {
				s.must(s.Stop(name, true))
			}
		}
		s.write(c, '2')
		s.crashAndRestore(backup, s.a)
		s.expectIn("v", map[int64]byte{0: failing})
		s.acceptLoss(s.b)
		s.expectIn("v", map[int64]byte{0: '1'})
	})
}
