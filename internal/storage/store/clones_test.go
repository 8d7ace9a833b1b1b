package store

import (
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

func TestARepairFillsNoHoleThatShowsAParent(t *testing.T) {
	l := newTimeline(t, 1)
	l.setLayers(cluster.LayerTable{Inherited: chunkSize})
	l.order(Op{Kind: Write, Data: buf.Buf{B: make([]byte, blockSize)}})
	do(t, l.s, Op{Kind: Repair, Unit: 1, Data: buf.Buf{B: make([]byte, 2*blockSize)}})
	covered, _, err := l.s.Written(1, 0, 0, 0)
	if err != nil || covered != Span(0, 1) {
		t.Errorf("the unit covers %d blocks: %v", covered.Count(), err)
	}
}
