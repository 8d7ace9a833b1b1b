package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

const filledChunks = 8

func chunkOf(i int64) []byte { return bytes.Repeat([]byte{byte('a' + i)}, cluster.ChunkSize) }

// tellFilled tells a story on one unit whose every chunk has been written, and whose copies have nothing in RAM.
func tellFilled(t *testing.T, script func(s *story, c *nbdclient.Client)) {
	const size = filledChunks * cluster.ChunkSize
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		for i := range int64(filledChunks) {
			s.must(c.Write(chunkOf(i), i*cluster.ChunkSize))
		}
		time.Sleep(5 * time.Second)
		script(s, c)
	})
}

// unreadable counts the chunks that give an error. The others must be right.
func (s *story) unreadable(c *nbdclient.Client) (n int) {
	s.Helper()
	for i := range int64(filledChunks) {
		got := make([]byte, cluster.ChunkSize)
		if c.Read(got, i*cluster.ChunkSize) != nil {
			n++
		} else if !bytes.Equal(got, chunkOf(i)) {
			s.Fatalf("chunk %d has the wrong bytes", i)
		}
	}
	return n
}

func (s *story) expectFilled(c *nbdclient.Client) {
	s.Helper()
	if n := s.unreadable(c); n > 0 {
		s.Fatalf("%d of %d chunks are unreadable: %+v", n, filledChunks, s.unit())
	}
}

// loseSecondary leaves a with the only copy, and b stopped with an empty disk.
func (s *story) loseSecondary(c *nbdclient.Client) {
	s.must(s.Stop(s.b, true))
	s.must(c.Write(chunkOf(0), 0))
	s.must(s.Wipe(s.b))
}

// killSector makes the first block of the first chunk that a server stored unreadable.
func (s *story) killSector(server string) {
	s.Disk(server).InterceptReads(func(name string, off, _ int64) error {
		if name == "data-1" && off == 0 {
			return syscall.EIO
		}
		return nil
	})
}

func (s *story) awaitMissing(size int64) admin.Missing {
	s.Helper()
	s.await("two copies, with blocks shown as missing", func() bool { return !s.unit().Degraded && s.status().MissingBytes == size })
	return s.status().Missing[0]
}

func (s *story) awaitNothingMissing() {
	s.Helper()
	s.await("the missing blocks", func() bool { return s.status().Units.Missing == 0 })
	s.whole()
}

func (s *story) drainAway(server string) {
	s.Helper()
	_, err := s.Admin().Drain(s.Context(), server, true)
	s.must(err)
	s.await("the move off "+server, func() bool { return !slices.Contains(s.unit().Copies, server) })
}

func TestDrainDuringReadErrorsLosesNothing(t *testing.T) {
	for _, lasts := range []time.Duration{3 * time.Second, 3 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			tellFilled(t, func(s *story, c *nbdclient.Client) {
				s.loseSecondary(c)
				s.Disk(s.a).FailReads(syscall.EIO)
				_, err := s.Admin().Drain(s.Context(), s.a, true)
				s.must(err)
				time.Sleep(lasts)
				if _, err := s.Admin().Remove(s.Context(), s.a); err == nil {
					s.Fatal("the only server with the data was removed")
				}
				if missing := s.status().Missing; lasts > time.Minute && (len(missing) != 1 || !slices.Equal(missing[0].KeptOn, []string{s.b, s.a})) {
					s.Fatalf("status shows %+v as missing", missing)
				}
				s.Disk(s.a).FailReads(nil)
				s.must(s.Start(s.b))
				s.drainAway(s.a)
				s.awaitNothingMissing()
				_, err = s.Admin().Remove(s.Context(), s.a)
				s.must(err)
				s.must(s.kill(s.a))
				s.expectFilled(c)
			})
		})
	}
}

func TestRefillFetchesWhatItCouldNotRead(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.loseSecondary(c)
		s.Disk(s.a).FailReads(syscall.EIO)
		s.must(s.Start(s.b))
		if m := s.awaitMissing(filledChunks * cluster.ChunkSize); !slices.Equal(m.On, []string{s.b}) || !strings.Contains(m.Next, s.a) {
			s.Errorf("status shows %+v", m)
		}
		s.restart(s.b)
		s.Disk(s.a).FailReads(nil)
		s.awaitNothingMissing()
		s.must(s.kill(s.a))
		s.expectFilled(c)
	})
}

