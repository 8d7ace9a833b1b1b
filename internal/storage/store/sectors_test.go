package store

import (
	"errors"
	"reflect"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// killedAfter returns what a kill leaves of a store that has taken these ops, one in each batch, and where the last batch lies.
func killedAfter(t *testing.T, ops ...Op) (m *disk.Mem, from, to int64) {
	m = disk.NewMem(1)
	s := open(t, m, Options{})
	for _, op := range ops {
		do(t, s, op)
		r := record{Op: op}
		must(t, r.prepare())
		from, to = to, to+int64(framedSize(len(r.appendTo(nil))))
	}
	return m.Clone(), from, to
}

func TestZerosInTheLastBatchAreNotTakenForATornWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		used, from, to := killedAfter(t, write(1, 0, 1, 100), write(1, 0, 1, 200))
		for _, size := range []int64{sectorSize, disk.Alignment, to - from} {
			for off := from; off < to; off += size {
				m := used.Clone()
				change(t, m, journalName(0), overwrite(off, make([]byte, size)))
				if s, err := Open(m, Options{}); err == nil {
					t.Errorf("with %d zeros at byte %d of the last batch, the store opens", size, off-from)
					must(t, s.Close())
				} else if !errors.Is(err, ErrDamaged) {
					t.Error(err)
				}
			}
		}
	})
}

func TestBadSectorOutsideTheBatchesStopsNoStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op := write(1, 0, 1, 100)
		killed, _, end := killedAfter(t, op)
		closed := killed.Clone()
		must(t, open(t, closed, Options{}).Close())
		for _, c := range []struct {
			used    *disk.Mem
			file    int
			off     int64
			sectors int64
		}{
			{killed, 0, end, 1}, {killed, 1, 0, 1}, {killed, 0, end + disk.Alignment, 8}, {killed, 1, 1 << 20, 8},
			{closed, 0, 0, 8}, {closed, 0, end, 8}, {closed, 1, 0, 8},
		} {
			m := c.used.Clone()
			for i := range c.sectors {
				m.BreakSector(journalName(c.file), c.off+i*sectorSize, 0)
			}
			s, later := open(t, m, Options{}), write(2, 0, 3, 200)
			do(t, s, later)
			for _, s := range []*Store{s, open(t, m.Crash(), Options{})} {
				holds(t, s, op)
				holds(t, s, later)
			}
		}
	})
}

func TestUnreadableBatchIsNeverSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		used, from, to := killedAfter(t, write(1, 0, 1, 100), write(1, 0, 1, 200))
		for _, sectors := range []int64{1, (to - from) / sectorSize} {
			m := used.Clone()
			for i := range sectors {
				m.BreakSector(journalName(0), from+i*sectorSize, 0)
			}
			if _, err := Open(m, Options{}); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
				t.Errorf("with %d unreadable sectors in the last batch, Open gives %v", sectors, err)
			}
		}
	})
}

// sharingAPage returns writes of the chunks whose checksums are in the first page.
func sharingAPage() (ops []Op) {
	for i := range int64(pageSlots) {
		ops = append(ops, write(1, i*chunkSize, ChunkBlocks, uint64(i+1)<<16))
	}
	return ops
}

func badBlocks(s *Store, chunk int64) CorruptError {
	bad := &CorruptError{}
	_ = errors.As(s.Read(1, chunk*chunkSize, make([]byte, chunkSize)), &bad)
	bad.Found = nil // which TestAReadTellsWhatABlockWithABadChecksumHolds checks
	return *bad
}

func TestBadSectorOfChecksumsCostsOnlyThose(t *testing.T) {
	const perSector = sectorSize / sumSize
	for name, op := range map[string]Op{"held": write(1, 0, 1, 100), "larger": write(1, 0, 2*maxHeldWrite, 100)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, chunks := disk.NewMem(1), sharingAPage()
				s := reopened(t, m, chunks...)
				m.BreakSector(sumsName, 0, 0)
				do(t, s, op)
				time.Sleep(2 * heldTime)
				holds(t, s, op)
				// The second store meets the sector in its replay.
				twin := m.Crash()
				restarted := open(t, twin, Options{})
				time.Sleep(time.Minute)
				must(t, errors.Join(s.Close(), restarted.Close()))
				written := len(op.Data.B) / blockSize
				for _, m := range []*disk.Mem{m, twin} {
					s = open(t, m, Options{})
					holds(t, s, op)
					if got := badBlocks(s, 0); !reflect.DeepEqual(got, CorruptError{Blocks: Span(written, perSector-written)}) || m.BrokenSectors() > 0 {
						t.Errorf("%d sectors are still bad, and a read gives %+v", m.BrokenSectors(), got)
					}
					for _, chunk := range chunks[1:] {
						holds(t, s, chunk)
					}
				}
			})
		})
	}
}

// unwritablePages is a disk whose read errors also fail a write to part of a page of checksums.
type unwritablePages struct {
	*disk.Mem
}

