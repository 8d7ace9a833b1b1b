package snapshots

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/sim"
)

// halfFilled is what a copy would serve if an operator accepted it now.
type halfFilled struct {
	table cluster.LayerTable
	// blocks has the first byte of each block that would not give an error. snapshots has the same for each that it claims.
	blocks    map[int64]byte
	snapshots map[cluster.SnapshotID]map[int64]byte
}

func lookAtCopy(s *sim.Story, server, volume string) halfFilled {
	var u placement.Unit
	s.View(func(state *placement.State) { u = *state.UnitsOf(state.VolumeNamed(volume).ID)[0] })
	saved, err := store.Open(s.Disk(server).Crash(), store.Options{})
	s.Must(err)
	defer func() { s.Must(saved.Close()) }()
	wasWhole := len(saved.Terms(u.ID)) > 0
	read := func(snapshot cluster.SnapshotID) map[int64]byte {
		blocks := map[int64]byte{}
		for chunk := range u.Size / sim.MiB {
			bottom, _, err := saved.Chunk(u.ID, chunk)
			s.Must(err)
			covered, _, err := saved.Written(u.ID, 0, snapshot, chunk)
			s.Must(err)
			data, bad := readChunk(s, saved, u.ID, snapshot, chunk)
			for i := range store.ChunkBlocks {
				if (wasWhole || bottom != 0 || covered.Has(i)) && !bad.Has(i) {
					blocks[chunk*sim.MiB+int64(i)*block] = data[i*block]
				}
			}
		}
		return blocks
	}
	h := halfFilled{saved.Layers(u.ID), read(0), map[cluster.SnapshotID]map[int64]byte{}}
	for _, l := range h.table.Layers {
		if wasWhole && !l.Merging {
			h.snapshots[l.Snapshot] = read(l.Snapshot)
		}
	}
	return h
}

func readChunk(s *sim.Story, from *store.Store, id cluster.UnitID, snapshot cluster.SnapshotID, chunk int64) (data []byte, bad store.Mask) {
	data = make([]byte, sim.MiB)
	runs, err := from.Locate(nil, id, snapshot, chunk*sim.MiB, sim.MiB)
	s.Must(err)
	for _, run := range runs {
		err := from.Read(id, run.Offset, data[run.Offset%sim.MiB:][:run.Size])
		if corrupt, ok := errors.AsType[*store.CorruptError](err); ok {
			bad, err = bad.Or(corrupt.Blocks), nil
		}
		s.Must(err)
	}
	return data, bad
}

// watchFilling calls check again and again until a server's copy of v is current.
func watchFilling(s *sim.Story, server string, check func(halfFilled)) {
	s.AwaitWithin(3*time.Minute, "the filling", func() bool {
		check(lookAtCopy(s, server, "v"))
		time.Sleep(200 * time.Millisecond)
		u := s.Unit()
		return slices.Contains(u.Copies[:u.Current], server)
	})
}

func neverShows(s *sim.Story, old byte) func(halfFilled) {
	return func(h halfFilled) {
		for at, b := range h.blocks {
			if b == old {
				s.Fatalf("the half-filled copy shows %q at %d, under the table %+v", b, at, h.table)
			}
		}
	}
}

// rebuildOntoB has the unit rebuilt elsewhere, runs meanwhile, and then begins to rebuild it onto B's old copy, slowly.
func rebuildOntoB(s *sim.Story, meanwhile func()) {
	s.RebuildsSoon()
	s.Must(s.Kill(s.B))
	s.AwaitRebuild(s.B)
	meanwhile()
	s.CopyRate("1MiB")
	lost := s.Unit().Copies[1]
	s.Must(s.Kill(lost))
	s.DiskLost(lost)
	record := s.Record() // a quarantined copy would refuse rollbacks, and discard-aside would wait for its server
	s.Command(placement.Command{Discard: &placement.Discard{Server: lost, Units: []placement.Ref{record.Ref()}}})
	s.Must(s.Start(s.B))
}

func TestAnAcceptedHalfRebuiltCopyShowsNoDeletedSnapshot(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		for _, with := range []byte("ab") {
			e.edit(change{0, volumeSize, with})
			o.snapshot()
		}
		e.c.Close()
		rebuildOntoB(s, func() { o.delete("s1") })
		s.Await("the rebuild", func() bool { return s.Unit().MovingTo == s.B })
		time.Sleep(2 * time.Second)
		s.Must(errors.Join(s.Kill(s.A), s.Wipe(s.A), s.Start(s.A)))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		e.c = s.Connect("w3", "g1")
		e.check(false)
	})
}

