package store

import (
	"errors"
	"slices"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func TestAProofLastsExactlyAsLongAsItsBlocksAreUnwritten(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	expect := func(after string, want Mask) {
		t.Helper()
		check := func(s *Store) {
			t.Helper()
			var got Mask
			for _, p := range s.Missing(1, 0).Proofs() {
				if p.Version == 5 {
					got = got.Or(p.Blocks)
				}
			}
			if got != want {
				t.Fatalf("after %s, version 5 proves %v, want %v", after, got, want)
			}
		}
		check(s)
		check(open(t, m.Crash(), Options{}))
		must(t, s.Close())
		s = open(t, m, Options{})
		check(s)
	}
	lacking := func(version Version, proofs ...Proof) Op {
		return Op{Kind: SetChunk, Unit: 1, Version: version, Data: tagged(ChunkBlocks, 100), Blocks: fullMask, Bad: Span(0, 4),
			Head: cluster.Head{Epoch: 3, Seq: uint64(version)}, Proofs: proofs}
	}
	do(t, s, lacking(9, Proof{5, Span(0, 8)}))
	expect("the copy", Span(0, 4))
	do(t, s, Op{Kind: Write, Unit: 1, Version: 10, Data: tagged(1, 6), Head: cluster.Head{Epoch: 3, Seq: 10}})
	expect("a write", Span(1, 3))
	do(t, s, lacking(11, Proof{9, Span(0, 3)}))
	expect("a copy in which the last block may have been written", Span(1, 2))
	do(t, s, lacking(12))
	expect("a copy that says nothing of the blocks", Mask{})
	if err := s.Submit(lacking(13, slices.Repeat([]Proof{{5, fullMask}}, MaxProofs+1)...)); !errors.Is(err, ErrInvalid) {
		t.Errorf("too many proofs give %v", err)
	}
}

func TestAProofOfABlockThatIsNotMissingEndsWithAnyChangeToIt(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	expect := func(after string, want Mask) {
		t.Helper()
		s = reopening(t, m, s, func(s *Store) {
			if got := s.Missing(1, 0).Proofs(); !slices.Equal(got, AppendProofs(nil, []Proof{{5, want}}, fullMask)) {
				t.Fatalf("after %s, the proofs are %v, want %v", after, got, want)
			}
			if err := s.Read(1, 0, make([]byte, chunkSize)); err != nil || s.Shortfall(1) != (Shortfall{}) || len(s.MissingChunks(1, 1)) > 0 {
				t.Fatalf("after %s, blocks are missing (%v)", after, err)
			}
		})
	}
	prove := Op{Kind: Repair, Unit: 1, Proofs: []Proof{{5, Span(0, 5)}}}
	do(t, s, write(1, 0, 8, 9), prove)
	expect("the proof", Span(0, 5))
	do(t, s, write(1, 0, 1, 10))
	expect("a write", Span(1, 4))
	do(t, s, Op{Kind: Zero, Unit: 1, Offset: blockSize, Length: blockSize, Version: 11})
	expect("a trim", Span(2, 3))
	do(t, s, Op{Kind: SetChunk, Unit: 1, Version: 12, Data: tagged(1, 7), Patch: true, Changed: Span(2, 1), Blocks: Span(2, 1)})
	expect("a patch", Span(3, 2))
	do(t, s, Op{Kind: SetChunk, Unit: 1, Version: 13, Data: tagged(ChunkBlocks, 100), Blocks: fullMask})
	expect("a whole copy", Mask{})
	do(t, s, prove, Op{Kind: Zero, Unit: 1, Length: chunkSize})
	expect("the chunk's removal", Mask{})
	do(t, s, prove)
	expect("a proof for an absent chunk", Mask{})
}
