package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

// stream turns most ops into writes that go round the two chunks that overwrite keeps full, in pieces of up to 160 KiB.
func (g *opSource) stream(op *Op) {
	if g.IntN(5) == 0 {
		return
	}
	at := &g.streamEnds[op.Unit]
	n := min(minStreamed/blockSize+g.IntN(25), ChunkBlocks-BlockIn(*at))
	*op = Op{Kind: Write, Unit: op.Unit, Offset: *at, Data: tagged(n, g.count<<16),
		Version: Version(mix(g.count)), Head: op.Head, Writer: op.Writer}
	*at = (*at + int64(n)*blockSize) % (2 * chunkSize)
}

func TestOnlyADeepStreamOfShortOverwritesIsWrittenOnce(t *testing.T) {
	const chunks = 3
	for name, c := range map[string]struct {
		blocks, depth, step int
		syncTime            time.Duration
		once                bool
	}{
		"deep":      {32, 4, 1, time.Millisecond, true},
		"unaligned": {23, 4, 1, time.Millisecond, true},
		"lone":      {32, 1, 1, time.Millisecond, false},
		"small":     {8, 4, 1, time.Millisecond, false},
		"gapped":    {32, 4, 2, time.Millisecond, false},
		"hard disk": {32, 4, 1, 2 * hardDiskSync, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				s := open(t, m, Options{})
				m.SetLatency(c.syncTime)
				for i := range int64(4 * chunks) {
					do(t, s, write(1, i*chunkSize, ChunkBlocks, 2))
				}
				var ops []Op
				for at, size := int64(0), int64(c.blocks)*blockSize; at < chunks*chunkSize; at += int64(c.step) * size {
					ops = appendCut(ops, at, min(at+size, chunks*chunkSize))
				}
				before := journalled(t, m)
				for group := range slices.Chunk(ops, c.depth) {
					do(t, s, group...)
				}
				// The first chunk shows that it is a stream.
				want := chunks * chunkSize / c.step
				if c.once {
					want = chunkSize
				}
				time.Sleep(joinAfter + 3*spareTime)
				if got := journalled(t, m) - before; got < want || got > want+minStreamed {
					t.Errorf("the journal took %d bytes, and not about %d", got, want)
				}
				after := open(t, m.Crash(), Options{})
				for _, op := range ops {
					holds(t, after, op)
				}
			})
		})
	}
}

// appendCut adds the writes of a range, cut at chunks' edges as a gateway would.
func appendCut(ops []Op, from, to int64) []Op {
	for from < to {
		end := min(to, (from/chunkSize+1)*chunkSize)
		ops, from = append(ops, write(1, from, int(end-from)/blockSize, uint64(from+3)<<16)), end
	}
	return ops
}
