package disks

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestReadsThatWaitForAnotherCopyHoldUpNoSoundRead(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"a gateway", "attach"} {
		t.Run("through "+way, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				s.Set("rebuild-after", "1h")
				s.Must(s.Kill(s.B))
				s.Must(c.Write(sim.BlockOf('x'), 7*sim.MiB))
				s.Rot(s.A, sim.BlockOf('a'))
				if way == "attach" {
					c.Close()
					var detach func()
					c, detach = s.ConnectByAttach("w1")
					defer detach()
				}
				const reads = 12
				done := make(chan error, reads)
				for range reads {
					s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, sim.MiB), Done: func(err error) { done <- err }}))
				}
				time.Sleep(3 * time.Second)
				s.Within(100*time.Millisecond, "a read of a sound block", func() { s.ExpectAt(c, map[int64]byte{sim.MiB: 'b'}) })
				s.Must(s.Start(s.B))
				for range reads {
					s.Must(<-done)
				}
			})
		})
	}
}

func TestAResyncEndsThoughKeepingAChunkOutlastsItsSession(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		s.Must(s.Kill(s.B))
		for at := int64(0); at < sim.MiB; at += 2 * 4096 {
			s.Must(c.Write(sim.BlockOf('x'), at))
		}
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.Rot(s.A, sim.BlockOf('x'))
		s.Must(s.Start(s.B))
		s.Disk(s.B).SetLatency(100 * time.Millisecond)
		s.AwaitWithin(time.Minute, "the resync", func() bool { return !s.Unit().Degraded })
		if files := s.KeptFiles(s.B); len(files) != sim.MiB/4096/2 {
			s.Fatalf("the stale copy keeps %d files", len(files))
		}
	})
}

func TestAServerWithKeptFilesIsRemovedOnlyByForce(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.BlockOf('x'), 0))
		time.Sleep(time.Minute / 3)
		s.Rot(s.A, sim.BlockOf('x'))
		s.ResyncSecondary()
		s.Await("the note", func() bool { return s.Noted("kept-*") })
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		s.AwaitWithin(time.Minute, "the move", func() bool {
			risks, err := s.Admin().Sources(s.Context(), s.B)
			if err != nil || len(risks) == 0 {
				return false
			}
			_, err = s.Admin().GiveUp(s.Context(), s.B, risks)
			return err == nil
		})
		time.Sleep(10 * time.Second)
		if _, err := s.Admin().Remove(s.Context(), s.B); err == nil || !strings.Contains(err.Error(), "kept-*") {
			s.Fatalf("the removal gave %v", err)
		}
		_, err = s.Admin().ForceRemove(s.Context(), s.B)
		s.Must(err)
	})
}
