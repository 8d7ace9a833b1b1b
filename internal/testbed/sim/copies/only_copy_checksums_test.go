package copies

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// readAfterSpoilingAnOnlyCopy returns what becomes of a block that a source has, and that no change log proves.
func readAfterSpoilingAnOnlyCopy(s *sim.Story, c *nbdclient.Client, spoil func(*sim.Story, string)) byte {
	for range 8 { // so that the latest writes no longer reach back to when b left
		s.Must(c.Write(sim.BlockOf('z'), writtenBlock))
	}
	s.Must(s.Kill(s.A))
	s.Must(c.Write(sim.BlockOf('y'), lastBlock))
	s.Must(s.Start(s.A))
	s.AwaitWithin(time.Minute, "the resync", func() bool { return !s.Unit().Degraded })
	spoilCurrentCopies(s, spoil)
	s.FailOver(s.Unit().Copies[1])
	s.Must(s.Start(s.B))
	time.Sleep(time.Minute / 2)
	if got := s.ByteAt(c, lastBlock); got != 'y' && got != sim.Failing {
		s.Fatalf("a block that the source lacks reads as %q", got)
	}
	return s.ByteAt(c, unwrittenBlock)
}

// overwriteSums replaces the second sector of a stopped server's checksums.
func overwriteSums(with []byte) func(*sim.Story, string) {
	return func(s *sim.Story, server string) {
		f, err := s.Disk(server).Open("sums")
		s.Must(err)
		_, err = f.WriteAt(with, 512)
		s.Must(err)
		s.Must(f.Sync())
	}
}

func TestASourceSuppliesBlocksWhoseChecksumsRotOnAnOnlyCopy(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*sim.Story, string){
		"filled":     overwriteSums(bytes.Repeat([]byte{0x5a}, 512)),
		"zeroed":     overwriteSums(make([]byte, 512)),
		"unreadable": func(s *sim.Story, server string) { s.Disk(server).BreakSector("sums", 512, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfASource(t, func(s *sim.Story, c *nbdclient.Client) {
				if got := readAfterSpoilingAnOnlyCopy(s, c, spoil); got != 'a' {
					s.Errorf("an unwritten block reads as %q", got)
				}
			})
		})
	}
}

// These may as well be the checksums of a write whose data the disk has dropped.
func TestASourceSuppliesBlocksWhoseChecksumsTurnIntoOthersOnAnOnlyCopy(t *testing.T) {
	tellOfASource(t, func(s *sim.Story, c *nbdclient.Client) {
		noise := make([]byte, 512)
		_, err := rand.NewChaCha8([32]byte{}).Read(noise)
		s.Must(err)
		got := readAfterSpoilingAnOnlyCopy(s, c, overwriteSums(noise))
		if got != 'a' && got != sim.Failing {
			s.Fatalf("an unwritten block reads as %q", got)
		}
		known.Bug(s, known.Always, got == sim.Failing, "a block gives EIO, though the source has it")
	})
}

// A whole sector's blocks then fail their checks and equal the source's, just as if that sector had turned into other numbers.
func TestASourceDoesNotUndoWritesThatAnOnlyCopyHasDropped(t *testing.T) {
	tellOfASource(t, func(s *sim.Story, c *nbdclient.Client) {
		for at := int64(sim.MiB / 2); at < sim.MiB; at += 4096 {
			s.Must(c.Write(sim.BlockOf('w'), at))
		}
		drop := func(s *sim.Story, server string) {
			for _, written := range []byte("wzy") {
				s.ReplaceBlocks(server, written, 'a')
			}
		}
		if got := readAfterSpoilingAnOnlyCopy(s, c, drop); got != sim.Failing {
			s.Errorf("a block whose write was dropped reads as %q", got)
		}
	})
}