func TestACopyThatLeftDuringAMergeNeverShowsTheDeletedSnapshot(t *testing.T) {
	for name, leaves := range map[string]int{"ahead": 0, "behind": 1} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, scatteredUnit, func(s *sim.Story) {
				o, c, server := &operator{Story: s}, s.Connect("w1", "g1"), s.Unit().Copies[leaves]
				for _, with := range []byte("ab") {
					scatter(s, c, with)
					o.snapshot()
				}
				o.mergeHalf("s1")
				s.Isolate(true, server)
				time.Sleep(time.Second)
				for i := range int64(4) {
					s.Must(change{i*sim.MiB + block, sim.MiB - block, 'c'}.send(c))
				}
				s.CopyRate("1MiB")
				s.Isolate(false, server)
				watchFilling(s, server, neverShows(s, 'a'))
				s.Await("the deletion", o.pruned)
				s.Whole()
			})
		})
	}
}

// A copy whose table lacks the rollback carries it out once it is accepted.
func TestAHalfResyncedCopyDoesNotPassForRolledBack(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		s.Must(s.Kill(s.B))
		s.Await("the drop", func() bool { return s.Unit().Degraded })
		s.Must(f.tryRollBack(snapshot))
		f.edit("v", change{0, volumeSize, 'c'})
		s.CopyRate("1MiB")
		s.Must(s.Start(s.B))
		watchFilling(s, s.B, func(h halfFilled) {
			if h.table.RolledBack != 0 {
				neverShows(s, 'b')(h)
			}
		})
		s.Whole()
	})
}

func TestAHalfFilledCopyShowsNoSnapshotInPlaceOfAChunkThatFailsToRead(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Write(c, 'a')
		o.snapshot()
		s.Write(c, 'b')
		awaitCheckpoint()
		s.Disk(s.A).InterceptReads(func(name string, _, _ int64) error {
			if strings.HasPrefix(name, "data") && name != "data-0" { // which has the first chunk to be written
				return syscall.EIO
			}
			return nil
		})
		s.Must(errors.Join(s.Kill(s.B), s.Wipe(s.B), s.Start(s.B)))
		s.Await("the drop", func() bool { return s.Unit().Degraded })
		watchFilling(s, s.B, neverShows(s, 'a'))
	})
}

func TestAHalfFilledCloneDoesNotShowATrimInPlaceOfALaterWrite(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		const last = volumeSize - sim.MiB
		f := newFamily(s)
		clone := f.clone(f.snapshot("v"))
		f.edit(clone, change{0, volumeSize, 'a'})
		units, err := s.Admin().Placement(s.Context(), clone)
		s.Must(err)
		second := units[0].Copies[1]
		s.CopyRate("1MiB")
		s.Must(errors.Join(s.Kill(second), s.Wipe(second), s.Start(second)))
		s.Await("the first chunk", func() bool { return len(lookAtCopy(s, second, clone).blocks) > 0 })
		f.edit(clone, change{last, sim.MiB, 0}, change{last, block, 'b'})
		time.Sleep(200 * time.Millisecond)
		blocks := lookAtCopy(s, second, clone).blocks
		if _, filled := blocks[last-block]; filled {
			s.Fatal("the filling has nearly ended")
		}
		if b, readable := blocks[last]; readable && b != 'b' {
			s.Fatalf("the half-filled copy shows %q", b)
		}
	})
}

// The learner lacks the layer below, so the trim leaves it no chunk. The write then makes one that hides nothing.
func TestAnInterruptedFillingCopiesAChunkThatWasTrimmedAndWritten(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		const last = volumeSize - sim.MiB
		o, e := &operator{Story: s}, newEditor(s)
		e.edit(change{0, volumeSize, 'a'})
		o.snapshot()
		s.CopyRate("1MiB")
		s.Must(errors.Join(s.Kill(s.B), s.Wipe(s.B), s.Start(s.B)))
		s.Await("the first chunk", func() bool { return len(lookAtCopy(s, s.B, "v").blocks) > 0 })
		e.edit(change{last, sim.MiB, 0}, change{last, block, 'b'})
		time.Sleep(200 * time.Millisecond)
		s.Restart(s.B)
		s.Whole()
		s.Must(s.Kill(s.A))
		e.check(true)
	})
}

