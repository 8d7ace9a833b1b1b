package copies

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// failDataReads leaves a server's checksums readable. Each read takes a while to fail.
func failDataReads(s *sim.Story, server string, takes time.Duration) {
	s.Disk(server).InterceptReads(func(name string, _, _ int64) error {
		if !strings.HasPrefix(name, "data-") {
			return nil
		}
		time.Sleep(takes)
		return syscall.EIO
	})
}

// rebuildUnreadable kills b, has a write the first block alone and then read nothing, and waits for b to be replaced.
func rebuildUnreadable(s *sim.Story, c *nbdclient.Client, readTakes time.Duration) {
	s.Helper()
	s.FailDeputies()
	s.Must(s.Kill(s.B))
	s.Write(c, '!')
	time.Sleep(5 * time.Second)
	failDataReads(s, s.A, readTakes)
	_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "1s"})
	s.Must(err)
	s.Await("the rebuild", func() bool { return !slices.Contains(s.Unit().Copies, s.B) })
}

// The managers wait 10 s for a copy that makes no progress. One that sends only missing blocks does make some.
func TestRebuildFromAnUnreadableCopyEnds(t *testing.T) {
	t.Parallel()
	for _, readTakes := range []time.Duration{0, 10 * time.Millisecond} {
		t.Run(readTakes.String(), func(t *testing.T) {
			sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
				rebuildUnreadable(s, c, readTakes)
				if n := s.Decided("start-move"); n != 1 || s.Decided("pause-move") > 0 {
					s.Errorf("it took %d moves and %d pauses", n, s.Decided("pause-move"))
				}
			})
		})
	}
}

// Only the copy that cannot read has the checksums, which tell the one block that changed from its neighbours.
func TestStaleSourceSuppliesEveryBlockThatWasNotWritten(t *testing.T) {
	t.Parallel()
	for role, become := range map[string]func(s *sim.Story){
		"primary":   func(*sim.Story) {},
		"secondary": func(s *sim.Story) { s.B = s.Unit().Copies[1]; swapRoles(s) },
		"source":    func(s *sim.Story) { s.DrainAway(s.A) },
	} {
		t.Run("the unreadable copy is a "+role, func(t *testing.T) {
			sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
				stale := s.B
				rebuildUnreadable(s, c, 0)
				become(s)
				s.Must(s.Start(stale))
				s.AwaitMissing(cluster.BlockSize)
				s.Must(s.Kill(stale))
				s.ExpectError("a read of the block that was written", c.Read(make([]byte, cluster.BlockSize), 0), nbd.EIO)
				s.Write(c, 'a')
				s.ExpectFilled(c)
			})
		})
	}
}

// With the checksums gone too, the chunks' versions still tell, even of a chunk that is written after the rebuild.
func TestStaleSourceSuppliesEveryChunkThatWasNotWritten(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		rebuildUnreadable(s, c, 0)
		s.Must(s.Kill(s.A))
		s.Must(c.Write(bytes.Repeat([]byte("b"), cluster.BlockSize), cluster.ChunkSize))
		s.Restart(s.Unit().Copies[0])
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		s.ExpectUnavailable(c)
		if n := s.Unreadable(c); n != 1 {
			s.Fatalf("%d chunks are unreadable", n)
		}
	})
}
