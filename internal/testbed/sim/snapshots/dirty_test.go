package snapshots

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func openDirty(s *sim.Story, dial load.Dialer, since, until string) *nbdclient.Client {
	conn, err := dial(s.Context())
	s.Must(err)
	c, err := nbdclient.Connect(s.Context(), conn, "v@"+until, nbdclient.Options{Context: proto.DirtyContext + since})
	s.Must(err)
	s.Cleanup(c.Close)
	return c
}

func dirtyBlocks(s *sim.Story, c *nbdclient.Client) (dirty []bool) {
	for at := int64(0); at < c.Info().Size; {
		extents, err := c.Status(at, c.Info().Size-at)
		s.Must(err)
		for _, e := range extents {
			for end := at + e.Length; at < end; at += block {
				dirty = append(dirty, e.Hole)
			}
		}
	}
	return dirty
}

// The volume is striped, grows by a group of units on the way, and loses a snapshot in the middle.
func TestTheDirtyBlocksAreThoseThatDifferAndOnlyOnesThatWereChanged(t *testing.T) {
	striped := admin.NewVolume{Size: 3 * sim.MiB, UnitSize: 2 * sim.MiB}
	striped.Stripe, striped.StripeWidth = sim.MiB, 2
	sim.EitherWay(t, striped, func(s *sim.Story, dial load.Dialer) {
		o, dice := &operator{Story: s}, rand.New(rand.NewPCG(1, 1))
		e := &editor{s, s.Connect("w9", "g3"), make([]byte, volumeSize)}
		var names []string
		var images [][]byte
		var changedBefore [][volumeSize / block]int // the last snapshot, from 1, before which each block was changed
		var changed [volumeSize / block]int
		for i := range 5 {
			if i == 2 {
				_, err := s.Admin().ResizeVolume(s.Context(), "v", volumeSize)
				s.Must(err)
				e.c.Disconnect(s.Context())
				e.c = s.Connect("w9", "g3")
			}
			for range 40 {
				if c := randomChange(dice); c.at+c.size <= e.c.Info().Size {
					e.edit(c)
					for b := c.at / block; b*block < c.at+c.size; b++ {
						changed[b] = i + 1
					}
				}
			}
			names, images, changedBefore = append(names, o.snapshot()), append(images, e.edit()), append(changedBefore, changed)
		}
		doomed := openDirty(s, dial, "s4", "s5")
		o.delete("s4")
		for _, pair := range [][2]int{{0, 1}, {1, 2}, {2, 4}, {0, 4}} {
			from, to := pair[0], pair[1]
			for b, dirty := range dirtyBlocks(s, openDirty(s, dial, names[from], names[to])) {
				differs := !bytes.Equal(images[from][b*block:][:block], images[to][b*block:][:block])
				if differs && !dirty || dirty && changedBefore[to][b] <= from+1 {
					s.Fatalf("from %s to %s, block %d has dirty=%v", names[from], names[to], b, dirty)
				}
			}
		}
		_, err := doomed.Status(0, block)
		s.ExpectError("a comparison with a deleted snapshot", err, nbd.EIO)
		for _, since := range []string{"s4", "s3", "s5"} {
			_, err := openDirty(s, dial, since, "s3").Status(0, block)
			s.ExpectError("a comparison of s3 with "+since, err, nbd.EINVAL)
		}
	})
}

func TestTheDefaultExportOfAnAttachedSnapshotHasDirtyBlocksToo(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		o.snapshot()
		e.edit(change{block, block, 'a'})
		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		dial, err := s.Attach(ctx, "w2", "v@"+o.snapshot())
		s.Must(err)
		conn, err := dial(ctx)
		s.Must(err)
		c, err := nbdclient.Connect(ctx, conn, "", nbdclient.Options{Context: proto.DirtyContext + "s1"})
		s.Must(err)
		defer c.Close()
		if dirty := dirtyBlocks(s, c); dirty[0] || !dirty[1] {
			s.Fatalf("the first blocks have dirty=%v", dirty[:2])
		}
	})
}