// The copy with missing blocks becomes the only current one, and takes writes in their chunks.
func TestSourceThatFellBehindStillSupplies(t *testing.T) {
	for _, how := range []string{"resynced while it cannot read", "replaced"} {
		t.Run(how, func(t *testing.T) {
			tellFilled(t, func(s *story, c *nbdclient.Client) {
				s.loseSecondary(c)
				s.Disk(s.a).FailReads(syscall.EIO)
				s.must(s.Start(s.b))
				s.awaitMissing(filledChunks * cluster.ChunkSize)
				s.must(s.kill(s.a))
				s.must(c.Write(chunkOf(1)[:4096], cluster.ChunkSize))
				s.restart(s.b) // it forgets which blocks have changed
				if how == "replaced" {
					s.drainAway(s.a)
					s.Disk(s.a).FailReads(nil)
					s.must(s.Start(s.a))
				} else {
					s.Disk(s.a).InterceptReads(func(name string, _, _ int64) error {
						if strings.HasPrefix(name, "data-") {
							return syscall.EIO
						}
						return nil
					})
					s.must(s.Start(s.a))
					s.await("the resync", func() bool { return !s.unit().Degraded })
					s.Disk(s.a).FailReads(nil)
				}
				s.awaitNothingMissing()
				s.expectFilled(c)
			})
		})
	}
}

func TestSourceOnAnOldDiskSuppliesNothing(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		for i := range int64(filledChunks) {
			s.must(c.Write(chunkOf(9), i*cluster.ChunkSize))
		}
		old := s.Disk(s.a).Crash()
		for i := range int64(filledChunks) {
			s.must(c.Write(chunkOf(i), i*cluster.ChunkSize))
		}
		time.Sleep(5 * time.Second) // until nothing is in RAM
		s.loseSecondary(c)
		s.Disk(s.a).FailReads(syscall.EIO)
		s.drainAway(s.a)
		s.must(s.kill(s.a))
		right := s.Disk(s.a)
		s.setDisk(s.a, old)
		s.must(s.Start(s.a))
		s.must(s.Start(s.b))
		time.Sleep(time.Minute)
		if n := s.unreadable(c); n != filledChunks {
			s.Fatalf("%d chunks are unreadable", n)
		}
		s.must(s.kill(s.a))
		right.FailReads(nil)
		s.setDisk(s.a, right)
		s.must(s.Start(s.a))
		s.awaitNothingMissing()
		s.expectFilled(c)
	})
}

func TestDeadSectorCostsOneBlock(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.loseSecondary(c)
		s.killSector(s.a)
		s.must(s.Start(s.b))
		s.awaitMissing(cluster.BlockSize)
		s.drainAway(s.a)
		time.Sleep(2 * time.Minute)
		if _, err := s.Admin().Remove(s.Context(), s.a); err == nil || !strings.Contains(err.Error(), "give-up") {
			s.Fatalf("removing the source gave %v", err)
		}
		risks, err := s.Admin().Sources(s.Context(), s.a)
		s.must(err)
		if len(risks) != 1 || !strings.Contains(risks[0].Loss, "1 4 KiB block") {
			s.Fatalf("the dry run lists %+v", risks)
		}
		_, err = s.Admin().GiveUp(s.Context(), s.a, risks)
		s.must(err)
		s.within(30*time.Second, "the removal", func() {
			s.await("the removal", func() bool { // it is refused until the server has deleted what was given up
				_, err = s.Admin().Remove(s.Context(), s.a)
				return err == nil || !strings.Contains(err.Error(), "given up")
			})
		})
		s.must(err)
		s.must(s.kill(s.a))
		if n := s.unreadable(c); n != 1 {
			s.Fatalf("%d chunks are unreadable", n)
		}

		// A copy that has nothing to give is not kept.
		s.drainAway(s.b)
		s.await("the release of "+s.b, func() bool { return len(s.status().Missing[0].KeptOn) == 0 })

		s.expectError("a write to part of the block", c.Write([]byte("x"), cluster.ChunkSize), nbd.EIO)
		s.must(c.Write(chunkOf(1)[:4096], cluster.ChunkSize))
		s.awaitNothingMissing()
		s.expectFilled(c)
	})
}

// The primary's other blocks of the chunk can be repaired every time, which is no progress.
func TestFetchSparesAFailingDisk(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.loseSecondary(c)
		s.killSector(s.a)
		s.must(s.Start(s.b))
		s.awaitMissing(cluster.BlockSize)
		var tries atomic.Int64
		s.Disk(s.a).InterceptReads(func(_ string, off, length int64) error {
			if off == 0 && length == cluster.ChunkSize {
				tries.Add(1)
			}
			return syscall.EIO
		})
		time.Sleep(20 * time.Second)
		if n := tries.Load(); n == 0 || n > 10 {
			s.Errorf("the chunk was read %d times in 20 s", n)
		}
	})
}

func TestClientWaitsOutReadErrorsOnTheOnlyCopy(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.loseSecondary(c)
		for _, request := range []func(){func() { s.expectFilled(c) }, func() { s.must(c.Write([]byte("b"), cluster.ChunkSize+5)) }} {
			s.Disk(s.a).FailReads(syscall.EIO)
			time.AfterFunc(5*time.Second, func() { s.Disk(s.a).FailReads(nil) })
			request()
		}
		s.expectFilled(c)
	})
}

