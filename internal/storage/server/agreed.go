package server

import (
	"slices"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// When every current copy's checksum of a block is bad, nothing may be left to prove a former copy's block with.
// But the content is still there. If all current copies hold the same bytes, and they disagree about the checksum, then
// it is the checksums that have rotted. Bytes that rotted, or a write that every disk dropped, would leave those alike.
// Even so the block is taken only from a further copy that has these very bytes under a sound checksum.

// agreedContent returns the checksums of such blocks' content. It needs a secondary.
func agreedContent(own *store.CorruptError, secondaries []wire.Inspected) *store.Sums {
	if own.Found == nil || len(secondaries) == 0 {
		return nil
	}
	agreed := *own.Found
	for i := range agreed {
		recorded := []uint32{sumAt((*[store.ChunkBlocks]uint32)(own.Sums), i)}
		for _, theirs := range secondaries {
			sum := sumAt(theirs.Sums, i)
			checksumIsSound := sum != 0 && slices.Contains(recorded, sum)
			if checksumIsSound || sumAt(theirs.Found, i) != agreed[i] {
				agreed[i] = 0
			}
			recorded = append(recorded, sum)
		}
	}
	return &agreed
}

// uncheckedContent is for an only copy, which has nobody to agree with. It takes the blocks whose checksums are erased or unreadable.
// One that merely differs may be sound, and that of a write whose data the disk has dropped.
func uncheckedContent(own *store.CorruptError) *store.Sums {
	if own.Found == nil {
		return nil
	}
	unchecked := *own.Found
	for i := range unchecked {
		if own.Sums != nil && own.Sums[i] != 0 {
			unchecked[i] = 0
		}
	}
	return &unchecked
}

// sameAsMerged reports whether another copy's block has the very bytes that a merge left here, under a checksum that is now erased.
// No dropped write can have left those: beside a stale copy the merge checked the block on the disk, and it has not been written since.
func (m *readRepair) sameAsMerged(b unprovenBlock) bool {
	return m.unchecked.Match(b.number, b.data) && m.u.s.store.Merged(m.u.id, b.chunk, m.chunk()).Has(b.number)
}

func sumAt(sums *[store.ChunkBlocks]uint32, block int) uint32 {
	if sums == nil {
		return 0
	}
	return sums[block]
}
