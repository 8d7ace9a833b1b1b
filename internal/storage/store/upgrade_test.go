package store

import (
	"archive/zip"
	"io/fs"
	"path"
	"slices"
	"sync"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/disk"
)

// Commit 54d7575 made these folders from storedOps. In "mid-turn" it was killed with batches to replay in both journal files.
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

// upgrade checks unit 1 of each folder in an archive, and has restIsWhole check the others.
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
		do(t, s, write(3, 0, 20, 7))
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
