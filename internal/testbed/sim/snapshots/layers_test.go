package snapshots

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

const (
	volumeSize = 6 * sim.MiB
	block      = cluster.BlockSize
)

var (
	oneUnit  = admin.NewVolume{Size: volumeSize, UnitSize: volumeSize}
	twoUnits = admin.NewVolume{Size: volumeSize, UnitSize: volumeSize / 2}
)

// change fills a range with one byte. Zero is a trim.
type change struct {
	at, size int64
	with     byte
}

func (c change) applyTo(image []byte) { copy(image[c.at:], bytes.Repeat([]byte{c.with}, int(c.size))) }

func (c change) send(to *nbdclient.Client) error {
	if c.with == 0 {
		return to.Zero(c.at, c.size)
	}
	return to.Write(bytes.Repeat([]byte{c.with}, int(c.size)), c.at)
}

// editor is a client, and what it must read.
type editor struct {
	*sim.Story
	c     *nbdclient.Client
	image []byte
}

func newEditor(s *sim.Story) *editor {
	return &editor{s, s.Connect("w1", "g1"), make([]byte, volumeSize)}
}

// edit returns the image as the changes leave it.
func (e *editor) edit(changes ...change) []byte {
	e.Helper()
	for _, c := range changes {
		e.Must(c.send(e.c))
		c.applyTo(e.image)
	}
	return slices.Clone(e.image)
}

// check reads the volume. Every change that writes has a byte other than zero, so a block of zeros must be a hole.
func (e *editor) check(holesToo bool) {
	e.Helper()
	got := make([]byte, volumeSize)
	e.Must(e.c.Read(got, 0))
	if !bytes.Equal(got, e.image) {
		e.Fatal("the volume does not read as it was written")
	}
	for at := int64(0); at < volumeSize && holesToo; {
		extents, err := e.c.Status(at, volumeSize-at)
		e.Must(err)
		for _, extent := range extents {
			for end := at + extent.Length; at < end; at += block {
				if blank := bytes.Count(got[at:][:block], []byte{0}) == block; blank != extent.Hole {
					e.Fatalf("the block at %d is mapped with Hole=%v", at, extent.Hole)
				}
			}
		}
	}
}

// history makes three snapshots, between which every kind of change falls, and returns their images.
func history(o *operator, e *editor) map[string][]byte {
	images := map[string][]byte{}
	for _, changes := range [][]change{
		{{0, 5 * sim.MiB, 'a'}},
		{{block, 2 * block, 'b'}, {sim.MiB, sim.MiB, 'c'}, {2 * sim.MiB, 2 * sim.MiB, 0}, {8 * block, block, 0}},
		{{2*block + 9, 100, 'd'}, {2 * sim.MiB, block, 'e'}, {4 * sim.MiB, sim.MiB - block, 'f'}, {5 * sim.MiB, block, 'g'}},
	} {
		image := e.edit(changes...)
		images[o.snapshot()] = image
	}
	e.edit(change{sim.MiB + block, block, 0}, change{0, block, 'h'})
	return images
}

func expectAll(o *operator, e *editor, images map[string][]byte) {
	o.Helper()
	e.check(true)
	for name, image := range images {
		o.expect(name, image)
	}
}

func TestDeletingASnapshotChangesNoOther(t *testing.T) {
	t.Parallel()
	for _, order := range [][]string{{"s1", "s2", "s3"}, {"s3", "s2", "s1"}, {"s2", "s3", "s1"}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			sim.Tell(t, twoUnits, func(s *sim.Story) {
				o, e := &operator{Story: s}, newEditor(s)
				images := history(o, e)
				for _, name := range order {
					expectAll(o, e, images)
					reader := o.open(name)
					o.delete(name)
					delete(images, name)
					s.ExpectError("a read of a deleted snapshot", reader.Read(make([]byte, block), 0), nbd.EIO)
				}
				e.check(true)
				o.expectNoStrayLayers()
				s.Whole()
			})
		})
	}
}

func TestAResyncAndAMoveCarryEveryLayer(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		first := e.edit(change{0, volumeSize, 'z'})
		old := o.snapshot()
		e.edit(change{0, 3 * block, 'y'})
		s.Must(s.Kill(s.B))
		e.edit(change{block, block, 0})
		images := history(o, e)
		images[old] = first
		s.ResyncSecondary()
		s.Whole()
		s.DrainAway(s.A)
		s.DrainAway(s.B)
		s.Whole()
		expectAll(o, e, images)
	})
}

func TestALayerIsMergedWhileItsUnitMoves(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		images := history(o, e)
		s.MoveSlowly(s.A)
		time.Sleep(4 * time.Second)
		o.delete("s2")
		delete(images, "s2")
		if s.Unit().MovingTo == "" {
			s.Fatal("the move ended before the merge")
		}
		s.DrainAway(s.A)
		s.Whole()
		expectAll(o, e, images)
	})
}

func TestATrimHidesWhatALearnerHasYetToGet(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		image := e.edit(change{0, 5 * sim.MiB, 'a'})
		name := o.snapshot()
		s.MoveSlowly(s.A)
		time.Sleep(2 * time.Second)
		e.edit(change{0, volumeSize, 0})
		s.DrainAway(s.A)
		s.Whole()
		expectAll(o, e, map[string][]byte{name: image})
	})
}

