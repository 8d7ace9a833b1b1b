package store

import (
	"strings"
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
)

// beforeWrites is a disk that shows each write to a data file, through the cache, before it is made.
type beforeWrites struct {
	*disk.Mem
	see func(f disk.File, off, end int64)
}

type seenFile struct {
	disk.File
	d beforeWrites
}

func (d beforeWrites) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	if err == nil && strings.HasPrefix(name, "data-") {
		f = seenFile{f, d}
	}
	return f, err
}

func (f seenFile) WriteAt(p []byte, off int64) (int, error) {
	f.d.see(f.File, off, off+int64(len(p)))
	return f.File.WriteAt(p, off)
}

// writeSparsely writes a block in each of many chunks, and then one more in the first.
func writeSparsely(t *testing.T, s *Store) {
	for i := range int64(2 * stripes * reachStep / chunkSize) {
		do(t, s, write(1, i*chunkSize+(ChunkBlocks-1)*blockSize, 1, uint64(i+2)))
	}
	do(t, s, write(1, 0, 1, 1<<16))
}

func TestNoWriteThroughTheCacheExtendsADataFile(t *testing.T) {
	var writes, extending int
	writeSparsely(t, open(t, beforeWrites{disk.NewMem(1), func(f disk.File, _, end int64) {
		size, _ := f.Size()
		writes, extending = writes+1, extending+int(bit(end > size))
	}}, Options{}))
	if writes == 0 || extending > 0 {
		t.Errorf("%d of %d writes extended their file", extending, writes)
	}
}

func TestRoomIsTakenBeforeTheWriteWhereAWriteBackMayFindNone(t *testing.T) {
	m := disk.NewMem(1)
	var writes, taking int
	writeSparsely(t, open(t, beforeWrites{m, func(f disk.File, off, end int64) {
		holes, err := m.Holes(f, off, end-off)
		writes, taking = writes+1, taking+int(bit(holes > 0 || err != nil))
	}}, Options{Kind: disk.Kind{AllocateFirst: true}}))
	if writes == 0 || taking > 0 {
		t.Errorf("%d of %d writes had no room yet", taking, writes)
	}
}

func TestOverwritesEndWhileTrimsHaveRoomWhereTheyTakeSome(t *testing.T) {
	for _, copyOnWrite := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := disk.NewMem(1)
			m.SetCapacity(64 * mib)
			s := open(t, m, Options{Kind: disk.Kind{CopyOnWrite: copyOnWrite}})
			for i := int64(0); !s.Usage().Full; i++ {
				do(t, s, write(1, i*chunkSize, ChunkBlocks, 2))
				settle()
			}
			if s.Usage().Spent != copyOnWrite {
				t.Errorf("with copy-on-write %v, a store that has just become full says %+v", copyOnWrite, s.Usage())
			}
		})
	}
}
