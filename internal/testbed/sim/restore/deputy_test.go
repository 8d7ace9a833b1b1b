package restore

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// tellOfADeputy backs the managers up while b is away, and a deputy has logged '2' over its '1'.
func tellOfADeputy(t *testing.T, script func(s *sim.Story, c *nbdclient.Client, restore func(catalogs bool, absent ...string))) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Isolate(true, s.B)
		s.Write(c, '2')
		s.Deputy()
		script(s, c, s.BackUp())
	})
}

func TestARestoreEndsADeputysTerm(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, _ *nbdclient.Client, restore func(bool, ...string)) {
		deputy := s.Deputy()
		s.Must(s.Pause(s.B, true))
		s.Isolate(false, s.B)
		restore(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: '2'})
		s.Whole()
		s.ExpectNoLogs(deputy)
	})
}

// relieveUnheard has b take over and write '3'. a is paused first, so its catalog still says that it has the only current copy.
func relieveUnheard(s *sim.Story, c *nbdclient.Client) {
	time.Sleep(3 * time.Second)
	s.Must(s.Pause(s.A, true))
	s.Isolate(false, s.B)
	s.Write(c, '3')
}

func TestARestoreFindsAReliefThatItsBackupLacks(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, restore func(bool, ...string)) {
		relieveUnheard(s, c)
		restore(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

// The copy that is left gains the last write only if a deputy of the gone server has it.
func TestARestoreServesNoCopyThatAServerWhichIsGoneMayHaveRelieved(t *testing.T) {
	t.Parallel()
	for name, kept := range map[string]byte{"it wrote alone": '2', "it had a deputy": '3'} {
		t.Run(name, func(t *testing.T) {
			tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, restore func(bool, ...string)) {
				if kept == '2' {
					s.WithoutDeputies()
				}
				relieveUnheard(s, c)
				restore(true, s.B)
				s.FinishRestore(s.B)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.AcceptLoss(s.A)
				s.ExpectIn("v", map[int64]byte{0: kept})
			})
		})
	}
}

// Only one of the two disks that took the write is old, and the restore sees the other.
func TestARestoreTakesFromItsDeputysLogWhatAnOldDiskLacks(t *testing.T) {
	t.Parallel()
	for name, catalogs := range map[string]bool{"with catalogs": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			tellOfADeputy(t, func(s *sim.Story, client *nbdclient.Client, restore func(bool, ...string)) {
				deputy := s.Deputy()
				time.Sleep(3 * time.Second)
				revert, err := s.CopyDisk(s.A)
				s.Must(err)
				s.Write(client, '3')
				s.Must(s.Stop(s.A, true))
				s.Must(revert())
				s.Must(s.Stop(s.B, true))
				s.Isolate(false, s.B)
				restore(catalogs)
				s.FinishRestore()
				s.ExpectIn("v", map[int64]byte{0: '3'})
				s.Whole()
				s.ExpectNoLogs(deputy)
				s.FailOver(s.A)
				s.ExpectIn("v", map[int64]byte{0: '3'})
			})
		})
	}
}

// The log may have been closed, so an operator must still accept the copy. By then that has all of the log.
func TestARestoreWithoutThePrimaryKeepsWhatItsDeputyLogged(t *testing.T) {
	t.Parallel()
	for name, dismissed := range map[string]bool{"a live log": false, "a closed log": true} {
		t.Run(name, func(t *testing.T) {
			tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, restore func(bool, ...string)) {
				deputy := s.Deputy()
				if s.Write(c, '3'); dismissed {
					s.Restart(deputy)
					s.Await("the dismissal", func() bool { return s.Unit().Deputy == "" })
					s.Must(c.Write(sim.BlockOf('x'), 4096))
				}
				s.Must(s.Stop(s.A, true))
				s.Must(s.Stop(s.B, true))
				s.Isolate(false, s.B)
				restore(true, s.A)
				s.FinishRestore(s.A)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.AcceptLoss(s.B)
				s.ExpectIn("v", map[int64]byte{0: '3', 4096: 0})
			})
		})
	}
}

// A restore cannot tell when such a unit was made, so it must not take the log for an earlier namesake's.
func TestARestoreUsesTheLogOfAUnitThatIsNewerThanItsBackup(t *testing.T) {
	t.Parallel()
	for name, gone := range map[string]bool{"the primary is gone": true, "its disk is old": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				restore := s.BackUp()
				s.Create(admin.NewVolume{Name: "late", Size: sim.MiB, UnitSize: sim.MiB})
				s.WriteTo("late", map[int64]byte{0: '1'})
				units, err := s.Admin().Placement(s.Context(), "late")
				s.Must(err)
				primary, absent := units[0].Copies[0], units[0].Copies[1]
				s.Must(s.Stop(absent, true))
				s.WriteTo("late", map[int64]byte{0: '2'})
				time.Sleep(3 * time.Second)
				revert, err := s.CopyDisk(primary)
				s.Must(err)
				s.WriteTo("late", map[int64]byte{0: '3'})
				if s.Must(s.Stop(primary, true)); gone {
					restore(true, primary)
					s.FinishRestore(primary)
					s.AcceptLoss(absent)
				} else {
					s.Must(revert())
					restore(true)
					s.FinishRestore()
				}
				s.ExpectIn("late", map[int64]byte{0: '3'})
			})
		})
	}
}

func TestAfterARestoreACopyTakesAClosedLogBeforeItsRefill(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Must(c.Write(sim.BlockOf('2'), 15*sim.MiB))
		s.Restart(s.Deputy())
		s.Fill(c, 14, '3')
		s.CopyRate("256KiB")
		s.BackUp()(true)
		s.FinishRestore()
		if u := s.Unit(); u.Current != 1 || s.Copied(s.A) == 0 {
			s.Fatalf("no refill is under way: %+v", u)
		}
		s.Must(s.Stop(s.A, true))
		s.GiveUpDisk(s.A)
		time.Sleep(sim.Recovery)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{15 * sim.MiB: '2'})
	})
}
