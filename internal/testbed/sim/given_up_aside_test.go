package sim

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
)

func TestTheRemovalOfAServerWhoseGivenUpCopyWasSetAsideNamesTheWayOut(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.loseAWriteThatBLacks(c)
		fresh := s.rebuildWithoutB()
		s.must(s.kill(fresh))
		s.must(c.Write(blockOf('y'), lastBlock))
		s.giveUpSource(s.b)
		s.restart(fresh)
		s.await("two copies", func() bool { return !s.unit().Degraded })
		s.restart(s.b)
		s.drainAway(s.b)
		s.await("the copy's setting aside", func() bool { return len(s.unit().Aside) == 1 })
		if _, err := s.Admin().Remove(s.Context(), s.b); err == nil || !strings.Contains(err.Error(), "discard-aside "+s.b) {
			s.Fatalf("the removal gives %v", err)
		}
		risks, err := s.Admin().Aside(s.Context(), s.b)
		s.must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.b, risks)
		s.must(err)
		s.awaitWithin(2*time.Minute, "the removal", func() bool {
			_, err := s.Admin().Remove(s.Context(), s.b)
			return err == nil
		})
		if files := s.keptFiles(s.a); len(files) != 1 {
			s.Fatalf("the primary keeps %v", files)
		}
	})
}

func TestARestoreThatUndoesAGiveUpLetsNoServerGoUnasked(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.loseAWriteThatBLacks(c)
		s.rebuildWithoutB()
		backup := s.backUpManagers()
		s.giveUpSource(s.b)
		s.crashAndRestore(backup)
		for range 60 {
			if _, err := s.Admin().Remove(s.Context(), s.b); err == nil && len(s.keptFiles(s.a)) == 0 {
				s.Fatal("the server was removed, and its block is in no file")
			}
			time.Sleep(time.Second)
		}
	})
}

func TestARestoreKeepsWhatItsBackupKnewOfAGoneServersFiles(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.keepFirstBlock(c)
		s.drainKeeper()
		time.Sleep(10 * time.Second)
		s.crashAndRestore(s.backUpManagers(), s.b)
		if _, err := s.Admin().Remove(s.Context(), s.b); err == nil || !strings.Contains(err.Error(), "the kept-* files in the folder of "+s.b) {
			s.Fatalf("the removal gives %v", err)
		}
	})
}
