package copies

import (
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// tellOfADismissal begins with b stopped. a and the deputy have '2', and a has written alone since the deputy was cut off, as it still is.
func tellOfADismissal(t *testing.T, script func(s *sim.Story, c *nbdclient.Client, deputy string)) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		deputy := s.Deputy()
		s.Isolate(true, deputy)
		s.Must(c.Write(sim.BlockOf('x'), 4096))
		if s.Unit().Deputy != "" {
			s.Fatal("the deputy was not dismissed")
		}
		time.Sleep(time.Minute) // so that the store's journal no longer has the writes
		script(s, c, deputy)
	})
}

func rotOnA(s *sim.Story, b byte) {
	s.Rot(s.A, sim.BlockOf(b))
	s.Disk(s.A).DropCache()
}

func awaitNoLogs(s *sim.Story, deputy string) {
	s.Helper()
	s.Await("the log to go", func() bool { return len(s.DeputyFiles(deputy)) == 0 })
}

func TestADismissedDeputysLogRepairsABlockAndThenGoes(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"as it runs": false, "after both have restarted": true} {
		t.Run(name, func(t *testing.T) {
			tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				s.Isolate(false, deputy)
				if time.Sleep(5 * time.Second); restarts {
					s.Restart(deputy, s.A)
					time.Sleep(10 * time.Second)
				}
				rotOnA(s, '2')
				s.ExpectAt(c, map[int64]byte{0: '2', 4096: 'x'})
				s.Must(s.Start(s.B))
				s.Whole()
				awaitNoLogs(s, deputy)
			})
		})
	}
}

// Two copies are current again, and neither can read the block.
func TestAClosedLogOutlastsARejoinThatLacksItsBlock(t *testing.T) {
	tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		rotOnA(s, '2')
		s.Must(s.Start(s.B))
		s.AwaitMissing(4096)
		s.Isolate(false, deputy)
		s.AwaitNothingMissing()
		s.ExpectAt(c, map[int64]byte{0: '2', 4096: 'x'})
		awaitNoLogs(s, deputy)
	})
}

func TestAClosedLogStaysWhileItCannotBeRead(t *testing.T) {
	tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		file := s.DeputyFiles(deputy)[0]
		s.Disk(deputy).InterceptReads(func(name string, _, _ int64) error {
			if name == file {
				return disk.ErrLocked
			}
			return nil
		})
		s.Isolate(false, deputy)
		rotOnA(s, '2')
		s.Must(s.Start(s.B))
		s.AwaitMissing(4096)
		time.Sleep(time.Minute)
		s.Disk(deputy).InterceptReads(nil)
		s.AwaitNothingMissing()
		s.Expect(c, '2')
	})
}

func TestAClosedLogGoesThoughABlockThatItNeverHadIsMissing(t *testing.T) {
	tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		s.Isolate(false, deputy)
		rotOnA(s, 'x')
		s.Must(s.Start(s.B))
		s.AwaitMissing(4096)
		awaitNoLogs(s, deputy)
		s.ExpectAt(c, map[int64]byte{0: '2', 4096: sim.Failing})
	})
}

func TestAClosedLogGoesWithItsVolume(t *testing.T) {
	t.Parallel()
	for name, stopped := range map[string]bool{"while its keeper runs": false, "while its keeper is stopped": true} {
		t.Run(name, func(t *testing.T) {
			tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				s.Isolate(false, deputy)
				if time.Sleep(5 * time.Second); len(s.DeputyFiles(deputy)) == 0 {
					s.Fatal("the log has gone while its unit has one copy")
				}
				if stopped {
					s.Must(s.Stop(deputy, true))
				}
				c.Disconnect(s.Context())
				s.DeleteVolume("v", true)
				if stopped {
					s.Must(s.Start(deputy))
				}
				awaitNoLogs(s, deputy)
			})
		})
	}
}

func TestBeforeAnUpgradeIsFinishedAClosedLogLastsUntilTwoCopiesAreCurrent(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		deputy := s.Deputy()
		s.Restart(deputy)
		s.Await("the dismissal", func() bool { return s.Unit().Deputy == "" })
		s.Restart(deputy)
		if time.Sleep(10 * time.Second); len(s.DeputyFiles(deputy)) == 0 {
			s.Fatal("the log has gone while its unit has one copy")
		}
		s.Must(s.Start(s.B))
		s.Whole()
		s.ExpectNoLogs(deputy)
	})
}

func TestAStaleCopyTakesAClosedLogBeforeItIsAccepted(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Story){
		"the primary is dead":       func(s *sim.Story) { s.Must(s.Stop(s.A, true)) },
		"its disk is empty":         func(s *sim.Story) { s.ChangeDisk(s.A, nil) },
		"its disk is declared lost": func(s *sim.Story) { s.Must(s.Stop(s.A, true)); s.GiveUpDisk(s.A) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				c.Disconnect(s.Context())
				s.Isolate(false, deputy)
				lose(s)
				s.Must(s.Start(s.B))
				time.Sleep(verdictTime)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing}) // the log lacks the write that was on one disk
				s.AcceptLoss(s.B)
				s.ExpectIn("v", map[int64]byte{0: '2', 4096: 0})
			})
		})
	}
}

func TestAPrimaryThatReturnsDoesNotWaitForALogThatWasOffered(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"from a cut": false, "from a crash": true} {
		t.Run(name, func(t *testing.T) {
			tellOfADismissal(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				s.Isolate(false, deputy)
				s.Isolate(true, s.A)
				s.Must(s.Start(s.B))
				s.Await("the offer", func() bool { return s.Unit().OfferedLog == deputy })
				if u := s.Unit(); u.Deputy != "" {
					s.Errorf("a log that takes no writes passes for a second disk: %+v", u)
				}
				time.Sleep(verdictTime)
				s.Must(s.Stop(deputy, true))
				if s.Isolate(false, s.A); restarts {
					s.Restart(s.A)
				}
				s.ExpectAt(c, map[int64]byte{0: '2', 4096: 'x'})
				s.Must(s.Start(deputy))
				s.Whole()
				s.ExpectNoLogs(deputy)
			})
		})
	}
}
