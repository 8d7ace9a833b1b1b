package sim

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
)

// failDataReads leaves a server's checksums readable. Each read takes a while to fail.
func (s *story) failDataReads(server string, takes time.Duration) {
	s.Disk(server).InterceptReads(func(name string, _, _ int64) error {
		if !strings.HasPrefix(name, "data-") {
			return nil
		}
		time.Sleep(takes)
		return syscall.EIO
	})
}

// rebuildUnreadable kills b, has a write the first block alone and then read nothing, and waits for b to be replaced.
func (s *story) rebuildUnreadable(c *nbdclient.Client, readTakes time.Duration) {
	s.Helper()
	s.must(s.kill(s.b))
	s.write(c, '!')
	time.Sleep(5 * time.Second)
	s.failDataReads(s.a, readTakes)
	_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "1s"})
	s.must(err)
	s.await("the rebuild", func() bool { return !slices.Contains(s.unit().Copies, s.b) })
}

// The managers wait 10 s for a copy that makes no progress. One that sends only missing blocks does make some.
func TestRebuildFromAnUnreadableCopyEnds(t *testing.T) {
	for _, readTakes := range []time.Duration{0, 10 * time.Millisecond} {
		t.Run(readTakes.String(), func(t *testing.T) {
			tellFilled(t, func(s *story, c *nbdclient.Client) {
				s.rebuildUnreadable(c, readTakes)
				if n := s.decided("start-move"); n != 1 || s.decided("pause-move") > 0 {
					s.Errorf("it took %d moves and %d pauses", n, s.decided("pause-move"))
				}
			})
		})
	}
}

// Only the copy that cannot read has the checksums, which tell the one block that changed from its neighbours.
func TestStaleSourceSuppliesEveryBlockThatWasNotWritten(t *testing.T) {
	for role, become := range map[string]func(s *story){
		"primary":   func(*story) {},
		"secondary": func(s *story) { s.b = s.unit().Copies[1]; s.swapRoles() },
		"source":    func(s *story) { s.drainAway(s.a) },
	} {
		t.Run("the unreadable copy is a "+role, func(t *testing.T) {
			tellFilled(t, func(s *story, c *nbdclient.Client) {
				stale := s.b
				s.rebuildUnreadable(c, 0)
				become(s)
				s.must(s.Start(stale))
				s.awaitMissing(cluster.BlockSize)
				s.must(s.kill(stale))
				s.expectError("a read of the block that was written", c.Read(make([]byte, cluster.BlockSize), 0), nbd.EIO)
				s.write(c, 'a')
				s.expectFilled(c)
			})
		})
	}
}

// With the checksums gone too, the chunks' versions still tell, even of a chunk that is written after the rebuild.
func TestStaleSourceSuppliesEveryChunkThatWasNotWritten(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.rebuildUnreadable(c, 0)
		s.must(s.kill(s.a))
		s.must(c.Write(bytes.Repeat([]byte("b"), cluster.BlockSize), cluster.ChunkSize))
		s.restart(s.unit().Copies[0])
		s.must(s.Start(s.b))
		time.Sleep(time.Minute)
		s.expectUnavailable(c)
		if n := s.unreadable(c); n != 1 {
			s.Fatalf("%d chunks are unreadable", n)
		}
	})
}
