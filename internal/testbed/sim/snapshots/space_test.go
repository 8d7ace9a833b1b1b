package snapshots

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// leaveFree has each server's disk end so that this share of it is free. A sixteenth is headroom, and the next eighth the margin.
func leaveFree(s *sim.Story, share float64) {
	for _, name := range s.Named("s") {
		d := s.Disk(name)
		other, err := d.Create("other")
		s.Must(err)
		d.SetCapacity(1 << 40)
		s.Must(other.Allocate(0, 32*sim.MiB))
		s.Must(other.Close())
		d.SetCapacity(int64(float64(d.Used()) / (1 - share)))
	}
	time.Sleep(time.Second)
}

func TestTrimsUseTheMarginOfAFullDiskAndNoMore(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, _, clone := withClone(s)
		f.edit(clone, change{2 * sim.MiB, 4 * block, 'c'})
		leaveFree(s, 0.17)
		s.ExpectRefusal(f.tryFlatten(clone), "no space")
		for _, volume := range []string{"v", clone} {
			f.use(volume, func(c *nbdclient.Client) { s.ExpectError("a write", c.Write(sim.BlockOf('d'), 0), nbd.ENOSPC) })
			f.edit(volume, change{512, sim.MiB, 0})
		}

		leaveFree(s, 0.07)
		f.use(clone, func(c *nbdclient.Client) {
			s.ExpectError("a trim that frees nothing", c.Zero(4*sim.MiB, sim.MiB), nbd.ENOSPC)
		})
		f.edit(clone, change{2 * sim.MiB, 2 * sim.MiB, 0})
		f.checkAll()
	})
}

func TestAFullDiskRefusesToFlattenAnEmptyClone(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f := newFamily(s)
		clone := f.clone(f.snapshot("v"))
		leaveFree(s, 0.17)
		s.ExpectRefusal(f.tryFlatten(clone), "no space")
		leaveFree(s, 0.5)
		s.Must(f.tryFlatten(clone))
	})
}

func TestTheMapOfScatteredBlocksComesInBoundedParts(t *testing.T) {
	const size, mostExtents = 12 * sim.MiB, 1024
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		f := newFamily(s)
		since := f.snapshot("v")
		var changes []change
		for at := int64(0); at < size; at += 4 * block {
			changes = append(changes, change{at, block, 'a'})
		}
		f.edit("v", changes...)
		until := f.snapshot("v")
		check := func(c *nbdclient.Client, writtenIsFlagged bool) {
			extents, err := c.Status(0, size)
			if err != nil || len(extents) > mostExtents {
				s.Errorf("one unit's answer has %d extents: %v", len(extents), err)
			}
			for i, flagged := range dirtyBlocks(s, c) {
				if written := i%4 == 0; flagged != (written == writtenIsFlagged) {
					s.Fatalf("block %d is mapped wrongly", i)
				}
			}
		}
		f.use(until, func(c *nbdclient.Client) { check(c, false) })
		check(openDirty(s, s.Dial("w1", "g1"), refOf(since).Name, refOf(until).Name), true)
	})
}
