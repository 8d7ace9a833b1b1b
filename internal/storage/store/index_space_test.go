package store

import (
	"archive/zip"
	"errors"
	"io/fs"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

const (
	gib = 1 << 30
	// cloneUnit is a clone's, and unit 1 is some other volume's.
	cloneUnit = 2
)

var beginClone = Op{Kind: SetState, Unit: cloneUnit, Layers: &cluster.LayerTable{Inherited: cluster.MaxUnitSize}}

func trimOfClone(off, length int64) Op {
	n := uint64(off/blockSize + 1)
	return Op{Kind: Zero, Unit: cloneUnit, Offset: off, Length: length, Leaves: Zeroed, Version: Version(n), Head: cluster.Head{Seq: n}}
}

// promptly is try, in a bubble, for an op that must not wait for space.
func promptly(t *testing.T, s *Store, op Op) error {
	t.Helper()
	done := make(chan error, 1)
	go func() { done <- try(s, op) }()
	select {
	case err := <-done:
		return err
	case <-time.After(time.Minute):
		t.Fatalf("an op of kind %d hangs, and Usage is %+v", op.Kind, s.Usage())
		return nil
	}
}

// trimLittle takes more of the journal than its files own, and frees one block.
func trimLittle(t *testing.T, s *Store) {
	t.Helper()
	for range 3 * minJournalSize / disk.Alignment {
		must(t, promptly(t, s, Op{Kind: Zero, Unit: 1, Length: blockSize, Version: 1}))
	}
}

func TestTrimsOfACloneHangNoFullStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		m.SetCapacity(48 * mib)
		s := open(t, m, Options{})
		do(t, s, beginClone)
		fill(t, s, ChunkBlocks)
		var err error
		for off := int64(0); off < cluster.MaxUnitSize && err == nil; off += gib {
			err = promptly(t, s, trimOfClone(off, gib))
		}
		if !errors.Is(err, ErrNoSpace) {
			t.Errorf("trims whose entries would take thrice the disk gave %v", err)
		}
		time.Sleep(2 * checkpointAfter)
		trimLittle(t, s)
		must(t, promptly(t, s, Op{Kind: Drop, Unit: 1}))
	})
}

// Each round replaces every entry, so the index file must be rewritten again and again.
func TestAFullStoreKeepsRoomToRewriteItsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		m.SetCapacity(80 * mib)
		s := open(t, m, Options{})
		trim := trimOfClone(0, 128*gib)
		do(t, s, beginClone, trim)
		time.Sleep(3 * checkpointAfter)
		for off := int64(0); !s.Usage().Full; off += chunkSize {
			do(t, s, write(1, off, ChunkBlocks, 2))
		}
		for round := range 12 {
			for off := int64(0); off < trim.Length; off += 16 * gib {
				must(t, promptly(t, s, trimOfClone(off, 16*gib)))
				time.Sleep(3 * checkpointAfter)
			}
			if s.Usage().Spent {
				t.Fatalf("after %d rounds there is no room for overwrites", round)
			}
		}
		trimLittle(t, s)
	})
}

// hungDisk returns what commit c42e6f0d left of a store with 16 chunks in unit 1, and 6 MiB to spare. It trimmed
// 160 GiB of a clone, and then a block of unit 1 until the journal was full too. No byte of the disk is free.
func hungDisk(t *testing.T) *disk.Mem {
	archive, err := zip.OpenReader("testdata/format-4-hung.zip")
	must(t, err)
	defer func() { must(t, archive.Close()) }()
	m := disk.NewMem(1)
	for _, file := range archive.File {
		data, err := fs.ReadFile(archive, file.Name)
		must(t, err)
		must(t, disk.WriteFile(m, file.Name, data))
		if strings.HasPrefix(file.Name, "data-") { // the archive has no holes
			f, err := m.Open(file.Name)
			must(t, err)
			must(t, errors.Join(f.Punch(2*chunkSize, int64(len(data))-2*chunkSize), f.Sync(), f.Close()))
		}
	}
	m.SetCapacity(m.Used())
	return m
}

func TestAStoreThatItsIndexHadHungRecovers(t *testing.T) {
	cures := map[string]func(*testing.T, *Store){
		"a trim": func(t *testing.T, s *Store) {
			must(t, promptly(t, s, Op{Kind: Zero, Unit: 1, Offset: 2 * chunkSize, Length: gib}))
		},
		"a deletion": func(t *testing.T, s *Store) { must(t, promptly(t, s, Op{Kind: Drop, Unit: cloneUnit})) },
		"an upgrade": func(_ *testing.T, s *Store) { s.Allow(cluster.NewestLevel) },
	}
	for name, cure := range cures {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := hungDisk(t)
				capacity := m.Used()
				s := open(t, m, Options{})
				trimLittle(t, s)
				must(t, s.Close())
				m = m.Crash()
				m.SetCapacity(capacity)
				s = open(t, m, Options{})
				settle()
				if !s.Usage().Spent {
					t.Errorf("with its index unsaved, Usage is %+v", s.Usage())
				}
				cure(t, s)
				time.Sleep(3 * checkpointAfter)
				if s.Usage().Spent {
					t.Errorf("after that, Usage is %+v", s.Usage())
				}
				trimLittle(t, s)
				s = open(t, m.Crash(), Options{})
				holds(t, s, write(1, chunkSize, ChunkBlocks, 2<<16))
				if name != "a deletion" && s.Zeroed(cloneUnit, 160*RegionChunks-1) != fullMask {
					t.Error("a trim of the clone is lost")
				}
			})
		})
	}
}
