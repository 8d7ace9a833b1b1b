package copies

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// writeOnlyOn leaves a write to the first chunk's last block on one of the copies, and cuts the power of both servers and the gateway.
// A primary stores a write only after its secondary, so a secondary lacks it only if its disk then forgets it.
func writeOnlyOn(s *sim.Story, c *nbdclient.Client, has string) {
	forget, err := s.CopyDisk(s.B)
	s.Must(err)
	s.Disk(s.A).HangSyncs(has == s.B)
	s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: lastBlock, Data: sim.BlockOf('x'), Done: func(error) {}}))
	time.Sleep(20 * time.Millisecond)
	for _, name := range []string{"g1", s.A, s.B} {
		s.Must(s.Stop(name, true))
	}
	s.Disk(s.A).HangSyncs(false)
	if has == s.A {
		s.Must(forget())
	}
}

func TestAPowerCutWithAWriteInFlightCostsNoBlockWithABadChecksum(t *testing.T) {
	t.Parallel()
	for _, ahead := range []string{"primary", "secondary"} {
		t.Run("the "+ahead+" has the write", func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				has := s.A
				if ahead == "secondary" {
					has = s.B
				}
				writeOnlyOn(s, c, has)
				s.SpoilChecksumsOn(has)
				for _, name := range []string{"g1", s.A, s.B} {
					s.Must(s.Start(name))
				}
				time.Sleep(30 * time.Second)
				if s.Decided("rejoin") == 0 || s.Unit().Degraded {
					s.Fatalf("after no resync, or half of one, the unit is %+v", s.Unit())
				}
				s.Must(s.Kill(has))
				s.ExpectAt(s.Connect("w1", "g1"), map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
			})
		})
	}
}

// The former primary has ordered a write that its successor never had. That must not come back, and its other blocks must.
// One of three copies has stored it, and so has lost the block. One of two has not.
func TestAFormerPrimaryGivesOnlyTheBlocksThatItDidNotWriteAlone(t *testing.T) {
	t.Parallel()
	for copies, overwritten := range map[int]byte{2: 'a', 3: sim.Failing} {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			const size = 8 * sim.MiB
			sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size, Copies: copies}, func(s *sim.Story) {
				c, secondaries := s.Connect("w1", "g1"), s.Unit().Copies[1:]
				s.Must(c.Write(sim.ChunkOf(0), 0))
				time.Sleep(35 * time.Second)
				s.WithoutManagers(func() {
					for _, name := range secondaries {
						s.Must(s.Stop(name, false))
						s.SpoilChecksumsOn(name)
						s.Must(s.Start(name))
					}
				})
				time.Sleep(5 * time.Second)
				s.Must(c.Write(sim.BlockOf('w'), 7*sim.MiB))
				for _, other := range s.Besides("", s.A) {
					s.Net.Cut(s.A, other)
				}
				s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: 4096, Data: sim.BlockOf('x'), Done: func(error) {}}))
				time.Sleep(8 * time.Millisecond)
				s.Must(s.Kill("g1")) // so that the write is not sent again
				s.Must(s.Kill(s.A))
				s.Await("the takeover", func() bool { return s.Unit().Current < copies })
				s.Net.HealAll() // only now, since the write is still on its way
				s.Must(s.Start("g1"))
				s.Must(s.Start(s.A))
				s.Await("the resync", func() bool { return s.Unit().Current == copies })
				s.ExpectAt(s.Connect("w1", "g1"), map[int64]byte{0: 'a', 4096: overwritten, 2 * 4096: 'a', 127 * 4096: 'a'})
			})
		})
	}
}

func TestAResyncKeepsTheBlocksThatItCannotReplace(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.BlockOf('x'), 2*sim.MiB+4096))
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.Rot(s.A, sim.BlockOf('x'))
		s.ResyncSecondary()
		s.ExpectError("a read of a block that may be old", c.Read(sim.BlockOf(0), 2*sim.MiB+4096), nbd.EIO)
		s.Restart(s.B)
		time.Sleep(time.Minute)
		files := s.KeptFiles(s.B)
		if len(files) != 1 || !strings.Contains(files[0], "-at-2101248.") || !s.Noted("kept-*") {
			s.Fatalf("the stale copy keeps %v, and status notes %q", files, s.Status().Notes)
		}
		data, err := disk.ReadFile(s.Disk(s.B), files[0])
		if s.Must(err); !bytes.Equal(data, sim.ChunkOf(2)[:4096]) {
			s.Fatalf("the file has %d bytes that are not the old block", len(data))
		}
		s.Must(c.Write(data, 2*sim.MiB+4096))
		s.Await("the file's deletion", func() bool { return len(s.KeptFiles(s.B)) == 0 && !s.Noted("kept-*") })
	})
}

func TestAResyncThatCannotKeepABlockLeavesItAlone(t *testing.T) {
	t.Parallel()
	t.Run("six servers", func(t *testing.T) { sim.TellSettled(t, failToKeepABlock) })
	t.Run("two servers", func(t *testing.T) {
		sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
			c := s.Connect("w1", "g1")
			s.Must(c.Write(sim.ChunkOf(0), 0))
			time.Sleep(30 * time.Second)
			failToKeepABlock(s, c)
		})
	})
}

