package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// trimOf undoes a write, and leaves holes.
func trimOf(w Op) Op {
	return Op{Kind: Zero, Unit: w.Unit, Offset: w.Offset, Length: int64(len(w.Data.B)), Version: w.Version + 1, Head: cluster.Head{Seq: w.Head.Seq + 1}}
}

func TestAStoreOpensOnAFullDiskAfterWritesThatWereTrimmedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, piece = 6, 32
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		var kept, trimmed []Op
		for i := range int64(chunks) {
			kept = append(kept, write(1, i*chunkSize, 1, uint64(i+1)<<16))
			for off := i*chunkSize + piece*blockSize; off < (i+1)*chunkSize; off += piece * blockSize {
				trimmed = append(trimmed, write(1, off, piece, uint64(off)<<16))
			}
		}
		do(t, s, kept...)
		for i := range uint64(256) { // so that the journal grows
			do(t, s, write(2, 0, piece, (i+1)<<16))
		}
		time.Sleep(time.Minute)
		do(t, s, trimmed...)
		for _, op := range trimmed {
			do(t, s, trimOf(op))
		}
		rewritten := write(1, trimmed[0].Offset+blockSize, 2, 1<<50)
		do(t, s, rewritten)

		killed := m.Clone()
		killed.SetCapacity(killed.Used())
		again := open(t, killed, Options{})

		for _, op := range append(kept, rewritten) {
			holds(t, again, op)
		}
		for _, op := range trimmed[1:] {
			op.Data.B = make([]byte, len(op.Data.B))
			holds(t, again, op)
		}
	})
}

func TestAReplayKeepsTheRoomOfBlocksThatWereTrimmedAndWrittenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks, piece = 3, 32
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		var rewritten []Op
		for i := range int64(chunks) {
			do(t, s, write(1, i*chunkSize, ChunkBlocks, 1<<16))
			rewritten = append(rewritten, write(1, i*chunkSize, piece, uint64(i+2)<<16))
		}
		time.Sleep(time.Minute)
		for _, op := range rewritten {
			do(t, s, trimOf(op), op)
		}

		killed := m.Clone()
		killed.SetCapacity(1) // another program takes all that is freed
		again := open(t, killed, Options{})

		for _, op := range rewritten {
			holds(t, again, op)
		}
		killed.SetCapacity(1 << 40)
	})
}

func TestAReplayTakesNoRoomForBlocksThatWereTrimmedAndThenMadeBad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const piece = 32
		m := disk.NewMem(1)
		s := open(t, m, Options{})
		kept, gone := write(1, 0, 1, 1<<16), write(1, piece*blockSize, piece, 2<<16)
		do(t, s, kept)
		time.Sleep(time.Minute)
		lost := trimOf(gone)
		lost.Version, lost.Head.Seq, lost.Leaves = lost.Version+1, lost.Head.Seq+1, Lost
		do(t, s, gone, trimOf(gone), lost)

		killed := m.Clone()
		killed.SetCapacity(1)
		again := open(t, killed, Options{})

		holds(t, again, kept)
		if err := again.Read(1, gone.Offset, make([]byte, blockSize)); err == nil {
			t.Error("a lost block was read")
		}
		killed.SetCapacity(1 << 40)
	})
}
