package disks

import (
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
	"causeway/internal/testbed/sim"
)

// loseSecondary leaves a with the only copy, and b stopped with an empty disk.
func loseSecondary(s *sim.Story, c *nbdclient.Client) {
	s.WithoutDeputies()
	s.Must(s.Stop(s.B, true))
	s.Must(c.Write(sim.ChunkOf(0), 0))
	s.Must(s.Wipe(s.B))
}

// killSector makes the first block of the first chunk that a server stored unreadable.
func killSector(s *sim.Story, server string) {
	s.Disk(server).InterceptReads(func(name string, off, _ int64) error {
		if name == "data-1" && off == 0 {
			return syscall.EIO
		}
		return nil
	})
}

func TestDrainDuringReadErrorsLosesNothing(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{3 * time.Second, 3 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
				loseSecondary(s, c)
				s.Disk(s.A).FailReads(syscall.EIO)
				_, err := s.Admin().Drain(s.Context(), s.A, true)
				s.Must(err)
				time.Sleep(lasts)
				if _, err := s.Admin().Remove(s.Context(), s.A); err == nil {
					s.Fatal("the only server with the data was removed")
				}
				if missing := s.Status().Missing; lasts > time.Minute && (len(missing) != 1 || !slices.Equal(missing[0].KeptOn, []string{s.B, s.A})) {
					s.Fatalf("status shows %+v as missing", missing)
				}
				s.Disk(s.A).FailReads(nil)
				s.Must(s.Start(s.B))
				s.DrainAway(s.A)
				s.AwaitNothingMissing()
				_, err = s.Admin().Remove(s.Context(), s.A)
				s.Must(err)
				s.Must(s.Kill(s.A))
				s.ExpectFilled(c)
			})
		})
	}
}

func TestRefillFetchesWhatItCouldNotRead(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseSecondary(s, c)
		s.Disk(s.A).FailReads(syscall.EIO)
		s.Must(s.Start(s.B))
		if m := s.AwaitMissing(sim.FilledChunks * cluster.ChunkSize); !slices.Equal(m.On, []string{s.B}) || !strings.Contains(m.Next, s.A) {
			s.Errorf("status shows %+v", m)
		}
		s.Restart(s.B)
		s.Disk(s.A).FailReads(nil)
		s.AwaitNothingMissing()
		s.Must(s.Kill(s.A))
		s.ExpectFilled(c)
	})
}

// The copy with missing blocks becomes the only current one, and takes writes in their chunks.
func TestSourceThatFellBehindStillSupplies(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"resynced while it cannot read", "replaced"} {
		t.Run(how, func(t *testing.T) {
			sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
				loseSecondary(s, c)
				s.Disk(s.A).FailReads(syscall.EIO)
				s.Must(s.Start(s.B))
				s.AwaitMissing(sim.FilledChunks * cluster.ChunkSize)
				s.Must(s.Kill(s.A))
				s.Must(c.Write(sim.ChunkOf(1)[:4096], cluster.ChunkSize))
				s.Restart(s.B) // it forgets which blocks have changed
				if how == "replaced" {
					s.DrainAway(s.A)
					s.Disk(s.A).FailReads(nil)
					s.Must(s.Start(s.A))
				} else {
					s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
						if strings.HasPrefix(name, "data-") {
							return syscall.EIO
						}
						return nil
					})
					s.Must(s.Start(s.A))
					s.Await("the resync", func() bool { return !s.Unit().Degraded })
					s.Disk(s.A).FailReads(nil)
				}
				s.AwaitNothingMissing()
				s.ExpectFilled(c)
			})
		})
	}
}

