package snapshots

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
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
	seeds    = flag.Uint64("prefix-seeds", 3, "how many seeds TestEverySnapshotIsAPrefix runs")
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
func history(l *leader, e *editor) map[cluster.SnapshotID][]byte {
	images := map[cluster.SnapshotID][]byte{}
	for _, changes := range [][]change{
		{{0, 5 * sim.MiB, 'a'}},
		{{block, 2 * block, 'b'}, {sim.MiB, sim.MiB, 'c'}, {2 * sim.MiB, 2 * sim.MiB, 0}, {8 * block, block, 0}},
		{{2*block + 9, 100, 'd'}, {2 * sim.MiB, block, 'e'}, {4 * sim.MiB, sim.MiB - block, 'f'}, {5 * sim.MiB, block, 'g'}},
	} {
		image := e.edit(changes...)
		images[l.snapshot()] = image
	}
	e.edit(change{sim.MiB + block, block, 0}, change{0, block, 'h'})
	return images
}

func expectAll(l *leader, e *editor, images map[cluster.SnapshotID][]byte) {
	l.Helper()
	e.check(true)
	for id, image := range images {
		l.expect(id, image)
	}
}

func TestDeletingASnapshotChangesNoOther(t *testing.T) {
	t.Parallel()
	for _, order := range [][]cluster.SnapshotID{{1, 2, 3}, {3, 2, 1}, {2, 3, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			sim.Tell(t, twoUnits, func(s *sim.Story) {
				l, e := &leader{Story: s}, newEditor(s)
				images := history(l, e)
				for _, id := range order {
					expectAll(l, e, images)
					l.delete(id)
					delete(images, id)
					if _, code := l.readChunk(id, 0); code != wire.NotFound {
						s.Fatalf("a deleted snapshot gave %v", code)
					}
				}
				e.check(true)
				s.Whole()
			})
		})
	}
}

func TestAResyncAndAMoveCarryEveryLayer(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		l, e := &leader{Story: s}, newEditor(s)
		first := e.edit(change{0, volumeSize, 'z'})
		old := l.snapshot()
		e.edit(change{0, 3 * block, 'y'})
		s.Must(s.Kill(s.B))
		e.edit(change{block, block, 0})
		images := history(l, e)
		images[old] = first
		s.ResyncSecondary()
		s.Whole()
		s.DrainAway(s.A)
		s.DrainAway(s.B)
		s.Whole()
		expectAll(l, e, images)
	})
}

func TestALayerIsMergedWhileItsUnitMoves(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		l, e := &leader{Story: s}, newEditor(s)
		images := history(l, e)
		s.MoveSlowly(s.A)
		time.Sleep(4 * time.Second)
		l.delete(2)
		delete(images, 2)
		if s.Unit().MovingTo == "" {
			s.Fatal("the move ended before the merge")
		}
		s.DrainAway(s.A)
		s.Whole()
		expectAll(l, e, images)
	})
}

func TestATrimHidesWhatALearnerHasYetToGet(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		l, e := &leader{Story: s}, newEditor(s)
		image := e.edit(change{0, 5 * sim.MiB, 'a'})
		id := l.snapshot()
		s.MoveSlowly(s.A)
		time.Sleep(2 * time.Second)
		e.edit(change{0, volumeSize, 0})
		s.DrainAway(s.A)
		s.Whole()
		expectAll(l, e, map[cluster.SnapshotID][]byte{id: image})
	})
}

func TestAHalfFilledCopyHasTheTableAndTheNewestLayers(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		l, e := &leader{Story: s}, newEditor(s)
		for _, with := range []byte("ab") {
			e.edit(change{0, volumeSize, with})
			l.snapshot()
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
		l, e := &leader{Story: s}, newEditor(s)
		images := history(l, e)
		e.edit(change{0, volumeSize, 'z'})
		time.Sleep(5 * time.Second)
		s.Rot(s.B, sim.BlockOf('e'))
		s.Set("scrub-every", "10s")
		time.Sleep(30 * time.Second)
		s.Whole()
		s.Must(s.Kill(s.A))
		expectAll(l, e, images)
	})
}

func TestABlockThatIsRottenInEveryCopyNeverShowsAnOlderLayer(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		l, e := &leader{Story: s}, newEditor(s)
		before := e.edit(change{0, volumeSize, 'a'})
		id := l.snapshot()
		e.edit(change{block, block, 'b'}, change{3 * block, block, 'c'})
		time.Sleep(5 * time.Second)
		s.Rot(s.A, sim.BlockOf('b'))
		s.Rot(s.B, sim.BlockOf('b'))
		s.Rot(s.A, sim.BlockOf('c'))
		l.expect(id, before)
		for range 20 { // the merge waits for the block, which a copy may yet read
			if err := e.c.Read(make([]byte, 2*block), 0); err == nil || l.deleted(id) {
				s.Fatalf("the read gave %v, or the layer is gone", err)
			}
		}
		e.edit(change{block, block, 'd'})
		l.delete(id)
		e.check(true)
		s.Whole()
	})
}

func TestALateLeaderBeginsNoLayer(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		l := &leader{Story: s}
		newEditor(s).edit(change{0, volumeSize, 'a'})
		l.delete(1)
		if _, err := l.try(0); !errors.Is(err, wire.NotFound) {
			s.Fatalf("the cut of a snapshot that was deleted gave %v", err)
		}
	})
}

