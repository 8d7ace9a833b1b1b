package sim

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func TestReadsThatWaitForAnotherCopyHoldUpNoSoundRead(t *testing.T) {
	for _, way := range []string{"a gateway", "attach"} {
		t.Run("through "+way, func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.set("rebuild-after", "1h")
				s.must(s.kill(s.b))
				s.must(c.Write(blockOf('x'), 7*mib))
				s.rot(s.a, blockOf('a'))
				if way == "attach" {
					c.Close()
					var detach func()
					c, detach = s.attach("w1")
					defer detach()
				}
				const reads = 12
				done := make(chan error, reads)
				for range reads {
					s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, mib), Done: func(err error) { done <- err }}))
				}
				time.Sleep(3 * time.Second)
				s.within(100*time.Millisecond, "a read of a sound block", func() { s.expectAt(c, map[int64]byte{mib: 'b'}) })
				s.must(s.Start(s.b))
				for range reads {
					s.must(<-done)
				}
			})
		})
	}
}

func TestAResyncEndsThoughKeepingAChunkOutlastsItsSession(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		for at := int64(0); at < mib; at += 2 * 4096 {
			s.must(c.Write(blockOf('x'), at))
		}
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.rot(s.a, blockOf('x'))
		s.must(s.Start(s.b))
		s.Disk(s.b).SetLatency(100 * time.Millisecond)
		s.awaitWithin(time.Minute, "the resync", func() bool { return !s.unit().Degraded })
		if files := s.keptFiles(s.b); len(files) != mib/4096/2 {
			s.Fatalf("the stale copy keeps %d files", len(files))
		}
	})
}

func TestAServerWithKeptFilesIsRemovedOnlyByForce(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		s.must(c.Write(blockOf('x'), 0))
		time.Sleep(time.Minute / 3)
		s.rot(s.a, blockOf('x'))
		s.resyncSecondary()
		s.await("the note", func() bool { return s.noted("kept-*") })
		_, err := s.Admin().Drain(s.Context(), s.b, true)
		s.must(err)
		s.awaitWithin(time.Minute, "the move", func() bool {
			risks, err := s.Admin().Sources(s.Context(), s.b)
			if err != nil || len(risks) == 0 {
				return false
			}
			_, err = s.Admin().GiveUp(s.Context(), s.b, risks)
			return err == nil
		})
		time.Sleep(10 * time.Second)
		if _, err := s.Admin().Remove(s.Context(), s.b); err == nil || !strings.Contains(err.Error(), "kept-*") {
			s.Fatalf("the removal gave %v", err)
		}
		_, err = s.Admin().ForceRemove(s.Context(), s.b)
		s.must(err)
	})
}