func TestSourceOnAnOldDiskSuppliesNothing(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		for i := range int64(sim.FilledChunks) {
			s.Must(c.Write(sim.ChunkOf(9), i*cluster.ChunkSize))
		}
		old := s.Disk(s.A).Crash()
		for i := range int64(sim.FilledChunks) {
			s.Must(c.Write(sim.ChunkOf(i), i*cluster.ChunkSize))
		}
		time.Sleep(5 * time.Second) // until nothing is in RAM
		loseSecondary(s, c)
		s.Disk(s.A).FailReads(syscall.EIO)
		s.DrainAway(s.A)
		s.Must(s.Kill(s.A))
		right := s.Disk(s.A)
		s.SetDisk(s.A, old)
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		if n := s.Unreadable(c); n != sim.FilledChunks {
			s.Fatalf("%d chunks are unreadable", n)
		}
		s.Must(s.Kill(s.A))
		right.FailReads(nil)
		s.SetDisk(s.A, right)
		s.Must(s.Start(s.A))
		s.AwaitNothingMissing()
		s.ExpectFilled(c)
	})
}

func TestDeadSectorCostsOneBlock(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseSecondary(s, c)
		killSector(s, s.A)
		s.Must(s.Start(s.B))
		s.AwaitMissing(cluster.BlockSize)
		s.DrainAway(s.A)
		time.Sleep(2 * time.Minute)
		if _, err := s.Admin().Remove(s.Context(), s.A); err == nil || !strings.Contains(err.Error(), "give-up") {
			s.Fatalf("removing the source gave %v", err)
		}
		risks, err := s.Admin().Sources(s.Context(), s.A)
		s.Must(err)
		if len(risks) != 1 || !strings.Contains(risks[0].Loss, "1 4 KiB block") {
			s.Fatalf("the dry run lists %+v", risks)
		}
		_, err = s.Admin().GiveUp(s.Context(), s.A, risks)
		s.Must(err)
		s.Within(30*time.Second, "the removal", func() {
			s.Await("the removal", func() bool { // it is refused until the server has deleted what was given up
				_, err = s.Admin().Remove(s.Context(), s.A)
				return err == nil || !strings.Contains(err.Error(), "given up")
			})
		})
		s.Must(err)
		s.Must(s.Kill(s.A))
		if n := s.Unreadable(c); n != 1 {
			s.Fatalf("%d chunks are unreadable", n)
		}

		// A copy that has nothing to give is not kept.
		s.DrainAway(s.B)
		s.Await("the release of "+s.B, func() bool { return len(s.Status().Missing[0].KeptOn) == 0 })

		s.ExpectError("a write to part of the block", c.Write([]byte("x"), cluster.ChunkSize), nbd.EIO)
		s.Must(c.Write(sim.ChunkOf(1)[:4096], cluster.ChunkSize))
		s.AwaitNothingMissing()
		s.ExpectFilled(c)
	})
}

// The primary's other blocks of the chunk can be repaired every time, which is no progress.
func TestFetchSparesAFailingDisk(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseSecondary(s, c)
		killSector(s, s.A)
		s.Must(s.Start(s.B))
		s.AwaitMissing(cluster.BlockSize)
		var tries atomic.Int64
		s.Disk(s.A).InterceptReads(func(_ string, off, length int64) error {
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
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseSecondary(s, c)
		for _, request := range []func(){func() { s.ExpectFilled(c) }, func() { s.Must(c.Write([]byte("b"), cluster.ChunkSize+5)) }} {
			s.Disk(s.A).FailReads(syscall.EIO)
			time.AfterFunc(5*time.Second, func() { s.Disk(s.A).FailReads(nil) })
			request()
		}
		s.ExpectFilled(c)
	})
}

func TestReadThatFailsOrHangsIsServedByTheOtherCopy(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"fails", "hangs"} {
		t.Run(fault, func(t *testing.T) {
			sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
				over := make(chan struct{})
				defer close(over)
				s.Disk(s.A).InterceptReads(func(string, int64, int64) error {
					if fault == "hangs" {
						<-over
					}
					return syscall.EIO
				})
				began := time.Now()
				s.Expect(c, 'a')
				s.Must(c.Write([]byte("b"), cluster.ChunkSize+5))
				if took := time.Since(began); took >= cluster.DefaultSettings().StallAfter {
					s.Errorf("a read and a merge took %v", took)
				}
				s.ExpectFilled(c)
			})
		})
	}
}

