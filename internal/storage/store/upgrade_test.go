package store

import (
	"archive/zip"
	"io/fs"
	"path"
	"slices"
	"sync"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

// Commit 54d7575 made these directories from storedOps. In "mid-turn" it was killed with batches to replay in both journal files.
func TestFormat2OutlastsAPowerLossAtEachStepOfItsUpgrade(t *testing.T) {
	upgrade(t, "testdata/format-2.zip", []string{"closed", "power-loss", "mid-turn"}, func(*Store) bool { return true })
}

// format3Ops is what commit b302a5a5 did to unit 2 after each life's storedOps: all that its format added.
func format3Ops(life uint64) []Op {
	head := func(n uint64) cluster.Head { return cluster.Head{Epoch: cluster.Epoch(life + 1), Seq: life*10 + n} }
	first, second := write(2, 0, 8, (life+5)<<20), write(2, 2*blockSize, 1, (life+7)<<20)
	first.Head, first.Writer = head(1), writers.Stamp{Generation: 4, Seq: life + 1, Mark: 99}
	first.Terms = &cluster.Terms{{Since: cluster.Epoch(life + 1), Wrote: true}}
	second.Head, second.Unagreed = head(2), 1
	return []Op{
		first, {Kind: SetState, Unit: 2, Head: head(1), Log: BeginLog}, second,
		{Kind: SetChunk, Unit: 2, Offset: int64(life+1) * chunkSize, Version: 8, Head: head(2), Bad: Span(3, 2), Proofs: []Proof{{7, fullMask}}},
	}
}

func TestFormat3OutlastsAPowerLossAtEachStepOfItsUpgrade(t *testing.T) {
	ops := slices.Concat(format3Ops(0), format3Ops(1))
	var want *modelUnit
	for _, op := range ops {
		want = want.after(op)
	}
	fresh := open(t, disk.NewMem(1), Options{})
	do(t, fresh, ops...)
	upgrade(t, "testdata/format-3.zip", []string{"closed", "killed", "power-loss"}, func(s *Store) bool {
		got, err := observe(s, 2)
		if err != nil {
			return false
		}
		got.writers.Written = want.writers.Written // that format's tables had none
		return got.equal(want) && slices.Equal(s.Terms(2), fresh.Terms(2)) && slices.Equal(s.Changes(2, 0), fresh.Changes(2, 0)) &&
			s.Missing(2, 1).equal(fresh.Missing(2, 1)) && s.Missing(2, 2).equal(fresh.Missing(2, 2))
	})
}

// fencedStamp is a write whose writer format5Ops fences.
var fencedStamp = writers.Stamp{Generation: 1, Seq: 1, LowWater: 1, Mark: 7, Shared: true}

// format5Ops is what commit ca46262b did after each life's storedOps: runs of blank chunks, cut by a write, and a fenced writer.
func format5Ops(life int64) []Op {
	var table writers.Table
	table.Record(fencedStamp)
	fenced := Op{Kind: SetState, Unit: 4 + cluster.UnitID(life), Head: cluster.Head{Epoch: 1, Seq: 1},
		Writers: new(table.BehindKeeping(&cluster.Fence{Horizon: 2}))}
	return []Op{beginClone, trimOfClone(life*gib, gib), blankChunk(2*RegionChunks+life, 9),
		write(cloneUnit, life*gib+3*chunkSize, 1, 5<<16), fenced}
}

func TestFormat5OutlastsAPowerLossAtEachStepOfItsUpgrade(t *testing.T) {
	upgrade(t, "testdata/format-5.zip", []string{"closed", "killed", "power-loss"}, func(s *Store) bool {
		for life := range int64(2) {
			ops := format5Ops(life)
			trim, blank, written, fenced := ops[1], ops[2], ops[3], ops[4]
			versions := slices.Repeat([]Version{trim.Version}, RegionChunks)
			versions[3] = written.Version
			holds(t, s, written)
			trimmed := slices.Equal(s.Versions(cloneUnit, life), versions) && s.Zeroed(cloneUnit, life*RegionChunks+5) == fullMask
			copied := s.Versions(cloneUnit, 2)[life] == blank.Version && s.Zeroed(cloneUnit, 2*RegionChunks+life) == fullMask
			_, table := s.State(fenced.Unit)
			if !trimmed || !copied || table.Fate(fencedStamp, 1) != writers.Landed {
				return false
			}
		}
		return true
	})
}

// upgrade checks unit 1 of each directory in an archive, and has restIsWhole check the others.
func upgrade(t *testing.T, file string, endings []string, restIsWhole func(*Store) bool) {
	var want *modelUnit
	for _, ops := range storedOps() {
		for _, op := range ops {
			want = want.after(op)
		}
	}
	archive, err := zip.OpenReader(file)
	must(t, err)
	defer func() { must(t, archive.Close()) }()
	for _, ending := range endings {
		m := disk.NewMem(1)
		names, err := fs.Glob(archive, ending+"/*")
		must(t, err)
		for _, name := range names {
			data, err := fs.ReadFile(archive, name)
			must(t, err)
			must(t, disk.WriteFile(m, path.Base(name), data))
		}
		var mu sync.Mutex
		var crashes []*disk.Mem
		m.Observe(func() {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, m.Crash())
		})
		s := open(t, m, Options{})
		s.Allow(cluster.NewestLevel)
		do(t, s, write(30, 0, 20, 7))
		must(t, s.Close())
		for i, crashed := range append(crashes, m.Crash()) {
			s := open(t, crashed, Options{})
			if got, err := observe(s, 1); err != nil || !got.equal(want) || !restIsWhole(s) {
				t.Fatalf("%s, step %d: the unit is not what was stored (%v)", ending, i, err)
			}
			must(t, s.Close())
		}
	}
}
