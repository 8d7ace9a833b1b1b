package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
)

func TestStaleCopyAloneGivesErrors(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.Stop(s.a, true))
		s.write(c, '2')
		s.must(s.Stop(s.b, true))
		s.must(s.Start(s.a))
		s.expectUnavailable(c)
		s.expectUnavailable(s.connect("w2", "g2"))
		s.must(s.Start(s.b))
		s.expect(c, '2')
		s.whole()
	})
}

// Either copy returns on a disk from before the last write, or on an empty
// one, while the other is away. It waits for the other and takes its data.
func TestOldDiskWaitsForItsPartner(t *testing.T) {
	for name, tc := range map[string]struct{ primary, wipe, restartFirst bool }{
		"primary, same start":      {primary: true},
		"secondary, same start":    {},
		"primary, earlier start":   {primary: true, restartFirst: true},
		"secondary, earlier start": {restartFirst: true},
		"primary, empty":           {primary: true, wipe: true},
		"secondary, empty":         {wipe: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				old, good := s.b, s.a
				if tc.primary {
					old, good = good, old
				}
				c := s.connect("w1", "g1")
				s.write(c, '1')
				restore, err := s.CopyDisk(old)
				s.must(err)
				if tc.restartFirst {
					s.must(s.Stop(old, false))
					s.must(s.Start(old))
					s.whole()
				}
				s.write(c, '2')
				for _, name := range s.names { // no gateway is left to bear witness
					s.must(s.Stop(name, true))
				}
				s.must(restore())
				if tc.wipe {
					s.must(s.Wipe(old))
				}
				for _, name := range s.names {
					if name != good {
						s.must(s.Start(name))
					}
				}
				time.Sleep(10 * time.Second)
				c = s.connect("w1", "g1")
				s.expectUnavailable(c)
				s.must(s.Start(good))
				s.expect(c, '2')
				s.whole()
			})
		})
	}
}

// The only current copy returns on an old disk. It refuses, even after every
// witness has forgotten, until an operator accepts the loss.
func TestOnlyCopyOnOldDiskRefuses(t *testing.T) {
	for _, when := range []string{"before the approval", "after the approval"} {
		t.Run(when, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				if when == "after the approval" {
					s.must(s.Stop(s.b, true))
					s.write(c, '1')
				}
				restore, err := s.CopyDisk(s.a)
				s.must(err)
				s.write(c, '2')
				s.must(s.Stop(s.b, true))
				s.write(c, '3')
				s.must(s.Stop(s.a, true))
				s.must(restore())
				s.must(s.Start(s.a))
				s.expectUnavailable(c)
				for _, name := range []string{"g1", s.a} {
					s.must(s.Stop(name, true))
					s.must(s.Start(name))
				}
				time.Sleep(5 * time.Second)
				c = s.connect("w1", "g1")
				s.expectUnavailable(c)
				s.acceptLoss(s.a)
				s.expect(c, '1')
				s.must(s.Start(s.b))
				s.whole()
			})
		})
	}
}

func TestLosingBothCopiesGivesErrorsNotZeros(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		for _, name := range []string{s.a, s.b} {
			s.must(s.Stop(name, false))
			s.must(s.Wipe(name))
		}
		s.must(s.Start(s.a))
		s.must(s.Start(s.b))
		s.expectUnavailable(c)
		if s.status().Units.Unavailable != 1 {
			s.Errorf("status shows %+v, want one unit unavailable", s.status().Units)
		}
	})
}

// Every manager is put back to before a move, and the log passes the lost epochs
// again before the servers return. The new holder must not delete its copy.
func TestRewoundLogIsFoundOutByAUnit(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		var rewind []func() error
		s.eachManager(func(name string) error {
			restore, err := s.CopyDisk(name)
			rewind = append(rewind, restore)
			return err
		})
		c := s.connect("w1", "g1")
		s.fill(c, 4, '1')
		target := s.moveSlowly(s.a)
		s.await("the move's end", func() bool { return s.decided("finish-move") > 0 })
		s.must(s.kill(s.b))
		s.write(c, '2')
		for _, name := range s.names {
			s.must(s.Stop(name, true))
		}
		for _, restore := range rewind {
			s.must(restore())
		}
		s.eachManager(s.Start)
		time.Sleep(5 * time.Second)
		for i := range 20 {
			_, err := s.Admin().PauseMoves(s.Context(), i%2 == 0)
			s.must(err)
		}

		s.must(s.Start(target))
		time.Sleep(10 * time.Second)
		for _, name := range s.names {
			s.must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		_, err := s.Admin().FinishRestore(s.Context(), nil)
		s.must(err)
		time.Sleep(10 * time.Second)
		s.expect(s.connect("w1", "g1"), '2')
	})
}

// A failed disk still has its data. The other copy, restarted on an old disk,
// must not be made the only one on the strength of that failure.
func TestFailedDiskDoesNotVouchForAnOldPartner(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		restore, err := s.CopyDisk(s.b)
		s.must(err)
		s.write(c, '2')
		s.must(s.BreakDisk(s.a, chaos.FailDisk, true))
		s.must(s.Stop(s.b, true))
		s.must(restore())
		startWrite(s, c, '2')
		time.Sleep(3 * time.Second)
		s.must(s.Stop("g1", true))
		s.must(s.Start("g1"))
		s.must(s.Start(s.b))
		c = s.connect("w2", "g2")
		s.expectUnavailable(c)
		s.must(s.Stop(s.a, false))
		s.must(s.Start(s.a))
		s.expect(c, '2')
		s.whole()
	})
}

// After any number of starts on a disk that lacks writes, the right disk serves again by itself.
func TestRightDiskIsWelcomeAfterWrongOnes(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.Stop(s.b, true))
		s.write(c, '1')
		wrong, err := s.CopyDisk(s.a)
		s.must(err)
		s.write(c, '2')
		s.must(s.Stop(s.a, true))
		right, err := s.CopyDisk(s.a)
		s.must(err)
		for _, change := range []func() error{func() error { return s.Wipe(s.a) }, wrong, func() error { return nil }, func() error { return s.Wipe(s.a) }} {
			s.must(change())
			s.must(s.Start(s.a))
			s.expectUnavailable(c)
			s.must(s.Stop(s.a, true))
		}
		s.must(right())
		s.must(s.Start(s.a))
		s.expect(c, '2')
	})
}

func TestFailedDiskStillCountsAsAnOnlyCopy(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.Stop(s.b, true))
		s.write(c, '1')
		s.must(s.BreakDisk(s.a, chaos.FailDisk, true))
		startWrite(s, c, '1')
		time.Sleep(3 * time.Second)
		if risks, err := s.Admin().OnlyCopies(s.Context(), s.a); err != nil || len(risks) != 1 {
			s.Errorf("declaring the disk lost would risk %v (error %v), want the one unit", risks, err)
		}
	})
}
