package store

import (
	"errors"
	"testing"

	"causeway/internal/base/disk"
)

func TestSetChunkTakesItsBlocksEndToEnd(t *testing.T) {
	s := open(t, disk.NewMem(1), Options{})
	op := Op{Kind: SetChunk, Unit: 1, Version: 1, Blocks: Span(3, 2).Or(Span(200, 1)), Data: tagged(3, 10)}
	do(t, s, op)
	holds(t, s, write(1, 3*blockSize, 2, 10))
	holds(t, s, write(1, 200*blockSize, 1, 12))

	op.Patch, op.Changed, op.Data = true, Span(200, 1), tagged(1, 20)
	if err := try(s, op); !errors.Is(err, ErrInvalid) {
		t.Errorf("one block of data for three Blocks: %v", err)
	}
}