// The scrub holds a chunk's range while both copies read it.
func TestScrubOfAHungSecondaryLetsWritesThrough(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		over := make(chan struct{})
		defer close(over)
		var hung atomic.Bool
		s.Disk(s.B).InterceptReads(func(string, int64, int64) error {
			hung.Store(true)
			<-over
			return nil
		})
		_, err := s.Admin().Set(s.Context(), map[string]string{"scrub-every": "1m"})
		s.Must(err)
		s.Await("the scrub", hung.Load)
		for i := range int64(sim.FilledChunks) {
			s.Must(c.Write(sim.ChunkOf(i), i*cluster.ChunkSize))
		}
	})
}

func TestReadErrorsAtAStartSetNothingAside(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseSecondary(s, c)
		for range 16 { // enough for a checkpoint, so that there is an index to read
			s.Must(c.Write(sim.ChunkOf(0)[:cluster.ChunkSize/2], 0))
		}
		s.Must(s.Kill(s.A))
		until := time.Now().Add(3 * time.Second)
		s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "index-") && time.Now().Before(until) {
				return syscall.EIO
			}
			return nil
		})
		s.Must(s.Start(s.A))
		s.ExpectFilled(c)
		if quarantined := quarantine(s, s.A); len(quarantined) > 0 {
			s.Errorf("%v were set aside", quarantined)
		}
	})
}

// Under load, disks fail to read for a while, and servers are drained and lose power.
// No byte on any disk is harmed, so in the end every block must be readable and right.
func TestReadErrorsAtRandom(t *testing.T) {
	t.Parallel()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+(*sim.Seeds+5)/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Simulate(t, seed, sim.Shapes[0], func(t *testing.T, c *sim.Cluster) {
				readErrorsAtRandom(&sim.Story{T: t, Cluster: c}, seed)
			})
		})
	}
}

func readErrorsAtRandom(s *sim.Story, seed uint64) {
	_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 8 << 20, UnitSize: 2 << 20})
	s.Must(err)
	h, random, servers := history.New(history.Full), rand.New(rand.NewPCG(seed, 0)), s.Fleet().Servers
	clients := []load.Client{{Volume: h.Volume("v", false), Dial: s.Dial("w1", "g1"),
		Workload: load.Workload{Mix: load.Small(0.5, 0), Depth: 16, Rate: 10}}}
	s.Must(load.Fill(s.Context(), clients))
	run, err := load.Start(s.Context(), load.Config{Clients: clients, Seed: seed})
	s.Must(err)
	var mostMissing int64
	for range 5 {
		for _, name := range servers {
			s.Disk(name).FailReads([]error{nil, syscall.EIO, syscall.EIO}[random.IntN(3)])
		}
		drained, stopped := s.Unit().Copies[random.IntN(2)], servers[random.IntN(len(servers))]
		_, err = s.Admin().Drain(s.Context(), drained, true)
		s.Must(err)
		time.Sleep(time.Duration(5+random.IntN(15)) * time.Second)
		s.Must(s.Stop(stopped, true))
		time.Sleep(time.Duration(1+random.IntN(5)) * time.Second)
		s.Must(s.Start(stopped))
		time.Sleep(time.Duration(3+random.IntN(15)) * time.Second)
		mostMissing = max(mostMissing, s.Status().MissingBytes)
		_, err = s.Admin().Drain(s.Context(), drained, false)
		s.Must(err)
	}
	for _, name := range servers {
		s.Disk(name).FailReads(nil)
	}
	run.Stop()
	s.Await("two copies of everything", func() bool { return s.Status().Units == admin.UnitCounts{Total: 4} })
	time.Sleep(2 * time.Second) // for the last copy's report
	s.AwaitNothingMissing()
	s.Must(load.ReadBack(s.Context(), clients))
	s.Must(h.Check())
	s.Logf("up to %d bytes were missing, and %d sources were released", mostMissing, s.Decided("release-source"))
}
