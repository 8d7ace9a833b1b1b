package copies

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

func TestStaleCopyAloneGivesErrors(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.A, true))
		s.Write(c, '2')
		s.Must(s.Stop(s.B, true))
		s.Must(s.Start(s.A))
		s.ExpectUnavailable(c)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
		s.Must(s.Start(s.B))
		s.Expect(c, '2')
		s.Whole()
	})
}

// Either copy returns on a disk from before the last write, or on an empty
// one, while the other is away. It waits for the other and takes its data.
func TestOldDiskWaitsForItsPartner(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct{ primary, wipe, restartFirst bool }{
		"primary, same start":      {primary: true},
		"secondary, same start":    {},
		"primary, earlier start":   {primary: true, restartFirst: true},
		"secondary, earlier start": {restartFirst: true},
		"primary, empty":           {primary: true, wipe: true},
		"secondary, empty":         {wipe: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				old, good := s.B, s.A
				if tc.primary {
					old, good = good, old
				}
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				restore, err := s.CopyDisk(old)
				s.Must(err)
				if tc.restartFirst {
					s.Must(s.Stop(old, false))
					s.Must(s.Start(old))
					s.Whole()
				}
				s.Write(c, '2')
				for _, name := range s.Names { // no gateway is left to bear witness
					s.Must(s.Stop(name, true))
				}
				s.Must(restore())
				if tc.wipe {
					s.Must(s.Wipe(old))
				}
				for _, name := range s.Names {
					if name != good {
						s.Must(s.Start(name))
					}
				}
				time.Sleep(10 * time.Second)
				c = s.Connect("w1", "g1")
				s.ExpectUnavailable(c)
				s.Must(s.Start(good))
				s.Expect(c, '2')
				s.Whole()
			})
		})
	}
}

// The only current copy returns on an old disk. It refuses, even after every
// witness has forgotten, until an operator accepts the loss.
func TestOnlyCopyOnOldDiskRefuses(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the approval", "after the approval"} {
		t.Run(when, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.FailDeputies()
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				if when == "after the approval" {
					s.Must(s.Stop(s.B, true))
					s.Write(c, '1')
				}
				restore, err := s.CopyDisk(s.A)
				s.Must(err)
				s.Write(c, '2')
				s.Must(s.Stop(s.B, true))
				s.Write(c, '3')
				s.Must(s.Stop(s.A, true))
				s.Must(restore())
				s.Must(s.Start(s.A))
				s.ExpectUnavailable(c)
				for _, name := range []string{"g1", s.A} {
					s.Must(s.Stop(name, true))
					s.Must(s.Start(name))
				}
				time.Sleep(5 * time.Second)
				c = s.Connect("w1", "g1")
				s.ExpectUnavailable(c)
				s.AcceptLoss(s.A)
				c = s.Remount(c)
				s.Expect(c, '1')
				s.Must(s.Start(s.B))
				s.Whole()
			})
		})
	}
}

func TestLosingBothCopiesGivesErrorsNotZeros(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, name := range []string{s.A, s.B} {
			s.Must(s.Stop(name, false))
			s.Must(s.Wipe(name))
		}
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		s.ExpectUnavailable(c)
		if s.Status().Units.Unavailable != 1 {
			s.Errorf("status shows %+v, want one unit unavailable", s.Status().Units)
		}
	})
}

// Every manager is reverted to before a move, and the log passes the lost epochs
// again before the servers return. The new holder must not delete its copy.
func TestRewoundLogIsFoundOutByAUnit(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		var rewind []func() error
		s.EachManager(func(name string) error {
			restore, err := s.CopyDisk(name)
			rewind = append(rewind, restore)
			return err
		})
		c := s.Connect("w1", "g1")
		s.Fill(c, 4, '1')
		target := s.MoveSlowly(s.A)
		s.Await("the move's end", func() bool { return s.Decided("finish-move") > 0 })
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		for _, name := range s.Names {
			s.Must(s.Stop(name, true))
		}
		for _, restore := range rewind {
			s.Must(restore())
		}
		s.EachManager(s.Start)
		time.Sleep(5 * time.Second)
		for i := range 20 {
			call := admin.Call{Op: "pause-moves", Args: fmt.Appendf(nil, `{"on":%t}`, i%2 == 0)}
			reply, err := s.RunningManagers()[0].Service.Call(s.Context(), call)
			s.Must(err)
			if reply.Error == nil || !reply.Error.Pending {
				s.Fatalf("with no server to save it, a command got %v", reply.Error)
			}
		}

		s.Must(s.Start(target))
		time.Sleep(10 * time.Second)
		for _, name := range s.Names {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		_, err := s.Admin().FinishRestore(s.Context(), nil)
		s.Must(err)
		time.Sleep(10 * time.Second)
		s.Expect(s.Connect("w1", "g1"), '2')
	})
}

// A failed disk still has its data. The other copy, restarted on an old disk,
// must not be made the only one on the strength of that failure.
func TestFailedDiskDoesNotVouchForAnOldPartner(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		restore, err := s.CopyDisk(s.B)
		s.Must(err)
		s.Write(c, '2')
		s.Must(s.BreakDisk(s.A, chaos.FailDisk, true))
		s.Must(s.Stop(s.B, true))
		s.Must(restore())
		sim.StartWrite(s, c, '2')
		time.Sleep(3 * time.Second)
		s.Must(s.Stop("g1", true))
		s.Must(s.Start("g1"))
		s.Must(s.Start(s.B))
		c = s.Connect("w2", "g2")
		s.ExpectUnavailable(c)
		s.Must(s.Stop(s.A, false))
		s.Must(s.Start(s.A))
		s.Expect(c, '2')
		s.Whole()
	})
}

// After any number of starts on a disk that lacks writes, the right disk serves again by itself.
func TestRightDiskIsWelcomeAfterWrongOnes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, true))
		s.Write(c, '1')
		wrong, err := s.CopyDisk(s.A)
		s.Must(err)
		s.Write(c, '2')
		s.Must(s.Stop(s.A, true))
		right, err := s.CopyDisk(s.A)
		s.Must(err)
		for _, change := range []func() error{func() error { return s.Wipe(s.A) }, wrong, func() error { return nil }, func() error { return s.Wipe(s.A) }} {
			s.Must(change())
			s.Must(s.Start(s.A))
			s.ExpectUnavailable(c)
			s.Must(s.Stop(s.A, true))
		}
		s.Must(right())
		s.Must(s.Start(s.A))
		s.Expect(c, '2')
	})
}

func TestFailedDiskStillCountsAsAnOnlyCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, true))
		s.Write(c, '1')
		s.Must(s.BreakDisk(s.A, chaos.FailDisk, true))
		sim.StartWrite(s, c, '1')
		time.Sleep(3 * time.Second)
		if risks, err := s.Admin().OnlyCopies(s.Context(), s.A); err != nil || len(risks) != 1 {
			s.Errorf("declaring the disk lost would risk %v (error %v), want the one unit", risks, err)
		}
	})
}