func TestSixtyFourSnapshotsAreTheLimit(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		l, e := &leader{Story: s}, newEditor(s)
		first := e.edit(change{0, sim.MiB, 'a'})
		for i := range int64(cluster.MaxSnapshots) {
			l.snapshot()
			e.edit(change{3 * i * block, 2 * block, byte('b' + i)})
		}
		if _, err := l.try(0); !errors.Is(err, wire.NoSpace) {
			s.Fatalf("one more gave %v", err)
		}
		expectAll(l, e, map[cluster.SnapshotID][]byte{1: first})
	})
}

func randomChange(dice *rand.Rand) change {
	c := change{at: dice.Int64N(volumeSize/block-8) * block, size: (1 + dice.Int64N(8)) * block, with: byte(dice.IntN(255) + 1)}
	c.size = min(c.size, sim.MiB-c.at%sim.MiB) // so that it is one write to one unit
	switch kind := dice.IntN(40); {
	case kind == 0:
		c.at, c.size = c.at/sim.MiB*sim.MiB, sim.MiB
	case kind == 1:
		c = change{c.at / (volumeSize / 2) * (volumeSize / 2), 2 * sim.MiB, 0}
	case kind < 6:
		c.with = 0
	case kind < 9:
		c.at, c.size = c.at+7, 100
	}
	return c
}

// TestEverySnapshotIsAPrefix has one writer go from unit to unit while snapshots come and go, and servers fail.
func TestEverySnapshotIsAPrefix(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("two copies/", seed), func(t *testing.T) {
			sim.Tell(t, twoUnits, func(s *sim.Story) { prefixes(s, seed) })
		})
		t.Run(fmt.Sprint("three copies/", seed), func(t *testing.T) {
			sim.TellOfThree(t, sim.FourRacks, twoUnits, func(s *sim.Story) { prefixes(s, seed) })
		})
	}
}

// taken is a snapshot. It must have the changes that were acknowledged before it, and none that was sent after it.
type taken struct {
	id          cluster.SnapshotID
	least, most int64
}

func prefixes(s *sim.Story, seed uint64) {
	l, e := &leader{Story: s}, newEditor(s)
	dice, changes := rand.New(rand.NewPCG(seed, 1)), make([]change, 1<<16)
	for i := range changes {
		changes[i] = randomChange(dice)
	}
	e.edit(changes[0])
	var acked atomic.Int64
	var over atomic.Bool
	var others sync.WaitGroup
	defer others.Wait()
	defer over.Store(true)
	others.Go(func() {
		for i := int64(1); !over.Load(); i++ {
			acked.Store(i)
			if err := changes[i].send(e.c); err != nil {
				s.Errorf("change %d: %v", i, err)
				return
			}
			changes[i].applyTo(e.image)
			time.Sleep(time.Duration(i%4) * 3 * time.Millisecond)
		}
	})
	others.Go(func() { failServers(l, rand.New(rand.NewPCG(seed, 2)), &over) })

	var ready []taken
	var doomed []cluster.SnapshotID
	var made, refused int
	for end := time.Now().Add(25 * time.Second); time.Now().Before(end); time.Sleep(time.Duration(dice.IntN(100)) * time.Millisecond) {
		switch {
		case len(doomed) > 0 && l.deleted(doomed[0]):
			doomed = doomed[1:]
		case len(doomed) == 0 && len(ready) > 12:
			i := max(dice.IntN(len(ready)), dice.IntN(2)*(len(ready)-1))
			doomed, ready = append(doomed, ready[i].id), slices.Delete(ready, i, i+1)
		case len(doomed)+len(ready) < 20:
			least := acked.Load()
			id, err := l.try(time.Duration(dice.IntN(4)/3) * 50 * time.Millisecond) // a long pause outlasts the hold
			if err == nil {
				made, ready = made+1, append(ready, taken{id, least, acked.Load() + 1})
			} else {
				refused, doomed = refused+1, append(doomed, id)
			}
		}
	}
	over.Store(true)
	others.Wait()
	for _, id := range doomed {
		l.delete(id)
	}
	s.Whole()
	e.check(true)
	image, n := make([]byte, volumeSize), int64(0)
	for _, snapshot := range ready {
		got := l.read(snapshot.id)
		for ; n < snapshot.least || !bytes.Equal(got, image); n++ {
			if n >= snapshot.most {
				s.Fatalf("snapshot %d holds no prefix of %d to %d changes", snapshot.id, snapshot.least, snapshot.most)
			}
			changes[n].applyTo(image)
		}
	}
	if made < 20 || refused == 0 {
		s.Fatalf("%d snapshots were made and %d refused, which tests too little", made, refused)
	}
}

// failServers stops one server of the volume at a time, and waits for its units to be whole again.
func failServers(l *leader, dice *rand.Rand, over *atomic.Bool) {
	for !over.Load() {
		time.Sleep(time.Duration(1000+dice.IntN(2000)) * time.Millisecond)
		victim := l.units()[dice.IntN(2)].primary
		err := l.Stop(victim, dice.IntN(2) == 0)
		time.Sleep(time.Duration(dice.IntN(1500)) * time.Millisecond)
		if err := errors.Join(err, l.Start(victim)); err != nil {
			l.Error(err)
		}
		for !over.Load() && slices.ContainsFunc(l.units(), func(u placedUnit) bool { return !u.AllCurrent() }) {
			time.Sleep(100 * time.Millisecond)
		}
	}
}
