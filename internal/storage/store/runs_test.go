package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// openNewest opens a store, in a bubble, and has it take the newest format.
func openNewest(t *testing.T, m *disk.Mem) *Store {
	s := open(t, m, Options{})
	s.Allow(cluster.NewestLevel)
	synctest.Wait()
	return s
}

func blankChunk(number int64, version Version) Op {
	return Op{Kind: SetChunk, Unit: cloneUnit, Offset: number * chunkSize, Version: version, Zeroed: fullMask}
}

func TestAnEmptyCloneTakesNextToNoRoom(t *testing.T) {
	const regions = 16
	table, _ := beginClone.Layers.Begin(1)
	top := table.Layers.Top().At(0)
	var copied []Op
	for i := range int64(regions * RegionChunks) {
		copied = append(copied, blankChunk(top/chunkSize+i^5, 7)) // a little out of order
	}
	for name, ops := range map[string][]Op{"trimmed": {trimOfClone(top, regions*gib)}, "copied": copied} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				s := openNewest(t, m)
				do(t, s, Op{Kind: SetState, Unit: cloneUnit, Layers: &table})
				do(t, s, ops...)
				must(t, s.Close())
				s = open(t, m, Options{})
				entries := 0
				for _, r := range s.index.units[cloneUnit].regions {
					entries += cap(r.entries)
				}
				sums, err := s.blocks.sums.Size()
				must(t, err)
				if taken := sums + s.space.indexFile.Load(); taken > indexStep || s.Usage().Used > blockSize || entries > 8*regions {
					t.Errorf("it takes %d bytes of the disk and %d entries, and counts as %d bytes", taken, entries, s.Usage().Used)
				}
			})
		})
	}
}

func TestATrimOfACloneFillsNoLogOfChanges(t *testing.T) {
	s := open(t, disk.NewMem(1), Options{})
	do(t, s, beginClone, write(cloneUnit, 0, 2, 1<<16), write(cloneUnit, chunkSize, 2, 2<<16))
	do(t, s, Op{Kind: SetState, Unit: cloneUnit, Log: BeginLog}, write(cloneUnit, 0, 1, 3<<16), trimOfClone(0, gib))
	do(t, s, write(cloneUnit, 0, 1, 4<<16), write(cloneUnit, chunkSize, 1, 5<<16))
	if listed := len(s.index.units[cloneUnit].changes.Chunks); listed != 2 {
		t.Errorf("the log lists %d chunks", listed)
	}
	for chunk := range int64(2) {
		for _, c := range s.Changes(cloneUnit, chunk) {
			if c.Base == Version(chunk+1)<<16 && c.Blocks != fullMask {
				t.Errorf("a copy that missed the trim of chunk %d would be sent only %d blocks", chunk, c.Blocks.Count())
			}
		}
	}
}

// cloneModel is the version and the covered blocks of each chunk in a clone's first two regions.
type cloneModel [2 * RegionChunks]struct {
	version Version
	covered Mask
}

func observeClone(t *testing.T, s *Store) (seen cloneModel) {
	versions := [...][]Version{s.Versions(cloneUnit, 0), s.Versions(cloneUnit, 1)}
	for chunk := int64(0); chunk < int64(len(seen)); {
		covered, next, err := s.Written(cloneUnit, 0, 0, chunk)
		must(t, err)
		seen[chunk].version, seen[chunk].covered = VersionIn(versions[chunk/RegionChunks], chunk), covered
		chunk = next
	}
	return seen
}

// change draws an op that makes, cuts or joins runs, and applies it to the model.
func (c *cloneModel) change(r *rand.Rand) Op {
	first, version := RegionChunks-20+r.Int64N(40), Version(1+r.IntN(3))
	op := Op{Kind: Zero, Unit: cloneUnit, Offset: first * chunkSize, Length: (1 + r.Int64N(20)) * chunkSize, Leaves: Zeroed, Version: version}
	covered := fullMask
	switch r.IntN(6) {
	case 0:
		op = blankChunk(first, version)
	case 1:
		op.Leaves, version, covered = Holes, 0, Mask{}
	case 2:
		op.Length, covered = blockSize, c[first].covered.Or(Span(0, 1))
	case 3:
		op, covered = write(cloneUnit, op.Offset, 1, uint64(version)), c[first].covered.Or(Span(0, 1))
	}
	for i := range max(op.Length/chunkSize, 1) {
		c[first+i].version, c[first+i].covered = version, covered
	}
	return op
}

func TestRunsAreCutJoinedAndSavedInEitherFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, r := disk.NewMem(1), rand.New(rand.NewPCG(1, 2))
		s := open(t, m, Options{})
		do(t, s, beginClone)
		var want cloneModel
		for step := range 2000 {
			if step >= 500 {
				s.Allow(cluster.NewestLevel)
			}
			do(t, s, want.change(r))
			switch dice := r.IntN(50); {
			case dice == 0:
				m = m.Crash()
				must(t, s.Close())
				s = open(t, m, Options{})
			case dice < 10:
				time.Sleep(3 * checkpointAfter)
			}
			if observeClone(t, s) != want {
				t.Fatalf("step %d: the clone is not as its ops left it", step)
			}
		}
	})
}

func TestFormat4OutlastsAPowerLossAtEachStepOfItsUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := hungDisk(t)
		var mu sync.Mutex
		var crashes []*disk.Mem
		m.Observe(func() {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, m.Crash())
		})
		s := openNewest(t, m)
		time.Sleep(3 * checkpointAfter)
		do(t, s, blankChunk(200*RegionChunks, 9))
		must(t, s.Close())
		for step, crashed := range append(crashes, m.Crash()) {
			s := open(t, crashed, Options{})
			holds(t, s, write(1, chunkSize, ChunkBlocks, 2<<16))
			for n := range int64(160) {
				want := slices.Repeat([]Version{trimOfClone(n*gib, gib).Version}, RegionChunks)
				if !slices.Equal(s.Versions(cloneUnit, n), want) || s.Zeroed(cloneUnit, n*RegionChunks+5) != fullMask {
					t.Fatalf("step %d: region %d of the clone is not as it was trimmed", step, n)
				}
			}
			must(t, s.Close())
		}
	})
}

// Until the level allows more, the last release must be able to read all that is stored.
func TestAStoreKeepsToFormat4UntilItIsAllowedMore(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	s.Allow(6)
	do(t, s, beginClone, trimOfClone(0, gib), blankChunk(RegionChunks, 9))
	copied := s.index.lookup(cloneUnit, RegionChunks)
	must(t, s.Close())
	saved, err := readManifest(m)
	if err != nil || saved.version != 4 || saved.indexSize < RegionChunks*80 || !copied.hasSlot() {
		t.Errorf("the manifest is %+v (%v), and the copied chunk has slot %d", saved, err, copied.slot)
	}
}
