package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// firstChunk is the file that holds the first chunk that a server stored, at its start.
const firstChunk = "data-0"

func (s *story) set(name, value string) {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{name: value})
	s.must(err)
}

// tellSettled is tellFilled once checkpoints have left everything to the disks.
func tellSettled(t *testing.T, script func(s *story, c *nbdclient.Client)) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		time.Sleep(30 * time.Second)
		script(s, c)
	})
}

func TestSectorThatFailsSlowlyIsRepaired(t *testing.T) {
	for _, takes := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		for _, by := range []string{"a read", "the primary's scrub", "the secondary's scrub"} {
			t.Run(by+" "+takes.String(), func(t *testing.T) {
				tellSettled(t, func(s *story, c *nbdclient.Client) {
					d := s.Disk(s.a)
					if by == "the secondary's scrub" {
						d = s.Disk(s.b)
					}
					d.BreakSector(firstChunk, 0, takes)
					if by == "a read" {
						s.expectFilled(c)
					} else {
						s.set("scrub-every", "10s")
					}
					s.await("the repair", func() bool { return d.BrokenSectors() == 0 })
					s.expectFilled(c)
				})
			})
		}
	}
}

func TestScrubFindsRotThatTheCachesHide(t *testing.T) {
	for _, file := range []string{firstChunk, "sums"} {
		for _, copies := range []string{"the primary", "the secondary", "an only copy"} {
			t.Run(file+" of "+copies, func(t *testing.T) {
				tellSettled(t, func(s *story, c *nbdclient.Client) {
					rotten, other := s.a, s.b
					switch copies {
					case "the secondary":
						rotten, other = s.b, s.a
					case "an only copy":
						s.must(s.kill(other))
						s.must(c.Write(chunkOf(7), 7*cluster.ChunkSize))
					}
					s.set("scrub-every", "10s")
					s.expectFilled(c)
					time.Sleep(30 * time.Second)
					s.Disk(rotten).RotUnderCache(file, 0)
					time.Sleep(time.Minute)
					s.set("scrub-every", "168h")
					if copies != "an only copy" {
						s.must(s.kill(other))
					}
					s.must(c.Write(chunkOf(7), 7*cluster.ChunkSize))
					time.Sleep(5 * time.Second)
					s.must(s.Stop(rotten, true))
					s.must(s.Start(rotten))
					s.expectFilled(c)
				})
			})
		}
	}
}

// rebuildWithout kills b, has a write the last chunk alone and be spoiled, and waits for b to be replaced.
func (s *story) rebuildWithout(c *nbdclient.Client, spoil func()) {
	s.Helper()
	s.must(s.kill(s.b))
	s.must(c.Write(chunkOf(7), 7*cluster.ChunkSize))
	time.Sleep(30 * time.Second)
	spoil()
	s.set("rebuild-after", "1s")
	s.await("the rebuild", func() bool { return !slices.Contains(s.unit().Copies, s.b) })
}

func TestRebuildKeepsTheSourceOfBlocksWithZeroedChecksums(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.rebuildWithout(c, func() {
			s.must(s.Stop(s.a, false))
			f, err := s.Disk(s.a).Open("sums")
			s.must(err)
			_, err = f.WriteAt(make([]byte, 512), 0)
			s.must(err)
			s.must(f.Sync())
			s.must(s.Start(s.a))
		})
		s.must(s.Start(s.b))
		time.Sleep(time.Minute)
		s.expectFilled(c)
	})
}

// The chunk's version has changed, and the only copy that knew the block's checksum is gone.
func TestRebuiltCopyRecognisesAStaleCopysBlock(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.rebuildWithout(c, func() {
			s.must(c.Write(blockOf('a'), 4096))
			s.Disk(s.a).BreakSector(firstChunk, 0, 0)
			s.Disk(s.a).BreakSector("data-1", 0, 0)
			s.must(c.Write(blockOf('b'), cluster.ChunkSize+4096))
		})
		s.must(s.kill(s.a))
		s.must(c.Write(chunkOf(7), 7*cluster.ChunkSize))
		s.must(s.Start(s.b))
		time.Sleep(time.Minute)
		s.expectFilled(c)
	})
}