// Where there are servers to compare it with, the stale one may be found slow. Its block must then outlast the rebuild.
func failToKeepABlock(s *sim.Story, c *nbdclient.Client) {
	s.FailDeputies()
	s.Must(s.Kill(s.B))
	s.Must(c.Write(sim.BlockOf('x'), 0))
	time.Sleep(time.Minute / 3)
	s.Rot(s.A, sim.BlockOf('x'))
	s.Net.Throttle(s.B, 512<<10)
	s.Must(c.Write(sim.ChunkOf(7)[4096:], 4096)) // so that the chunk takes a while
	s.Must(s.Start(s.B))
	time.Sleep(time.Second)
	s.Disk(s.B).FailOpens(syscall.EMFILE)
	time.Sleep(20 * time.Second)
	if !s.Unit().Degraded {
		s.Fatal("the resync has ended")
	}
	s.Disk(s.B).FailOpens(nil)
	s.Await("the second copy", func() bool { return !s.Unit().Degraded })
	rebuilt := s.Decided("sideline") > 0 && !slices.Contains(s.Unit().Copies, s.B)
	holder := s.B
	if rebuilt {
		s.Log("the unit was rebuilt elsewhere")
		time.Sleep(time.Minute)
		giveUpSource(s, s.B)
		holder = s.Unit().Copies[0]
	}
	s.Await("the kept file", func() bool { return len(s.KeptFiles(holder)) == 1 })
	data, err := disk.ReadFile(s.Disk(holder), s.KeptFiles(holder)[0])
	s.Must(err)
	if !bytes.Equal(data, sim.ChunkOf(0)[:4096]) {
		s.Errorf("the file has %d bytes that are not the old block", len(data))
	}
}

func TestAPrimaryThatReadsNothingDestroysNothing(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.ChunkOf(7), sim.MiB))
		time.Sleep(time.Minute / 3)
		s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "data") {
				return syscall.EIO
			}
			return nil
		})
		s.ResyncSecondary()
		files := s.KeptFiles(s.B)
		if len(files) != 1 {
			s.Fatalf("the stale copy keeps %v", files)
		}
		data, err := disk.ReadFile(s.Disk(s.B), files[0])
		if s.Must(err); !bytes.Equal(data, sim.ChunkOf(1)) {
			s.Fatalf("the file has %d bytes that are not the old chunk", len(data))
		}
		s.Disk(s.A).InterceptReads(nil)
		s.AwaitWithin(time.Minute, "the fetch", func() bool { return s.Status().MissingBytes == 0 && len(s.KeptFiles(s.B)) == 0 })
	})
}

func TestEachPassingErrorInAResyncIsWaitedOut(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		s.Must(s.Kill(s.B))
		s.Fill(c, sim.FilledChunks, 'x')
		time.Sleep(time.Minute / 3)
		s.Net.Throttle(s.B, sim.FilledChunks*sim.MiB/60)
		var failing atomic.Bool
		var failures atomic.Int64
		s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
			if failing.Load() && strings.HasPrefix(name, "data") {
				failures.Add(1)
				return syscall.EIO
			}
			return nil
		})
		s.Must(s.Start(s.B))
		for range 2 {
			before := failures.Load()
			failing.Store(true)
			s.Await("a failed read", func() bool { return failures.Load() > before })
			time.Sleep(7 * time.Second)
			if kept := s.KeptFiles(s.B); len(kept) > 0 { // now, since they go once the blocks can be read
				s.Fatalf("the resync has given up on %v", kept)
			}
			failing.Store(false)
			time.Sleep(4 * time.Second)
		}
		s.Await("the resync", func() bool {
			if kept := s.KeptFiles(s.B); len(kept) > 0 {
				s.Fatalf("the resync has given up on %v", kept)
			}
			return !s.Unit().Degraded
		})
	})
}

func TestAReadThatWaitsForAnotherCopyHoldsUpNoWrite(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.FailDeputies()
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.BlockOf('x'), 0))
		time.Sleep(time.Minute / 3)
		s.Rot(s.A, sim.BlockOf('x'))
		read := make(chan error)
		go func() { read <- c.Read(make([]byte, 128<<10), 0) }()
		time.Sleep(time.Second)
		s.Within(100*time.Millisecond, "writes in the read's range", func() {
			s.Must(c.Write(sim.BlockOf('y'), 4096))
			s.Must(c.Write(sim.BlockOf('z'), 0))
		})
		s.Must(<-read)
	})
}

func TestAReadOfAMissingBlockWaitsForItsSource(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Set("rebuild-after", "3s")
		s.Rot(s.A, sim.BlockOf('a'))
		s.Must(s.Kill(s.B))
		s.AwaitWithin(time.Minute, "the rebuild", func() bool { return !s.Unit().Degraded && s.Status().MissingBytes > 0 })
		started := make(chan error)
		time.AfterFunc(5*time.Second, func() { started <- s.Start(s.B) })
		s.Expect(c, 'a')
		s.Must(<-started)
	})
}

func TestASourceGivesBlocksWithBadChecksumsAfterARebuild(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		leaveWithSpoiltChecksums(s, c)
		s.Set("rebuild-after", "3s")
		s.AwaitWithin(time.Minute, "the rebuild", func() bool { return !s.Unit().Degraded && s.Status().MissingBytes > 0 })
		s.Must(s.Start(s.B))
		s.AwaitWithin(time.Minute, "the fetch", func() bool { return s.Status().MissingBytes == 0 })
		s.ExpectAt(c, map[int64]byte{0: 'a', 127 * 4096: 'a', lastBlock: 'x'})
	})
}