func (d unwritablePages) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	if name == sumsName && err == nil {
		f = readsFirst{f}
	}
	return f, err
}

type readsFirst struct{ disk.File }

func (f readsFirst) WriteAt(p []byte, off int64) (int, error) {
	if _, err := f.ReadAt(make([]byte, 1), off); len(p) < disk.Alignment && errors.Is(err, syscall.EIO) {
		return 0, err
	}
	return f.File.WriteAt(p, off)
}

func TestReadErrorsThatPassCostNoChecksum(t *testing.T) {
	for lasts, stops := range map[time.Duration]bool{pagePatience / 2: false, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			m, chunks := disk.NewMem(1), sharingAPage()
			must(t, reopened(t, m, chunks...).Close())
			s := open(t, unwritablePages{m}, Options{})
			m.FailReads(syscall.EIO)
			time.AfterFunc(lasts, func() { m.FailReads(nil) })
			do(t, s, write(1, 0, 2*maxHeldWrite, 1<<16))
			if err := s.Close(); (err != nil) != stops {
				t.Errorf("with errors for %v, Close gives %v", lasts, err)
			}
			time.Sleep(lasts)
			s = open(t, m, Options{})
			for _, chunk := range chunks {
				holds(t, s, chunk)
			}
		})
	}
}

func TestZeroedChecksumIsNotALostBlock(t *testing.T) {
	m := disk.NewMem(1)
	s := reopened(t, m, write(1, 0, ChunkBlocks, 100), Op{Kind: SetChunk, Unit: 1, Offset: chunkSize, Version: 1, Bad: fullMask})
	change(t, m, sumsName, overwrite(0, make([]byte, 3*sumSize)))
	if got := badBlocks(s, 0); !reflect.DeepEqual(got, CorruptError{Blocks: Span(0, 3)}) {
		t.Errorf("blocks with zeroed checksums read as %+v", got)
	}
	if got := badBlocks(s, 1); !reflect.DeepEqual(got, CorruptError{Blocks: fullMask, Lost: fullMask}) {
		t.Errorf("blocks that no copy has read as %+v", got)
	}
}

func TestMissingBlocksKeepTheChecksumsThatTheyWereGiven(t *testing.T) {
	m, content := disk.NewMem(1), tagged(1, 100).B
	s := open(t, m, Options{})
	do(t, s, Op{Kind: SetChunk, Unit: 1, Version: 1, Head: cluster.Head{Seq: 1}, Bad: Span(4, 2), BadSums: &Sums{5: checksum(0, content)}})
	replayed := open(t, m.Crash(), Options{})
	must(t, s.Close())
	for _, s := range []*Store{replayed, open(t, m, Options{})} {
		if got := badBlocks(s, 0); got.Blocks != Span(4, 2) || !got.Sums.Match(5, content) || got.Sums[4] != 0 {
			t.Errorf("a read gives %+v", got)
		}
	}
}

func TestVerifySeesRotUnderTheCaches(t *testing.T) {
	for name, off := range map[string]int64{dataName(0): 5 * blockSize, sumsName: 5 * sumSize} {
		m, op := disk.NewMem(1), write(1, 0, ChunkBlocks, 100)
		s := reopened(t, m, op)
		holds(t, s, op)
		m.RotUnderCache(name, off)
		bad := &CorruptError{}
		if !errors.As(s.Verify(1, 0, make([]byte, chunkSize)), &bad) || bad.Blocks != Span(5, 1) {
			t.Errorf("with rot in %s, Verify finds %+v", name, bad)
		}
		holds(t, s, op) // the caches may have the last good copy
	}
}

func TestCheckOfTheIndexReplacesABadOne(t *testing.T) {
	for name, spoil := range map[string]func(m *disk.Mem){
		"rot in the index":          func(m *disk.Mem) { m.RotUnderCache("index-1", frameHeader) },
		"rot in the manifest":       func(m *disk.Mem) { m.RotUnderCache(manifestName, 20) },
		"a bad sector in the index": func(m *disk.Mem) { m.BreakSector("index-1", 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, op := disk.NewMem(1), write(1, 0, 1, 100)
				s := reopened(t, m, op)
				s.CheckIndex()
				if synctest.Wait(); m.Written("index-1") == nil {
					t.Fatal("a sound index was replaced")
				}
				spoil(m)
				s.CheckIndex()
				synctest.Wait()
				holds(t, open(t, m.Crash(), Options{}), op)
			})
		})
	}
}

func TestCheckpointOutlastsABadSectorInWhatItOverwrites(t *testing.T) {
	for _, name := range []string{"index-1", manifestName + ".tmp"} {
		m, first, second := disk.NewMem(1), write(1, 0, 1, 100), write(2, 0, 1, 200)
		s := reopened(t, m, first)
		m.BreakSector(name, 0, 0)
		do(t, s, second)
		must(t, s.Close())
		s = open(t, m.Crash(), Options{})
		holds(t, s, first)
		holds(t, s, second)
	}
}
