package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestTheRemovalOfAServerWhoseGivenUpCopyWasSetAsideNamesTheWayOut(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseAWriteThatBLacks(s, c)
		fresh := rebuildWithoutB(s)
		s.Must(s.Kill(fresh))
		s.Must(c.Write(sim.BlockOf('y'), lastBlock))
		giveUpSource(s, s.B)
		s.Restart(fresh)
		s.Await("two copies", func() bool { return !s.Unit().Degraded })
		s.Restart(s.B)
		s.DrainAway(s.B)
		s.Await("the copy's setting aside", func() bool { return len(s.Unit().Aside) == 1 })
		if _, err := s.Admin().Remove(s.Context(), s.B); err == nil || !strings.Contains(err.Error(), "discard-aside "+s.B) {
			s.Fatalf("the removal gives %v", err)
		}
		risks, err := s.Admin().Aside(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.B, risks)
		s.Must(err)
		s.AwaitWithin(2*time.Minute, "the removal", func() bool {
			_, err := s.Admin().Remove(s.Context(), s.B)
			return err == nil
		})
		if files := s.KeptFiles(s.A); len(files) != 1 {
			s.Fatalf("the primary keeps %v", files)
		}
	})
}

func TestARestoreThatUndoesAGiveUpLetsNoServerGoUnasked(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseAWriteThatBLacks(s, c)
		rebuildWithoutB(s)
		backup := s.BackUpManagers()
		giveUpSource(s, s.B)
		s.CrashAndRestore(backup)
		for range 60 {
			if _, err := s.Admin().Remove(s.Context(), s.B); err == nil && len(s.KeptFiles(s.A)) == 0 {
				s.Fatal("the server was removed, and its block is in no file")
			}
			time.Sleep(time.Second)
		}
	})
}

func TestARestoreKeepsWhatItsBackupKnewOfAGoneServersFiles(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		keepFirstBlock(s, c)
		s.DrainHolder()
		time.Sleep(10 * time.Second)
		s.CrashAndRestore(s.BackUpManagers(), s.B)
		if _, err := s.Admin().Remove(s.Context(), s.B); err == nil || !strings.Contains(err.Error(), "the kept-* files in the directory of "+s.B) {
			s.Fatalf("the removal gives %v", err)
		}
	})
}

func TestARestoreKeepsWhatTheCatalogsKnewOfAGoneServersFiles(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		backup := s.BackUpManagers()
		keepFirstBlock(s, c)
		s.DrainHolder()
		time.Sleep(10 * time.Second)
		s.CrashAndRestore(backup, s.B)
		if _, err := s.Admin().Remove(s.Context(), s.B); err == nil || !strings.Contains(err.Error(), "the kept-* files in the directory of "+s.B) {
			s.Fatalf("the removal gives %v", err)
		}
	})
}
