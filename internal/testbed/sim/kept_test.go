package sim

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/storage/disk"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) keptFiles(server string) []string {
	names, err := s.Disk(server).List()
	s.must(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "kept-") })
}

// writeOnlyOn leaves a write to the first chunk's last block on one of the copies, and cuts the power of both servers and the gateway.
func (s *story) writeOnlyOn(c *nbdclient.Client, other string) {
	s.Disk(other).HangSyncs(true)
	s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: lastBlock, Data: blockOf('x'), Done: func(error) {}}))
	time.Sleep(20 * time.Millisecond)
	for _, name := range []string{"g1", s.a, s.b} {
		s.must(s.Stop(name, true))
	}
	s.Disk(other).HangSyncs(false)
}

func TestAPowerCutWithAWriteInFlightCostsNoBlockWithABadChecksum(t *testing.T) {
	for _, ahead := range []string{"primary", "secondary"} {
		t.Run("the "+ahead+" has the write", func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				has, lacks := s.a, s.b
				if ahead == "secondary" {
					has, lacks = s.b, s.a
				}
				s.writeOnlyOn(c, lacks)
				s.spoilChecksumsOn(has)
				for _, name := range []string{"g1", s.a, s.b} {
					s.must(s.Start(name))
				}
				time.Sleep(30 * time.Second)
				if s.decided("rejoin") == 0 || s.unit().Degraded {
					s.Fatalf("after no resync, or half of one, the unit is %+v", s.unit())
				}
				s.must(s.kill(has))
				s.expectAt(s.connect("w1", "g1"), map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
			})
		})
	}
}

// The former primary has stored writes that its successor never had. They must not come back, and its other blocks must.
func TestAFormerPrimaryGivesOnlyTheBlocksThatItDidNotWriteAlone(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.withoutManagers(func() {
			s.must(s.Stop(s.b, false))
			s.spoilChecksumsOn(s.b)
			s.must(s.Start(s.b))
		})
		time.Sleep(5 * time.Second)
		s.must(c.Write(blockOf('w'), 7*mib))
		for _, other := range s.besides("", s.a) {
			s.Net.Cut(s.a, other)
		}
		s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: 4096, Data: blockOf('x'), Done: func(error) {}}))
		time.Sleep(20 * time.Millisecond)
		s.must(s.kill("g1")) // so that the write is not sent again
		s.must(s.kill(s.a))
		s.await("the takeover", func() bool { return s.unit().Degraded })
		s.Net.HealAll() // only now, since the write is still on its way
		s.must(s.Start("g1"))
		s.must(s.Start(s.a))
		s.await("the resync", func() bool { return !s.unit().Degraded })
		c = s.connect("w1", "g1")
		s.expectAt(c, map[int64]byte{0: 'a', 2 * 4096: 'a', 127 * 4096: 'a'})
		s.expectError("a read of the block that the former primary overwrote", c.Read(blockOf(0), 4096), nbd.EIO)
	})
}

func TestAResyncKeepsTheBlocksThatItCannotReplace(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		s.must(c.Write(blockOf('x'), 2*mib+4096))
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.rot(s.a, blockOf('x'))
		s.resyncSecondary()
		s.expectError("a read of a block that may be old", c.Read(blockOf(0), 2*mib+4096), nbd.EIO)
		s.restart(s.b)
		time.Sleep(time.Minute)
		files := s.keptFiles(s.b)
		if len(files) != 1 || !strings.Contains(files[0], "-at-2101248.") || !s.noted("kept-*") {
			s.Fatalf("the stale copy keeps %v, and status notes %q", files, s.status().Notes)
		}
		data, err := disk.ReadFile(s.Disk(s.b), files[0])
		if s.must(err); !bytes.Equal(data, chunkOf(2)[:4096]) {
			s.Fatalf("the file has %d bytes that are not the old block", len(data))
		}
		s.must(c.Write(data, 2*mib+4096))
		s.await("the file's deletion", func() bool { return len(s.keptFiles(s.b)) == 0 && !s.noted("kept-*") })
	})
}

