package copies

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In the second half of the chunk, b lacks a write to writtenBlock, and none to unwrittenBlock.
const unwrittenBlock, writtenBlock = 200 * 4096, 201 * 4096

// tellOfASource has b away as a source for the first half of the only chunk. Only a has a change log.
func tellOfASource(t *testing.T, script func(s *sim.Story, c *nbdclient.Client)) {
	fourServers := sim.Shapes[3] // which leaves only b to rebuild on, once a is drained
	sim.TellOn(t, fourServers, admin.NewVolume{Size: cluster.ChunkSize, UnitSize: cluster.ChunkSize}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(c.Write(sim.ChunkOf(0), 0))
		time.Sleep(time.Minute) // for a checkpoint
		leaveWithSpoiltChecksums(s, c)
		rebuildWithoutB(s)
		script(s, c)
	})
}

// spoilSecondHalf loses the chunk's second sector of checksums on both current copies.
func spoilSecondHalf(s *sim.Story) {
	spoilCurrentCopies(s, overwriteSums(bytes.Repeat([]byte{0x5a}, 512)))
}

func spoilCurrentCopies(s *sim.Story, spoil func(*sim.Story, string)) {
	copies := s.Unit().Copies
	time.Sleep(time.Minute) // for a checkpoint
	s.WithoutManagers(func() {
		for _, server := range copies {
			s.Must(s.Stop(server, false))
			spoil(s, server)
		}
		for _, server := range copies {
			s.Must(s.Start(server))
		}
	})
	time.Sleep(5 * time.Second)
	if u := s.Unit(); u.Degraded || !slices.Equal(u.Copies, copies) {
		s.Fatalf("the unit is %+v", u)
	}
}

func TestADrainedPrimaryPassesOnWhatProvesASourcesBlocks(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(s *sim.Story){
		"the source returns": func(s *sim.Story) { s.Must(s.Start(s.B)) },
		"the unit is rebuilt on the source": func(s *sim.Story) {
			s.Must(s.Kill(s.Unit().Copies[1]))
			s.Set("rebuild-after", "3s")
			s.Set("cooldown", "1s")
			s.Must(s.Start(s.B))
			s.AwaitWithin(2*time.Minute, "the rebuild on b", func() bool { return !s.Unit().Degraded && slices.Contains(s.Unit().Copies, s.B) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfASource(t, func(s *sim.Story, c *nbdclient.Client) {
				s.Must(c.Write(sim.BlockOf('z'), writtenBlock))
				spoilSecondHalf(s)
				_, err := s.Admin().Drain(s.Context(), s.A, true)
				s.Must(err)
				s.AwaitWithin(time.Minute, "the move", func() bool { return !slices.Contains(s.Unit().Copies, s.A) })
				event(s)
				s.Must(readFromSource(s, c))
			})
		})
	}
}

// readFromSource returns the error of the block that b could supply. The one that b has an old version of must not be read as that.
func readFromSource(s *sim.Story, c *nbdclient.Client) error {
	time.Sleep(time.Minute) // for the fetch
	s.ExpectAt(c, map[int64]byte{0: 'a'})
	got := make([]byte, 4096)
	if c.Read(got, writtenBlock) == nil && !bytes.Equal(got, sim.BlockOf('z')) {
		s.Fatalf("a block that was written without b reads as %q", got[0])
	}
	err := c.Read(got, unwrittenBlock)
	if err == nil && !bytes.Equal(got, sim.BlockOf('a')) {
		s.Fatalf("an unwritten block reads as %q", got[0])
	}
	return err
}

func TestASourceSuppliesBlocksThatRotAfterThePrimaryWasResynced(t *testing.T) {
	tellOfASource(t, func(s *sim.Story, c *nbdclient.Client) {
		for range 8 { // so that the latest writes no longer reach back to when b left
			s.Must(c.Write(sim.BlockOf('z'), writtenBlock))
		}
		s.Must(s.Kill(s.A))
		s.Must(c.Write(sim.BlockOf('y'), lastBlock))
		s.Must(s.Start(s.A))
		s.AwaitWithin(time.Minute, "the resync", func() bool { return !s.Unit().Degraded })
		spoilSecondHalf(s)
		s.Must(s.Start(s.B))
		s.Must(readFromSource(s, c))
	})
}
