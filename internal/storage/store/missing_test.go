package store

import (
	"errors"
	"reflect"
	"syscall"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func TestMissingBlocksLastUntilTheyAreReplaced(t *testing.T) {
	since, reached := cluster.Head{Epoch: 3, Seq: 7}, cluster.Head{Epoch: 4, Seq: 1}
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	// expect checks the running store, the journal and the index file in turn.
	expect := func(after string, want Mask, inAll int64) {
		t.Helper()
		check := func(s *Store) {
			t.Helper()
			corrupt := &CorruptError{}
			_ = errors.As(s.Read(1, 0, make([]byte, chunkSize)), &corrupt)
			got := s.Missing(1, 0)
			if got.Blocks != want || !reflect.DeepEqual(*corrupt, CorruptError{Blocks: want}) || !want.Empty() && (got.Since != since || got.Version != 9) {
				t.Fatalf("after %s, %v is missing and a read gives %+v, want %v", after, got, *corrupt, want)
			}
			if all := s.Shortfall(1); all.Blocks != inAll || (all.Digest == 0) != (inAll == 0) || s.Reached(1) != reached {
				t.Fatalf("after %s, the unit lacks %+v and has reached %v", after, all, s.Reached(1))
			}
		}
		check(s)
		check(open(t, m.Crash(), Options{}))
		must(t, s.Close())
		s = open(t, m, Options{})
		check(s)
	}
	lacking := func(chunk int64, bad Mask, head cluster.Head) Op {
		return Op{Kind: SetChunk, Unit: 1, Offset: chunk * chunkSize, Version: 9, Data: tagged(ChunkBlocks, 100), Blocks: fullMask, Bad: bad, Head: head}
	}
	do(t, s, Op{Kind: SetState, Unit: 1, Head: reached}, Op{Kind: SetState, Unit: 1},
		lacking(0, Span(0, 4), since), lacking(1, Span(8, 2), since), lacking(2, Span(0, 5), cluster.Head{}))
	expect("the copy", Span(0, 4), 6)
	do(t, s, Op{Kind: Repair, Unit: 1, Data: tagged(1, 5)})
	expect("a repair", Span(1, 3), 5)
	do(t, s, Op{Kind: Write, Unit: 1, Offset: blockSize, Version: 10, Data: tagged(1, 6)})
	expect("a write", Span(2, 2), 4)
	do(t, s, Op{Kind: Zero, Unit: 1, Offset: chunkSize, Length: chunkSize})
	expect("a trim of another chunk", Span(2, 2), 2)
	do(t, s, Op{Kind: Zero, Unit: 1, Offset: 2 * blockSize, Length: 2 * blockSize, Version: 11})
	expect("a trim", Mask{}, 0)

	if corrupt, _ := errors.AsType[*CorruptError](s.Read(1, 2*chunkSize, make([]byte, chunkSize))); corrupt == nil || corrupt.Lost != Span(0, 5) {
		t.Errorf("blocks that were made bad with no head read as %v", corrupt)
	}
}

// Each read that Open makes fails in turn.
func TestReadErrorIsNotDamage(t *testing.T) {
	used, want := usedDisk(t)
	for failing := 1; ; failing++ {
		m, reads, failed := used.Clone(), 0, ""
		m.InterceptReads(func(name string, _, _ int64) error {
			if reads++; reads == failing {
				failed = name
				return syscall.EIO
			}
			return nil
		})
		s, err := Open(m, Options{})
		if reads < failing {
			must(t, errors.Join(err, s.Close()))
			return
		}
		if err == nil && (failed == journalName(0) || failed == journalName(1)) { // the journal is read again, in smaller pieces
			must(t, s.Close())
		} else if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
			t.Fatalf("when read %d fails, Open gives %v", failing, err)
		}
		if got, err := observe(open(t, m, Options{}), 1); err != nil || !got.equal(want) {
			t.Fatalf("after read %d failed, the unit has changed (%v)", failing, err)
		}
	}
}
