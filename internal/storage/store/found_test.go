package store

import (
	"bytes"
	"errors"
	"testing"

	"causeway/internal/base/disk"
)

func TestAReadTellsWhatABlockWithABadChecksumHolds(t *testing.T) {
	for _, fill := range []byte{0, 0xff} {
		m, op := disk.NewMem(1), write(1, 0, ChunkBlocks, 100)
		s := reopened(t, m, op)
		change(t, m, sumsName, overwrite(0, bytes.Repeat([]byte{fill}, sumSize)))
		bad, corrupt := errors.AsType[*CorruptError](s.Read(1, 0, make([]byte, chunkSize)))
		if !corrupt || bad.Blocks != Span(0, 1) || bad.Sums != nil || bad.Found == nil {
			t.Fatalf("a checksum filled with %#x gives %#v", fill, bad)
		}
		if *bad.Found != (Sums{checksum(0, Block(op.Data.B, 0))}) {
			t.Errorf("a checksum filled with %#x has the content %x", fill, *bad.Found)
		}
	}
}
