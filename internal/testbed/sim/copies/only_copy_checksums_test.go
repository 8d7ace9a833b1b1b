package copies

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestASourceSuppliesBlocksWhoseChecksumsRotOnAnOnlyCopy(t *testing.T) {
	tellOfASource(t, func(s *sim.Story, c *nbdclient.Client) {
		for range 8 { // so that the latest writes no longer reach back to when b left
			s.Must(c.Write(sim.BlockOf('z'), writtenBlock))
		}
		s.Must(s.Kill(s.A))
		s.Must(c.Write(sim.BlockOf('y'), lastBlock))
		s.Must(s.Start(s.A))
		s.AwaitWithin(time.Minute, "the resync", func() bool { return !s.Unit().Degraded })
		spoilSecondHalf(s)
		s.FailOver(s.Unit().Copies[1])
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute / 2)
		got := s.ByteAt(c, unwrittenBlock)
		if got != 'a' && got != sim.Failing {
			s.Fatalf("an unwritten block reads as %q", got)
		}
		known.Bug(s, known.Always, got == sim.Failing, fmt.Sprint("the block at ", unwrittenBlock, " gives EIO, though the source has it"))
	})
}