// As above, the learner's top chunks hide nothing. It is then realigned, since a snapshot is being deleted.
func TestARealignedCopyGetsNoChunkUnderOneThatDoesNotYetHideIt(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		e.edit(change{0, volumeSize, 'a'})
		o.snapshot()
		o.snapshot()
		s.CopyRate("1MiB")
		s.Must(errors.Join(s.Kill(s.B), s.Wipe(s.B), s.Start(s.B)))
		s.Await("the first chunk", func() bool { return len(lookAtCopy(s, s.B, "v").blocks) > 0 })
		for at := int64(0); at < volumeSize; at += sim.MiB {
			e.edit(change{at, sim.MiB, 0}, change{at, block, 'b'})
		}
		time.Sleep(200 * time.Millisecond)
		s.Must(errors.Join(s.Kill(s.B), o.beginDelete("s1")))
		time.Sleep(3 * time.Second)
		s.Must(s.Start(s.B))
		watchFilling(s, s.B, neverShows(s, 'a'))
	})
}

// chronicle changes v at random, and lists what each block has held since some moment.
type chronicle struct {
	*family
	dice *rand.Rand
	last byte
	held map[int64][]byte
	// taken has the image of every snapshot that there has been.
	taken map[cluster.SnapshotID][]byte
}

func (c *chronicle) checkCopy(h halfFilled) {
	for at, b := range h.blocks {
		if !slices.Contains(c.held[at], b) {
			c.Fatalf("the block at %d shows %d under the table %+v, and has held %v", at, b, h.table, c.held[at])
		}
	}
	for id, blocks := range h.snapshots {
		for at, b := range blocks {
			if image := c.taken[id]; image != nil && image[at] != b {
				c.Fatalf("snapshot %d shows %d at %d under the table %+v", id, b, at, h.table)
			}
		}
	}
}

func (c *chronicle) note() {
	for at := int64(0); at < volumeSize; at += block {
		c.held[at] = append(c.held[at], c.images["v"][at])
	}
}

func (c *chronicle) step() {
	c.last++
	at := c.dice.Int64N(volumeSize/block) * block
	edit := change{at, min((1+c.dice.Int64N(600))*block, volumeSize-at), c.last}
	if c.dice.IntN(5) == 0 {
		edit.with = 0
	}
	c.edit("v", edit)
	c.note()
	switch list, kind := c.snapshots["v"], c.dice.IntN(10); {
	case kind < 4 || len(list) < 2:
		image := c.images[c.snapshot("v")]
		all := (&operator{Story: c.Story}).list()
		c.taken[all[len(all)-1].ID] = image
	case kind < 8:
		c.Must(c.tryDelete(list[c.dice.IntN(len(list))]))
	case kind < 9:
		to := list[c.dice.IntN(len(list))]
		c.insist(func() error { return c.tryRollBack(to) })
		c.note()
	}
}

// Layers are merged, emptied and numbered anew, both while the copy is away and while it is rebuilt.
func TestAHalfRebuiltCopyNeverShowsDataOlderThanItsOwn(t *testing.T) {
	t.Parallel()
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[1], oneUnit, func(s *sim.Story) {
				c := chronicle{family: newFamily(s), dice: rand.New(rand.NewPCG(seed, 3)), held: map[int64][]byte{}, taken: map[cluster.SnapshotID][]byte{}}
				steps := func(n int) {
					for range n {
						c.step()
					}
					s.Await("the deletions", (&operator{Story: s}).pruned)
				}
				steps(16)
				clear(c.held)
				c.note()
				rebuildOntoB(s, func() {
					steps(8)
					if seed%4 == 3 {
						s.Must(s.Wipe(s.B))
						clear(c.held)
						c.note()
					}
				})
				watchFilling(s, s.B, func(h halfFilled) {
					c.checkCopy(h)
					if c.last < 36 && c.dice.IntN(5) == 0 {
						c.step()
						if c.dice.IntN(3) == 0 {
							s.Restart(s.B)
						}
					}
				})
				s.CopyRate("1GiB")
				steps(0)
				s.Must(s.Kill(s.A))
				c.checkAll()
			})
		})
	}
}