func TestReadThatFailsOrHangsIsServedByTheOtherCopy(t *testing.T) {
	for _, fault := range []string{"fails", "hangs"} {
		t.Run(fault, func(t *testing.T) {
			tellFilled(t, func(s *story, c *nbdclient.Client) {
				over := make(chan struct{})
				defer close(over)
				s.Disk(s.a).InterceptReads(func(string, int64, int64) error {
					if fault == "hangs" {
						<-over
					}
					return syscall.EIO
				})
				began := time.Now()
				s.expect(c, 'a')
				s.must(c.Write([]byte("b"), cluster.ChunkSize+5))
				if took := time.Since(began); took >= cluster.DefaultSettings().StallAfter {
					s.Errorf("a read and a merge took %v", took)
				}
				s.expectFilled(c)
			})
		})
	}
}

// The scrub holds a chunk's range while both copies read it.
func TestScrubOfAHungSecondaryLetsWritesThrough(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		over := make(chan struct{})
		defer close(over)
		var hung atomic.Bool
		s.Disk(s.b).InterceptReads(func(string, int64, int64) error {
			hung.Store(true)
			<-over
			return nil
		})
		_, err := s.Admin().Set(s.Context(), map[string]string{"scrub-every": "1m"})
		s.must(err)
		s.await("the scrub", hung.Load)
		for i := range int64(filledChunks) {
			s.must(c.Write(chunkOf(i), i*cluster.ChunkSize))
		}
	})
}

func TestReadErrorsAtAStartSetNothingAside(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.loseSecondary(c)
		for range 16 { // enough for a checkpoint, so that there is an index to read
			s.must(c.Write(chunkOf(0)[:cluster.ChunkSize/2], 0))
		}
		s.must(s.kill(s.a))
		until := time.Now().Add(3 * time.Second)
		s.Disk(s.a).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "index-") && time.Now().Before(until) {
				return syscall.EIO
			}
			return nil
		})
		s.must(s.Start(s.a))
		s.expectFilled(c)
		if aside := s.setAside(s.a); len(aside) > 0 {
			s.Errorf("%v were set aside", aside)
		}
	})
}

// Under load, disks fail to read for a while, and servers are drained and lose power.
// No byte on any disk is harmed, so in the end every block must be readable and right.
func TestReadErrorsAtRandom(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+5)/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed, shapes[0], func(t *testing.T, c *Cluster) {
				readErrorsAtRandom(&story{T: t, Cluster: c}, seed)
			})
		})
	}
}

func readErrorsAtRandom(s *story, seed uint64) {
	_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 8 << 20, UnitSize: 2 << 20})
	s.must(err)
	h, random, servers := history.New(history.Full), rand.New(rand.NewPCG(seed, 0)), s.Fleet().Servers
	clients := []load.Client{{Volume: h.Volume("v", false), Dial: s.Dial("w1", "g1"),
		Workload: load.Workload{Mix: load.Small(0.5, 0), Depth: 16, Rate: 10}}}
	s.must(load.Fill(s.Context(), clients))
	run, err := load.Start(s.Context(), load.Config{Clients: clients, Seed: seed})
	s.must(err)
	var mostMissing int64
	for range 5 {
		for _, name := range servers {
			s.Disk(name).FailReads([]error{nil, syscall.EIO, syscall.EIO}[random.IntN(3)])
		}
		drained, stopped := s.unit().Copies[random.IntN(2)], servers[random.IntN(len(servers))]
		_, err = s.Admin().Drain(s.Context(), drained, true)
		s.must(err)
		time.Sleep(time.Duration(5+random.IntN(15)) * time.Second)
		s.must(s.Stop(stopped, true))
		time.Sleep(time.Duration(1+random.IntN(5)) * time.Second)
		s.must(s.Start(stopped))
		time.Sleep(time.Duration(3+random.IntN(15)) * time.Second)
		mostMissing = max(mostMissing, s.status().MissingBytes)
		_, err = s.Admin().Drain(s.Context(), drained, false)
		s.must(err)
	}
	for _, name := range servers {
		s.Disk(name).FailReads(nil)
	}
	run.Stop()
	s.await("two copies of everything", func() bool { return s.status().Units == admin.UnitCounts{Total: 4} })
	time.Sleep(2 * time.Second) // for the last copy's report
	s.awaitNothingMissing()
	s.must(load.ReadBack(s.Context(), clients))
	s.must(h.Check())
	s.Logf("up to %d bytes were missing, and %d sources were released", mostMissing, s.decided("release-source"))
}
