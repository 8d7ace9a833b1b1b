package sim

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

// lastBlock is in the first chunk, and has its checksum in another sector than the first block.
const lastBlock = mib - 4096

// spoilChecksums overwrites those of the first 128 blocks on the primary, which stays the primary.
func (s *story) spoilChecksums() {
	s.Helper()
	s.must(s.Stop(s.a, false))
	s.spoilChecksumsOn(s.a)
	s.must(s.Start(s.a))
}

// spoilChecksumsOn is for a server that has stopped.
func (s *story) spoilChecksumsOn(server string) {
	s.Helper()
	f, err := s.Disk(server).Open("sums")
	s.must(err)
	_, err = f.WriteAt(bytes.Repeat([]byte{0x5a}, 512), 0)
	s.must(err)
	s.must(f.Sync())
}

// leaveWithSpoiltChecksums has the secondary die while the first chunk's last block is written.
func (s *story) leaveWithSpoiltChecksums(c *nbdclient.Client) {
	s.withoutManagers(s.spoilChecksums)
	time.Sleep(5 * time.Second)
	if u := s.unit(); u.Degraded || u.Copies[0] != s.a {
		s.Fatalf("the unit is %+v", u)
	}
	s.Disk(s.b).HangSyncs(true)
	done := make(chan error)
	go func() { done <- c.Write(blockOf('x'), lastBlock) }()
	time.Sleep(50 * time.Millisecond) // so that the primary has stored the write before it goes on alone
	s.must(s.kill(s.b))
	s.Disk(s.b).HangSyncs(false)
	s.must(<-done)
}

func (s *story) resyncSecondary() {
	s.must(s.Start(s.b))
	s.await("the resync", func() bool { return !s.unit().Degraded })
}

func TestAResyncTakesBlocksWithBadChecksumsFromTheStaleCopy(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.leaveWithSpoiltChecksums(c)
		s.resyncSecondary()
		s.must(s.kill(s.a))
		s.expectAt(c, map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
	})
}

func TestAStaleCopyNeverGivesABlockThatWasWrittenAsItLeft(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.leaveWithSpoiltChecksums(c)
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.rot(s.a, blockOf('x'))
		s.resyncSecondary()
		s.expectError("a read of the block that only the primary had", c.Read(blockOf(0), lastBlock), nbd.EIO)
		s.expectAt(c, map[int64]byte{0: 'a'})
	})
}

// A bad checksum looks like a write that the disk lost, so the primary must still know which of the chunk's blocks were written.
func TestAResyncKeepsBlocksWithBadChecksumsThoughThePrimaryHasRestarted(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.leaveWithSpoiltChecksums(c)
		s.restart(s.a)
		s.resyncSecondary()
		s.expectAt(c, map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
	})
}

func TestAReadOfABadBlockWaitsForItsStaleCopy(t *testing.T) {
	for name, away := range map[string]time.Duration{"briefly": 2 * time.Second, "for most of the deadline": 11 * time.Second} {
		t.Run(name, func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.must(s.kill(s.b))
				s.must(c.Write(chunkOf(7), 7*mib))
				time.Sleep(5 * time.Second)
				s.rot(s.a, blockOf('a'))
				started := make(chan error)
				time.AfterFunc(away, func() { started <- s.Start(s.b) })
				s.expect(c, 'a')
				s.must(<-started)
			})
		})
	}
}

func TestAReadOfABadBlockEndsThoughItsStaleCopyStaysAway(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.set("rebuild-after", "1h")
		s.must(s.kill(s.b))
		s.must(c.Write(chunkOf(7), 7*mib))
		s.rot(s.a, blockOf('a'))
		failed := make(chan error)
		go func() { failed <- c.Read(blockOf(0), 0) }()
		for range 25 {
			time.Sleep(time.Second)
			s.within(100*time.Millisecond, "a write and a read of another block", func() {
				s.must(c.Write(blockOf('y'), mib))
				s.expectAt(c, map[int64]byte{mib: 'y'})
			})
		}
		s.within(2*time.Minute-25*time.Second, "the rest of the bad block's read", func() { s.expectError("the read", <-failed, nbd.EIO) })
		s.must(s.Start(s.b))
	})
}
