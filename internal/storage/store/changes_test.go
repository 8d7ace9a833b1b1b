package store

import (
	"slices"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// reopening checks the running store, the journal and the index file in turn, and returns the store as opened anew.
func reopening(t *testing.T, m *disk.Mem, s *Store, check func(*Store)) *Store {
	t.Helper()
	check(s)
	check(open(t, m.Crash(), Options{}))
	must(t, s.Close())
	s = open(t, m, Options{})
	check(s)
	return s
}

func unagreed(op Op, earlier uint32) Op {
	op.Unagreed = earlier
	return op
}

func TestTheLogOfChangesOutlastsCrashes(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	expect := func(chunk int64, want ...Change) {
		t.Helper()
		s = reopening(t, m, s, func(s *Store) {
			if got := s.Changes(1, chunk); !slices.Equal(got, want) {
				t.Fatalf("chunk %d has %+v, want %+v", chunk, got, want)
			}
		})
	}
	fence := Op{Kind: SetState, Unit: 1, Head: cluster.Head{Seq: 6}, Unagreed: 2}
	do(t, s, write(1, 0, 8, 1), write(1, chunkSize, 8, 2), write(1, 2*chunkSize, 8, 3), write(1, blockSize, 1, 4), unagreed(write(1, 3*blockSize, 1, 5), 1), fence)
	expect(0)
	do(t, s, Op{Kind: SetState, Unit: 1, Head: fence.Head, Log: BeginLog})
	expect(0, Change{5, Mask{}}, Change{4, Span(3, 1)}, Change{1, Span(1, 1).Or(Span(3, 1))})
	expect(1, Change{2, Mask{}})
	do(t, s, write(1, chunkSize, 2, 7), Op{Kind: Repair, Unit: 1, Offset: chunkSize + 5*blockSize, Data: tagged(1, 7)})
	expect(1, Change{2, Span(0, 2)})
	do(t, s, Op{Kind: Zero, Unit: 1, Offset: chunkSize, Length: 2 * chunkSize, Head: cluster.Head{Seq: 8}})
	expect(2)
	do(t, s, write(1, chunkSize, 1, 9), write(1, 2*chunkSize, 1, 10))
	expect(1, Change{0, fullMask})
	expect(2, Change{0, fullMask})
	do(t, s, Op{Kind: SetState, Unit: 1, Head: cluster.Head{Seq: 10}, Log: EndLog})
	expect(0)
}

func TestAUnitKnowsWhatItWroteSinceItsCopiesAgreed(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	expect := func(chunk int64, shared Version, want Mask) {
		t.Helper()
		s = reopening(t, m, s, func(s *Store) {
			if got := s.Unwritten(1, chunk, shared); got != want {
				t.Fatalf("chunk %d has %v unwritten since %d, want %v", chunk, got, shared, want)
			}
		})
	}
	trim := Op{Kind: Zero, Unit: 1, Offset: chunkSize, Length: 2 * chunkSize, Head: cluster.Head{Seq: 5}, Unagreed: 2}
	do(t, s, write(1, 0, 8, 1), write(1, 2*chunkSize, 8, 2), write(1, 0, 1, 3), unagreed(write(1, blockSize, 1, 4), 1), trim)
	do(t, s, Op{Kind: SetState, Unit: 1}, Op{Kind: Write, Unit: 1, Offset: 9 * chunkSize, Version: 6, Data: tagged(1, 6)}) // a resync begins
	expect(0, 0, Mask{})
	expect(0, 1, fullMask.Without(Span(0, 2)))
	expect(0, 2, Mask{})
	expect(0, 3, fullMask.Without(Span(1, 1)))
	expect(0, 4, fullMask)
	expect(2, 0, Mask{})
	expect(2, 2, Mask{})
	do(t, s, Op{Kind: Write, Unit: 1, Offset: 5 * blockSize, Version: 7, Data: tagged(1, 7)}) // passed on to a learner, so with no head
	expect(0, 3, Mask{})
	expect(0, 4, Mask{})
	expect(0, 7, fullMask)
}
