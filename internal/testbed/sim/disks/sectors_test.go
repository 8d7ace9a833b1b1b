package disks

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// firstChunk is the file that holds the first chunk that a server stored, at its start.
const firstChunk = "data-0"

func TestSectorThatFailsSlowlyIsRepaired(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		for _, by := range []string{"a read", "the primary's scrub", "the secondary's scrub"} {
			t.Run(by+" "+takes.String(), func(t *testing.T) {
				sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
					d := s.Disk(s.A)
					if by == "the secondary's scrub" {
						d = s.Disk(s.B)
					}
					d.BreakSector(firstChunk, 0, takes)
					if by == "a read" {
						s.ExpectFilled(c)
					} else {
						s.Set("scrub-every", "10s")
					}
					s.Await("the repair", func() bool { return d.BrokenSectors() == 0 })
					s.ExpectFilled(c)
				})
			})
		}
	}
}

func TestScrubFindsRotThatTheCachesHide(t *testing.T) {
	t.Parallel()
	for _, file := range []string{firstChunk, "sums"} {
		for _, copies := range []string{"the primary", "the secondary", "an only copy"} {
			t.Run(file+" of "+copies, func(t *testing.T) {
				sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
					rotten, other := s.A, s.B
					switch copies {
					case "the secondary":
						rotten, other = s.B, s.A
					case "an only copy":
						s.Must(s.Kill(other))
						s.Must(c.Write(sim.ChunkOf(7), 7*cluster.ChunkSize))
					}
					s.Set("scrub-every", "10s")
					s.ExpectFilled(c)
					time.Sleep(30 * time.Second)
					s.Disk(rotten).RotUnderCache(file, 0)
					time.Sleep(time.Minute)
					s.Set("scrub-every", "168h")
					if copies != "an only copy" {
						s.Must(s.Kill(other))
					}
					s.Must(c.Write(sim.ChunkOf(7), 7*cluster.ChunkSize))
					time.Sleep(5 * time.Second)
					s.Must(s.Stop(rotten, true))
					s.Must(s.Start(rotten))
					s.ExpectFilled(c)
				})
			})
		}
	}
}

// rebuildWithout kills b, has a write the last chunk alone and be spoiled, and waits for b to be replaced.
func rebuildWithout(s *sim.Story, c *nbdclient.Client, spoil func()) {
	s.Helper()
	s.Must(s.Kill(s.B))
	s.Must(c.Write(sim.ChunkOf(7), 7*cluster.ChunkSize))
	time.Sleep(30 * time.Second)
	spoil()
	s.Set("rebuild-after", "1s")
	s.Await("the rebuild", func() bool { return !slices.Contains(s.Unit().Copies, s.B) })
}

func TestRebuildKeepsTheSourceOfBlocksWithZeroedChecksums(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		rebuildWithout(s, c, func() {
			s.Must(s.Stop(s.A, false))
			f, err := s.Disk(s.A).Open("sums")
			s.Must(err)
			_, err = f.WriteAt(make([]byte, 512), 0)
			s.Must(err)
			s.Must(f.Sync())
			s.Must(s.Start(s.A))
		})
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		s.ExpectFilled(c)
	})
}

// The chunk's version has changed, and the only copy that knew the block's checksum is gone.
func TestRebuiltCopyRecognisesAStaleCopysBlock(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		rebuildWithout(s, c, func() {
			s.Must(c.Write(sim.BlockOf('a'), 4096))
			s.Disk(s.A).BreakSector(firstChunk, 0, 0)
			s.Disk(s.A).BreakSector("data-1", 0, 0)
			s.Must(c.Write(sim.BlockOf('b'), cluster.ChunkSize+4096))
		})
		s.Must(s.Kill(s.A))
		s.Must(c.Write(sim.ChunkOf(7), 7*cluster.ChunkSize))
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		s.ExpectFilled(c)
	})
}

func TestUnalignedWriteReplacesABadBlockThatItCovers(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		for _, server := range []string{s.A, s.B} {
			for _, file := range []string{firstChunk, "data-1"} {
				s.Disk(server).FlipBit(file, 2*4096)
			}
		}
		for chunk := range int64(sim.FilledChunks) {
			s.Must(c.Write(bytes.Clone(sim.ChunkOf(chunk)[:4*4096]), chunk*cluster.ChunkSize+512))
		}
		s.ExpectFilled(c)
	})
}