func TestUnalignedWriteReplacesABadBlockThatItCovers(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		for _, server := range []string{s.a, s.b} {
			for _, file := range []string{firstChunk, "data-1"} {
				s.Disk(server).FlipBit(file, 2*4096)
			}
		}
		for chunk := range int64(filledChunks) {
			s.must(c.Write(bytes.Clone(chunkOf(chunk)[:4*4096]), chunk*cluster.ChunkSize+512))
		}
		s.expectFilled(c)
	})
}

func TestBadBlockIsTakenFromACopyThatWasDroppedAsSlow(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.Disk(s.b).SetLatency(300 * time.Millisecond)
		s.await("the slow verdict", func() bool {
			for range 20 {
				s.must(c.Write(blockOf('h'), 7*cluster.ChunkSize))
			}
			return slices.Contains(s.namedSlow(), s.b) && s.unit().Degraded
		})
		for _, file := range []string{firstChunk, "data-1"} {
			s.Disk(s.a).FlipBit(file, 0)
		}
		s.expectFilled(c)
	})
}

func TestServerStartsWithABadSectorInItsCatalog(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.loseSecondary(c)
		s.must(s.kill(s.a))
		s.Disk(s.a).BreakSector("catalog", 0, 0)
		s.must(s.Start(s.a))
		time.Sleep(15 * time.Second)
		s.expectFilled(c)
	})
}

func TestStoreThatABadSectorKeepsShutIsRefilled(t *testing.T) {
	for _, file := range []string{"manifest", "index-1"} {
		t.Run(file, func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.must(s.kill(s.a))
				s.Disk(s.a).BreakSector(file, 0, 0)
				s.must(s.Start(s.a))
				time.Sleep(30 * time.Second)
				s.whole()
				s.must(s.kill(s.b))
				s.expectFilled(c)
			})
		})
	}
}

// Each run of the servers has time for three chunks of eight. The odds that 60 runs all miss the last are below one in a billion.
func TestTheScrubReachesAUnitsEndThroughRestarts(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.set("scrub-every", "64s")
		s.Disk(s.a).BreakSector("data-7", 0, 0)
		s.Disk(s.b).BreakSector("data-7", cluster.BlockSize, 0)
		broken := func() int { return s.Disk(s.a).BrokenSectors() + s.Disk(s.b).BrokenSectors() }
		for runs := 0; broken() > 0; runs++ {
			if runs == 60 {
				s.Fatalf("%d sectors are still bad after 30 periods of the scrub", broken())
			}
			s.restart(s.a, s.b)
			time.Sleep(27 * time.Second)
		}
		s.expectFilled(c)
	})
}

// The pass begins with a chunk in each unit. At that pace, the 32 that each has soon afterwards would take it many periods.
func TestTheScrubKeepsUpWithAVolumeThatFillsSparsely(t *testing.T) {
	const units, chunks = 16, 32
	tell(t, admin.NewVolume{Size: units * chunks * cluster.ChunkSize, UnitSize: chunks * cluster.ChunkSize}, func(s *story) {
		s.set("scrub-every", "60s")
		c := s.connect("w1", "g1")
		touch := func(every int64) {
			for at := int64(0); at < c.Info().Size; at += every {
				s.must(c.Write(blockOf('1'), at))
			}
		}
		touch(chunks * cluster.ChunkSize)
		s.restart(s.named("s")...)
		time.Sleep(3 * time.Second)
		touch(cluster.ChunkSize)
		time.Sleep(30 * time.Second)
		for slot := range int64(chunks) {
			s.Disk(s.a).BreakSector(fmt.Sprint("data-", slot%8), slot/8*cluster.ChunkSize, 0)
		}
		time.Sleep(150 * time.Second) // a chunk may come first in one pass, and last in the next
		if n := s.Disk(s.a).BrokenSectors(); n > 0 {
			s.Fatalf("%d of %d sectors are still bad", n, chunks)
		}
	})
}
