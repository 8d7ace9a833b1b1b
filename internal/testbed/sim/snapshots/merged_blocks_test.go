package snapshots

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In these stories one copy has made a merge that another has not, so the two have a block in different layers.

const scatteredChunks = 384

var scatteredUnit = admin.NewVolume{Size: scatteredChunks * sim.MiB, UnitSize: scatteredChunks * sim.MiB}

// scatter writes one block in each MiB.
func scatter(s *sim.Story, c *nbdclient.Client, with byte) {
	for i := range int64(scatteredChunks) {
		s.Must(c.Write(sim.BlockOf(with), i*sim.MiB))
	}
}

func expectScattered(s *sim.Story, c *nbdclient.Client, want byte) {
	s.Helper()
	for i := range int64(scatteredChunks) {
		s.ExpectAt(c, map[int64]byte{i * sim.MiB: want})
	}
}

// mergeHalf returns once a merge has used up the burst that its rate allows, and has seconds to go.
func (o *operator) mergeHalf(name string) {
	o.CopyRate("128KiB")
	o.Must(o.beginDelete(name))
	time.Sleep(2 * time.Second)
	if o.pruned() {
		o.Fatal("the merge has ended")
	}
}

// failReads has a server's reads fail in the files that begin with any of some words.
func failReads(s *sim.Story, server string, files ...string) {
	s.Disk(server).InterceptReads(func(name string, _, _ int64) error {
		if slices.ContainsFunc(files, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return syscall.EIO
		}
		return nil
	})
}

// awaitCheckpoint returns once no journal has the blocks.
func awaitCheckpoint() { time.Sleep(time.Minute / 3) }

func expectKept(s *sim.Story, content []byte) {
	s.Helper()
	for _, server := range s.Named("s") {
		for _, name := range s.KeptFiles(server) {
			kept, err := disk.ReadFile(s.Disk(server), name)
			if err == nil && bytes.Equal(kept, content) {
				return
			}
		}
	}
	s.Fatal("no kept file has the block")
}

// tellOfACutOffMerge refills B while A cannot read its blocks, and cuts A off during a merge. A's disk has no I/O errors when it returns.
func tellOfACutOffMerge(t *testing.T, spoil func(*sim.Story), want byte) {
	sim.Tell(t, scatteredUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		name := o.snapshot()
		scatter(s, c, 'a')
		awaitCheckpoint()
		s.Must(errors.Join(s.Kill(s.B), s.Wipe(s.B)))
		spoil(s)
		s.Must(s.Start(s.B))
		s.AwaitWithin(2*time.Minute, "the refill", func() bool { return !s.Unit().Degraded && s.Status().MissingBytes > 0 })
		o.mergeHalf(name)
		s.Isolate(true, s.A)
		s.Must(c.Write(sim.BlockOf('b'), block))
		failReads(s, s.A)
		s.CopyRate("1GiB")
		s.Isolate(false, s.A)
		s.AwaitWithin(time.Minute, "the deletion", o.pruned)
		expectScattered(s, c, want)
	})
}

func TestAPrimaryThatIsCutOffInAMergeSuppliesTheBlockThatItMoved(t *testing.T) {
	tellOfACutOffMerge(t, func(s *sim.Story) { failReads(s, s.A, "data") }, 'a')
}

func TestAPrimaryThatIsCutOffInAMergeTurnsNoRottenBlockIntoZeros(t *testing.T) {
	tellOfACutOffMerge(t, func(s *sim.Story) { s.Rot(s.A, sim.BlockOf('a')) }, sim.Failing)
}

// tellOfAMissedMerge kills B during a merge, spoils A's blocks, and resyncs B.
func tellOfAMissedMerge(t *testing.T, spoil func(*sim.Story), check func(*sim.Story, *nbdclient.Client)) {
	sim.Tell(t, scatteredUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		name := o.snapshot()
		scatter(s, c, 'a')
		awaitCheckpoint()
		o.mergeHalf(name)
		s.Must(s.Stop(s.B, true))
		s.Await("the drop", func() bool { return s.Unit().Degraded })
		spoil(s)
		s.CopyRate("1GiB")
		s.Must(s.Start(s.B))
		s.AwaitWithin(2*time.Minute, "the resync", func() bool { return !s.Unit().Degraded })
		check(s, c)
	})
}

func TestACopyThatMissedAMergeRepairsTheBlockThatMoved(t *testing.T) {
	tellOfAMissedMerge(t, func(s *sim.Story) { s.Rot(s.A, sim.BlockOf('a')) },
		func(s *sim.Story, c *nbdclient.Client) { expectScattered(s, c, 'a') })
}

// tellOfAReplacedCopy rebuilds B's copy elsewhere, writes a block again or not, merges it, and lets it rot. B then returns.
// With asTarget, a current copy's disk is lost first, so that the unit is rebuilt onto B's old copy.
func tellOfAReplacedCopy(t *testing.T, latest byte, check func(*sim.Story, *nbdclient.Client)) {
	for name, asTarget := range map[string]bool{"deleted": false, "overwritten": true} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[1], oneUnit, func(s *sim.Story) {
				o, c := &operator{Story: s}, s.Connect("w1", "g1")
				snapshot := o.snapshot()
				s.Write(c, 'a')
				s.RebuildsSoon()
				s.Must(s.Kill(s.B))
				s.AwaitRebuild(s.B)
				if latest != 'a' {
					s.Write(c, latest)
				}
				o.delete(snapshot)
				awaitCheckpoint()
				copies := s.Unit().Copies
				s.Rot(copies[0], sim.BlockOf(latest))
				s.Rot(copies[1], sim.BlockOf(latest))
				if asTarget {
					s.Must(s.Kill(copies[1]))
					s.DiskLost(copies[1])
				}
				s.Must(s.Start(s.B))
				s.AwaitWithin(2*time.Minute, "the old copy to go", func() bool { return !s.Unit().Degraded && (asTarget || !s.HasData(s.B)) })
				check(s, c)
			})
		})
	}
}

func TestAReplacedCopyRepairsABlockThatHasSinceBeenMerged(t *testing.T) {
	tellOfAReplacedCopy(t, 'a', func(s *sim.Story, c *nbdclient.Client) { s.Expect(c, 'a') })
}

func TestAReplacedCopysOlderBlockIsKeptThoughItHasSinceBeenMerged(t *testing.T) {
	tellOfAReplacedCopy(t, 'b', func(s *sim.Story, c *nbdclient.Client) {
		s.ExpectUnavailable(c)
		expectKept(s, sim.BlockOf('a'))
	})
}

func TestNoBlockEscapesTheScrubBeforeAReplacedCopyGoes(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], admin.NewVolume{Size: 32 * sim.MiB, UnitSize: 32 * sim.MiB}, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Must(change{sim.MiB, 20 * sim.MiB, 'x'}.send(c))
		name := o.snapshot()
		s.Write(c, 'a')
		s.RebuildsSoon()
		s.Must(s.Kill(s.B))
		s.AwaitRebuild(s.B)
		awaitCheckpoint()
		for _, server := range s.Unit().Copies {
			s.Rot(server, sim.BlockOf('a'))
		}
		s.CopyRate("1MiB")
		s.Must(s.Start(s.B))
		time.Sleep(8 * time.Second)
		o.delete(name)
		if !s.HasData(s.B) {
			s.Fatal("the scrub ended before the merge")
		}
		s.AwaitWithin(time.Minute, "the old copy to go", func() bool { return !s.HasData(s.B) })
		s.Expect(c, 'a')
	})
}
