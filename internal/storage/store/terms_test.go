package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func TestTermsSurviveTheJournalAndTheIndex(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	var terms cluster.Terms
	for i, op := range []Op{write(1, 0, 1, 1), write(1, 0, ChunkBlocks, 2), {Kind: Zero, Unit: 1, Length: chunkSize}, {Kind: SetState, Unit: 1}} {
		if terms = terms.With(cluster.Term{Since: cluster.Epoch(i + 1), Inherited: cluster.Head{Epoch: 1, Seq: uint64(i)}, Wrote: i != 1, Unbroken: i%2 == 1}); op.Kind == SetState {
			terms = nil
		}
		op.Terms = new(terms)
		do(t, s, op, write(1, chunkSize, 1, 3))
		running, replayed := s.Terms(1), open(t, m.Crash(), Options{}).Terms(1)
		must(t, s.Close())
		s = open(t, m, Options{})
		for _, got := range []cluster.Terms{running, replayed, s.Terms(1)} {
			if !slices.Equal(got, terms) {
				t.Fatalf("after op %d the terms are %v, want %v", i, got, terms)
			}
		}
	}
}

func TestUnreadableBlocksKeepTheirChecksums(t *testing.T) {
	m := disk.NewMem(1)
	s, op := open(t, m, Options{}), write(1, 0, ChunkBlocks, 1)
	do(t, s, op)
	m.InterceptReads(func(name string, _, _ int64) error {
		if name == sumsName {
			return nil
		}
		return syscall.EIO
	})
	corrupt, _ := errors.AsType[*CorruptError](s.Read(1, 0, make([]byte, chunkSize)))
	for i := range ChunkBlocks {
		if corrupt == nil || !corrupt.Sums.Match(i, Block(op.Data.B, i)) || corrupt.Sums.Match(i, Block(op.Data.B, (i+1)%ChunkBlocks)) {
			t.Fatalf("the checksum of block %d does not tell its content from its neighbour's", i)
		}
	}
}
