package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

// In the second half of the chunk, b lacks a write to writtenBlock, and none to unwrittenBlock.
const unwrittenBlock, writtenBlock = 200 * 4096, 201 * 4096

// tellOfASource has b away as a source for the first half of the only chunk. Only a has a change log.
func tellOfASource(t *testing.T, script func(s *story, c *nbdclient.Client)) {
	fourServers := shapes[3] // which leaves only b to rebuild on, once a is drained
	tellOn(t, fourServers, admin.NewVolume{Size: cluster.ChunkSize, UnitSize: cluster.ChunkSize}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(c.Write(chunkOf(0), 0))
		time.Sleep(time.Minute) // for a checkpoint
		s.leaveWithSpoiltChecksums(c)
		s.rebuildWithoutB()
		script(s, c)
	})
}

// spoilSecondHalf loses the chunk's second sector of checksums on both current copies.
func (s *story) spoilSecondHalf() {
	copies := s.unit().Copies
	time.Sleep(time.Minute) // for a checkpoint
	s.withoutManagers(func() {
		for _, server := range copies {
			s.must(s.Stop(server, false))
			f, err := s.Disk(server).Open("sums")
			s.must(err)
			_, err = f.WriteAt(bytes.Repeat([]byte{0x5a}, 512), 512)
			s.must(err)
			s.must(f.Sync())
		}
		for _, server := range copies {
			s.must(s.Start(server))
		}
	})
	time.Sleep(5 * time.Second)
	if u := s.unit(); u.Degraded || !slices.Equal(u.Copies, copies) {
		s.Fatalf("the unit is %+v", u)
	}
}

func TestADrainedPrimaryPassesOnWhatProvesASourcesBlocks(t *testing.T) {
	for name, event := range map[string]func(s *story){
		"the source returns": func(s *story) { s.must(s.Start(s.b)) },
		"the unit is rebuilt on the source": func(s *story) {
			s.must(s.kill(s.unit().Copies[1]))
			s.set("rebuild-after", "3s")
			s.set("cooldown", "1s")
			s.must(s.Start(s.b))
			s.awaitWithin(2*time.Minute, "the rebuild on b", func() bool { return !s.unit().Degraded && slices.Contains(s.unit().Copies, s.b) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfASource(t, func(s *story, c *nbdclient.Client) {
				s.must(c.Write(blockOf('z'), writtenBlock))
				s.spoilSecondHalf()
				_, err := s.Admin().Drain(s.Context(), s.a, true)
				s.must(err)
				s.awaitWithin(time.Minute, "the move", func() bool { return !slices.Contains(s.unit().Copies, s.a) })
				event(s)
				s.must(s.readFromSource(c))
			})
		})
	}
}

// readFromSource returns the error of the block that b could supply. The one that b has an old version of must not be read as that.
func (s *story) readFromSource(c *nbdclient.Client) error {
	time.Sleep(time.Minute) // for the fetch
	s.expectAt(c, map[int64]byte{0: 'a'})
	got := make([]byte, 4096)
	if c.Read(got, writtenBlock) == nil && !bytes.Equal(got, blockOf('z')) {
		s.Fatalf("a block that was written without b reads as %q", got[0])
	}
	err := c.Read(got, unwrittenBlock)
	if err == nil && !bytes.Equal(got, blockOf('a')) {
		s.Fatalf("an unwritten block reads as %q", got[0])
	}
	return err
}

func TestASourceSuppliesBlocksThatRotAfterThePrimaryWasResynced(t *testing.T) {
	tellOfASource(t, func(s *story, c *nbdclient.Client) {
		for range 8 { // so that the latest writes no longer reach back to when b left
			s.must(c.Write(blockOf('z'), writtenBlock))
		}
		s.must(s.kill(s.a))
		s.must(c.Write(blockOf('y'), lastBlock))
		s.must(s.Start(s.a))
		s.awaitWithin(time.Minute, "the resync", func() bool { return !s.unit().Degraded })
		s.spoilSecondHalf()
		s.must(s.Start(s.b))
		err := s.readFromSource(c)
		known.Bug(s, known.Always, err != nil, fmt.Sprint("a block that the source has gives ", err))
	})
}