func TestAHalfFilledCopyHasTheTableAndTheNewestLayers(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		for _, with := range []byte("ab") {
			e.edit(change{0, volumeSize, with})
			o.snapshot()
		}
		e.edit(change{0, volumeSize, 'c'})
		target := s.MoveSlowly(s.A)
		time.Sleep(4 * time.Second)
		half, err := store.Open(s.Disk(target).Crash(), store.Options{})
		s.Must(err)
		layers, held := half.Layers(s.Record().ID).Layers, half.LayerBytes(s.Record().ID)
		s.Must(half.Close())
		if len(layers) != 2 || len(held) != 1 || held[layers.Top()] == 0 {
			s.Fatalf("the target has the layers %v, which hold %v", layers, held)
		}
	})
}

func TestTheScrubRepairsABlockThatOnlyASnapshotHas(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		images := history(o, e)
		e.edit(change{0, volumeSize, 'z'})
		time.Sleep(5 * time.Second)
		s.Rot(s.B, sim.BlockOf('e'))
		s.Set("scrub-every", "10s")
		time.Sleep(30 * time.Second)
		s.Whole()
		s.Must(s.Kill(s.A))
		expectAll(o, e, images)
	})
}

func TestABlockThatIsRottenInEveryCopyNeverShowsAnOlderLayer(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		before := e.edit(change{0, volumeSize, 'a'})
		name := o.snapshot()
		e.edit(change{block, block, 'b'}, change{3 * block, block, 'c'})
		time.Sleep(5 * time.Second)
		s.Rot(s.A, sim.BlockOf('b'))
		s.Rot(s.B, sim.BlockOf('b'))
		s.Rot(s.A, sim.BlockOf('c'))
		o.expect(name, before)
		s.Must(o.beginDelete(name))
		for range 20 {
			s.ExpectError("a read", e.c.Read(make([]byte, 2*block), 0), nbd.EIO)
			time.Sleep(200 * time.Millisecond)
		}
		s.Await("the deletion", o.pruned)
		s.ExpectError("a read", e.c.Read(make([]byte, 2*block), 0), nbd.EIO)
		e.edit(change{block, block, 'd'})
		e.check(true)
		s.Whole()
	})
}

func TestALateLeaderBeginsNoLayer(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o := &operator{Story: s}
		newEditor(s).edit(change{0, volumeSize, 'a'})
		id := o.begin()
		time.Sleep(3 * time.Second)
		s.Await("the pending snapshot to be forgotten", o.pruned)
		if code := o.cut(id, 0); code != wire.NotFound {
			s.Fatalf("the cut of a snapshot that was deleted gave %v", code)
		}
	})
}

func TestSixtyFourSnapshotsAreTheLimit(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		first := e.edit(change{0, sim.MiB, 'a'})
		for i := range int64(cluster.MaxSnapshots) {
			o.snapshot()
			e.edit(change{3 * i * block, 2 * block, byte('b' + i)})
		}
		o.expectRefusal(o.create("more", 0), "has the 64 snapshots that it may")
		s.Must(o.beginDelete("s2"))
		o.snapshot()
		expectAll(o, e, map[string][]byte{"s1": first})
	})
}

// No write reaches a block that only snapshots have, so a merge that waited for one would wait for ever.
func TestARottenBlockThatOnlySnapshotsHaveStopsNoDeletion(t *testing.T) {
	for name, layers := range map[string][2][]change{
		"in the upper layer": {{{0, sim.MiB, 'a'}}, {{0, block, 'x'}}},
		"in the lower layer": {{{0, block, 'x'}}, {{block, sim.MiB, 'a'}}},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				o, e := &operator{Story: s}, newEditor(s)
				for _, changes := range layers {
					e.edit(changes...)
					o.snapshot()
				}
				e.edit(change{0, block, 'c'})
				time.Sleep(time.Minute / 3)
				s.Rot(s.A, sim.BlockOf('x'))
				s.Rot(s.B, sim.BlockOf('x'))
				o.delete("s1")
				s.ExpectAt(o.open("s2"), map[int64]byte{0: sim.Failing, block: 'a'})
				o.delete("s2")
				e.check(true)
				s.Whole()
			})
		})
	}
}

func TestAMergeCopiesNoRottenBlock(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		e.edit(change{0, block, 'x'})
		name := o.snapshot()
		e.edit(change{block, block, 'y'})
		time.Sleep(time.Minute / 3)
		for _, server := range []string{s.A, s.B} {
			s.Rot(server, sim.BlockOf('x'))
			s.Rot(server, sim.BlockOf('y'))
		}
		s.Must(o.beginDelete(name))
		s.Await("a note", func() bool { return s.Noted("a block that no copy can read") })
		s.ExpectAt(e.c, map[int64]byte{0: sim.Failing, block: sim.Failing})
		if o.pruned() {
			s.Fatal("the layer is gone")
		}
		e.edit(change{0, 2 * block, 'c'})
		s.Await("the deletion", o.pruned)
		e.check(true)
	})
}

// rotOnBothSides spoils, on both copies, a block from before s1 and one from after it. Only s2 shows both.
func rotOnBothSides(o *operator, e *editor) {
	for i, b := range []byte("xy") {
		e.edit(change{int64(i) * block, block, b})
		o.snapshot()
		time.Sleep(time.Minute / 3)
		o.Rot(o.A, sim.BlockOf(b))
		o.Rot(o.B, sim.BlockOf(b))
	}
	e.edit(change{0, 2 * block, 'c'})
}

func TestRottenBlocksOnBothSidesOfASnapshotStopNoDeletion(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		rotOnBothSides(o, e)
		s.Must(o.beginDelete("s1"))
		s.Must(o.beginDelete("s2"))
		time.Sleep(time.Minute / 3)
		e.check(true)
		if !o.pruned() {
			s.Fatal("the deletions wait for blocks that nothing shows")
		}
		s.Whole()
	})
}