func TestAResyncThatCannotKeepABlockLeavesItAlone(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		s.must(c.Write(blockOf('x'), 0))
		time.Sleep(time.Minute / 3)
		s.rot(s.a, blockOf('x'))
		s.Net.Throttle(s.b, 512<<10)
		s.must(c.Write(chunkOf(7)[4096:], 4096)) // so that the chunk takes a while
		s.must(s.Start(s.b))
		time.Sleep(time.Second)
		s.Disk(s.b).FailOpens(syscall.EMFILE)
		time.Sleep(20 * time.Second)
		if !s.unit().Degraded {
			s.Fatal("the resync has ended")
		}
		s.Disk(s.b).FailOpens(nil)
		s.await("the resync", func() bool { return !s.unit().Degraded && len(s.keptFiles(s.b)) == 1 })
	})
}

func TestAPrimaryThatReadsNothingDestroysNothing(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		s.must(c.Write(chunkOf(7), mib))
		time.Sleep(time.Minute / 3)
		s.Disk(s.a).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "data") {
				return syscall.EIO
			}
			return nil
		})
		s.resyncSecondary()
		files := s.keptFiles(s.b)
		if len(files) != 1 {
			s.Fatalf("the stale copy keeps %v", files)
		}
		data, err := disk.ReadFile(s.Disk(s.b), files[0])
		if s.must(err); !bytes.Equal(data, chunkOf(1)) {
			s.Fatalf("the file has %d bytes that are not the old chunk", len(data))
		}
		s.Disk(s.a).InterceptReads(nil)
		s.awaitWithin(time.Minute, "the fetch", func() bool { return s.status().MissingBytes == 0 && len(s.keptFiles(s.b)) == 0 })
	})
}

func TestEachPassingErrorInAResyncIsWaitedOut(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		s.fill(c, filledChunks, 'x')
		time.Sleep(time.Minute / 3)
		s.Net.Throttle(s.b, filledChunks*mib/60)
		var failing atomic.Bool
		var failures atomic.Int64
		s.Disk(s.a).InterceptReads(func(name string, _, _ int64) error {
			if failing.Load() && strings.HasPrefix(name, "data") {
				failures.Add(1)
				return syscall.EIO
			}
			return nil
		})
		s.must(s.Start(s.b))
		for range 2 {
			before := failures.Load()
			failing.Store(true)
			s.await("a failed read", func() bool { return failures.Load() > before })
			time.Sleep(7 * time.Second)
			if kept := s.keptFiles(s.b); len(kept) > 0 { // now, since they go once the blocks can be read
				s.Fatalf("the resync has given up on %v", kept)
			}
			failing.Store(false)
			time.Sleep(4 * time.Second)
		}
		s.await("the resync", func() bool {
			if kept := s.keptFiles(s.b); len(kept) > 0 {
				s.Fatalf("the resync has given up on %v", kept)
			}
			return !s.unit().Degraded
		})
	})
}

func TestAReadThatWaitsForAnotherCopyHoldsUpNoWrite(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.b))
		s.must(c.Write(blockOf('x'), 0))
		time.Sleep(time.Minute / 3)
		s.rot(s.a, blockOf('x'))
		read := make(chan error)
		go func() { read <- c.Read(make([]byte, 128<<10), 0) }()
		time.Sleep(time.Second)
		s.within(100*time.Millisecond, "writes in the read's range", func() {
			s.must(c.Write(blockOf('y'), 4096))
			s.must(c.Write(blockOf('z'), 0))
		})
		s.must(<-read)
	})
}

func TestAReadOfAMissingBlockWaitsForItsSource(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.set("rebuild-after", "3s")
		s.rot(s.a, blockOf('a'))
		s.must(s.kill(s.b))
		s.awaitWithin(time.Minute, "the rebuild", func() bool { return !s.unit().Degraded && s.status().MissingBytes > 0 })
		started := make(chan error)
		time.AfterFunc(5*time.Second, func() { started <- s.Start(s.b) })
		s.expect(c, 'a')
		s.must(<-started)
	})
}

func TestASourceGivesBlocksWithBadChecksumsAfterARebuild(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.leaveWithSpoiltChecksums(c)
		s.set("rebuild-after", "3s")
		s.awaitWithin(time.Minute, "the rebuild", func() bool { return !s.unit().Degraded && s.status().MissingBytes > 0 })
		s.must(s.Start(s.b))
		s.awaitWithin(time.Minute, "the fetch", func() bool { return s.status().MissingBytes == 0 })
		s.expectAt(c, map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
	})
}
