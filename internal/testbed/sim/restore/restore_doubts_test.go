package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The server that is down never hears that its copy is stale, and the log never hears of the last write.
func TestAUnitThatWasLostStillWaitsAfterARestore(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		backup := s.BackUpManagers()
		s.Must(s.Stop(s.B, true))
		s.Await("the unit goes on alone", func() bool { return s.Unit().Degraded })
		time.Sleep(4 * time.Second)
		s.Write(c, '2')
		s.Must(s.Stop(s.A, true))
		s.Must(s.Wipe(s.A))
		s.Must(s.Start(s.A))
		time.Sleep(5 * time.Second)
		s.CrashAndRestore(backup)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
	})
}

func TestARestoreWeighsADiskThatWasDeclaredLost(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(s *sim.Story){
		"at once":           func(*sim.Story) {},
		"after more writes": func(s *sim.Story) { s.WriteTo("v", map[int64]byte{sim.MiB: '3'}) },
		"after the rebuild": func(s *sim.Story) { s.AwaitRebuild(s.A) },
		"after a start on an empty disk": func(s *sim.Story) {
			s.AwaitRebuild(s.A)
			own := s.ChangeDisk(s.A, nil)
			s.Must(s.Kill(s.A))
			s.SetDisk(s.A, own)
		},
		"after a restore without it": func(s *sim.Story) { s.CrashAndRestore(s.BackUpManagers(), s.A) },
	} {
		for _, taken := range []string{"before", "after"} {
			t.Run(name+", with a backup from "+taken, func(t *testing.T) {
				sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
					backup := s.BackUpManagers()
					s.GoOnWithAnOldDisk(s.B, s.A)
					meanwhile(s)
					if taken == "after" {
						backup = s.BackUpManagers()
					}
					s.CrashAndRestore(backup)
					s.ExpectStoppedFor(s.A)
				})
			})
		}
	}
}

// Both copies that the restore finds take themselves for current: one was replaced, and the other left behind.
func TestAReplacedCopyDoesNotVouchForAStaleOneInARestore(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"its server is still down": false, "its server is back": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				backup := s.BackUpManagers()
				rebuildAfter := func(wait string) {
					_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": wait})
					s.Must(err)
				}
				rebuildAfter("2s")
				s.Must(s.Stop(s.A, true))
				s.AwaitRebuild(s.A)
				rebuildAfter("5m")
				last := slices.DeleteFunc(s.Unit().Copies, func(name string) bool { return name == s.B })[0]
				s.Write(c, '2')
				time.Sleep(2 * time.Second)
				s.Must(s.Stop(s.B, true))
				s.Write(c, '3')
				if returns {
					s.Must(s.Start(s.A))
				}
				time.Sleep(6 * time.Second)
				s.CrashAndRestore(backup, last)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
			})
		})
	}
}

// Every other server stops first, so only the one that is given up has heard that it wrote alone.
func TestARestoreWithoutTheOnlyServerThatKnewACopyWasStale(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		backup := s.BackUpManagers()
		for _, name := range s.Named("s") {
			if name != s.A {
				s.Must(s.Stop(name, true))
			}
		}
		s.Write(c, '2')
		s.CrashAndRestore(backup, s.A)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}
