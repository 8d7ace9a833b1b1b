package copies

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// lastBlock is in the first chunk, and has its checksum in another sector than the first block.
const lastBlock = sim.MiB - 4096

// leaveWithSpoiltChecksums has the secondary die while the first chunk's last block is written.
func leaveWithSpoiltChecksums(s *sim.Story, c *nbdclient.Client) {
	s.WithoutManagers(s.SpoilChecksums)
	time.Sleep(5 * time.Second)
	if u := s.Unit(); u.Degraded || u.Copies[0] != s.A {
		s.Fatalf("the unit is %+v", u)
	}
	s.Disk(s.B).HangSyncs(true)
	done := make(chan error)
	go func() { done <- c.Write(sim.BlockOf('x'), lastBlock) }()
	time.Sleep(50 * time.Millisecond) // so that the primary has stored the write before it goes on alone
	s.Must(s.Kill(s.B))
	s.Disk(s.B).HangSyncs(false)
	s.Must(<-done)
}

func TestAResyncTakesBlocksWithBadChecksumsFromTheStaleCopy(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		leaveWithSpoiltChecksums(s, c)
		s.ResyncSecondary()
		s.Must(s.Kill(s.A))
		s.ExpectAt(c, map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
	})
}

func TestAStaleCopyNeverGivesABlockThatWasWrittenAsItLeft(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		leaveWithSpoiltChecksums(s, c)
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.Rot(s.A, sim.BlockOf('x'))
		s.ResyncSecondary()
		s.ExpectError("a read of the block that only the primary had", c.Read(sim.BlockOf(0), lastBlock), nbd.EIO)
		s.ExpectAt(c, map[int64]byte{0: 'a'})
	})
}

// A bad checksum looks like a write that the disk lost, so the primary must still know which of the chunk's blocks were written.
func TestAResyncKeepsBlocksWithBadChecksumsThoughThePrimaryHasRestarted(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		leaveWithSpoiltChecksums(s, c)
		s.Restart(s.A)
		s.ResyncSecondary()
		s.ExpectAt(c, map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
	})
}

func TestAReadOfABadBlockWaitsForItsStaleCopy(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"briefly": 2 * time.Second, "for most of the deadline": 11 * time.Second} {
		t.Run(name, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				s.Must(s.Kill(s.B))
				s.Must(c.Write(sim.ChunkOf(7), 7*sim.MiB))
				time.Sleep(5 * time.Second)
				s.Rot(s.A, sim.BlockOf('a'))
				started := make(chan error)
				time.AfterFunc(away, func() { started <- s.Start(s.B) })
				s.Expect(c, 'a')
				s.Must(<-started)
			})
		})
	}
}

func TestAReadOfABadBlockEndsThoughItsStaleCopyStaysAway(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Set("rebuild-after", "1h")
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.ChunkOf(7), 7*sim.MiB))
		s.Rot(s.A, sim.BlockOf('a'))
		failed := make(chan error)
		go func() { failed <- c.Read(sim.BlockOf(0), 0) }()
		for range 25 {
			time.Sleep(time.Second)
			s.Within(100*time.Millisecond, "a write and a read of another block", func() {
				s.Must(c.Write(sim.BlockOf('y'), sim.MiB))
				s.ExpectAt(c, map[int64]byte{sim.MiB: 'y'})
			})
		}
		s.Within(2*time.Minute-25*time.Second, "the rest of the bad block's read", func() { s.ExpectError("the read", <-failed, nbd.EIO) })
		s.Must(s.Start(s.B))
	})
}
