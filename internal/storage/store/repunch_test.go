package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// The power loss may undo the punches, and keep the records of the writes that took their space.
func TestAStoreThatWasJustTrimmedOutOfAFullDiskOpensAfterAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trimmed, sparse, piece = 16, 12, 8
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		for i := range int64(trimmed) {
			do(t, s, write(1, i*chunkSize, ChunkBlocks, uint64(i+1)<<16))
		}
		for i := range int64(sparse) {
			do(t, s, write(2, i*chunkSize, 1, uint64(i+1)<<16))
		}
		time.Sleep(time.Minute)
		do(t, s, Op{Kind: Zero, Unit: 1, Length: trimmed * chunkSize, Head: cluster.Head{Seq: 1 << 30}})
		m.SetCapacity(m.Used() + 8*chunkSize)
		time.Sleep(2 * spareTime)
		var ops []Op
		for off := int64(0); off < sparse*chunkSize; off += 4 * piece * blockSize {
			ops = append(ops, write(2, off+blockSize, piece, uint64(off+1)<<24))
		}
		do(t, s, ops...)
		for range 20 {
			cut := m.Crash()
			cut.SetCapacity(cut.Used())
			if stored := dataFileBytes(cut); stored < (trimmed-4)*chunkSize { // most punches have lasted, and another program has their space
				continue
			}
			again := open(t, cut, Options{})
			for _, op := range ops {
				holds(t, again, op)
			}
			return
		}
		t.Fatal("no power loss undid the punches, so this test shows nothing")
	})
}

func dataFileBytes(m *disk.Mem) (bytes int) {
	for stripe := range stripes {
		bytes += len(m.Written(dataName(stripe))) * blockSize
	}
	return bytes
}

func TestAStartFreesWhatAPowerLossBringsBackInASecondSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 8
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		for i := range int64(chunks) {
			do(t, s, write(1, i*chunkSize, ChunkBlocks, 1<<16), write(2, i*chunkSize, ChunkBlocks, 2<<16))
		}
		time.Sleep(time.Minute)
		do(t, s, Op{Kind: Drop, Unit: 2})
		var ops []Op
		for i := range int64(chunks) { // these slots were never punched, which looks the same
			ops = append(ops, write(1, i*chunkSize, stagedBlocks, 3<<16))
		}
		do(t, s, ops...)

		cut := m.Crash()
		again := open(t, cut, Options{})

		if pages, want := dataPages(cut), chunks*(ChunkBlocks+stagedBlocks); pages != want {
			t.Errorf("the data takes %d pages, not %d", pages, want)
		}
		for range 2 { // before the joins, and after
			for _, op := range ops {
				holds(t, again, op)
				holds(t, again, write(1, op.Offset+minStaged, ChunkBlocks-stagedBlocks, 1<<16+stagedBlocks))
			}
			time.Sleep(time.Minute)
		}
	})
}