func TestBadBlockIsTakenFromACopyThatWasDroppedAsSlow(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Disk(s.B).SetLatency(300 * time.Millisecond)
		s.Await("the slow verdict", func() bool {
			for range 20 {
				s.Must(c.Write(sim.BlockOf('h'), 7*cluster.ChunkSize))
			}
			return slices.Contains(s.NamedSlow(), s.B) && s.Unit().Degraded
		})
		for _, file := range []string{firstChunk, "data-1"} {
			s.Disk(s.A).FlipBit(file, 0)
		}
		s.ExpectFilled(c)
	})
}

func TestServerStartsWithABadSectorInItsCatalog(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseSecondary(s, c)
		s.Must(s.Kill(s.A))
		s.Disk(s.A).BreakSector("catalog", 0, 0)
		s.Must(s.Start(s.A))
		time.Sleep(15 * time.Second)
		s.ExpectFilled(c)
	})
}

func TestStoreThatABadSectorKeepsShutIsRefilled(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"manifest", "index-1"} {
		t.Run(file, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				s.Must(s.Kill(s.A))
				s.Disk(s.A).BreakSector(file, 0, 0)
				s.Must(s.Start(s.A))
				time.Sleep(30 * time.Second)
				s.Whole()
				s.Must(s.Kill(s.B))
				s.ExpectFilled(c)
			})
		})
	}
}

// breakBlockOf breaks a sector of a chunk. Its slot depends on the pieces in which it was written.
func breakBlockOf(s *sim.Story, server string, chunk []byte, offset int64) {
	for stripe := range 8 {
		name := fmt.Sprint("data-", stripe)
		data, err := disk.ReadFile(s.Disk(server), name)
		s.Must(err)
		if at := bytes.Index(data, chunk); at >= 0 {
			s.Disk(server).BreakSector(name, int64(at)+offset, 0)
			return
		}
	}
	s.Fatalf("%s has no such chunk", server)
}

// Each run of the servers has time for three chunks of eight. The odds that 60 runs all miss the last are below one in a billion.
func TestTheScrubReachesAUnitsEndThroughRestarts(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Set("scrub-every", "64s")
		breakBlockOf(s, s.A, sim.ChunkOf(7), 0)
		breakBlockOf(s, s.B, sim.ChunkOf(7), cluster.BlockSize)
		broken := func() int { return s.Disk(s.A).BrokenSectors() + s.Disk(s.B).BrokenSectors() }
		for runs := 0; broken() > 0; runs++ {
			if runs == 60 {
				s.Fatalf("%d sectors are still bad after 30 periods of the scrub", broken())
			}
			s.Restart(s.A, s.B)
			time.Sleep(27 * time.Second)
		}
		s.ExpectFilled(c)
	})
}

// The pass begins with a chunk in each unit. At that pace, the 32 that each has soon afterwards would take it many periods.
func TestTheScrubKeepsUpWithAVolumeThatFillsSparsely(t *testing.T) {
	const units, chunks = 16, 32
	sim.Tell(t, admin.NewVolume{Size: units * chunks * cluster.ChunkSize, UnitSize: chunks * cluster.ChunkSize}, func(s *sim.Story) {
		s.Set("scrub-every", "60s")
		c := s.Connect("w1", "g1")
		touch := func(every int64) {
			for at := int64(0); at < c.Info().Size; at += every {
				s.Must(c.Write(sim.BlockOf('1'), at))
			}
		}
		touch(chunks * cluster.ChunkSize)
		s.Restart(s.Named("s")...)
		time.Sleep(3 * time.Second)
		touch(cluster.ChunkSize)
		time.Sleep(30 * time.Second)
		for slot := range int64(chunks) {
			s.Disk(s.A).BreakSector(fmt.Sprint("data-", slot%8), slot/8*cluster.ChunkSize, 0)
		}
		time.Sleep(150 * time.Second) // a chunk may come first in one pass, and last in the next
		if n := s.Disk(s.A).BrokenSectors(); n > 0 {
			s.Fatalf("%d of %d sectors are still bad", n, chunks)
		}
	})
}
