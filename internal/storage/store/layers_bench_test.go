package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

// stacked returns a filled store with some snapshots. After each, a sixty-fourth of the unit was overwritten at random, in pieces of some size.
func stacked(b *testing.B, snapshots, piece int) (s *Store, size int64) {
	s, size = filled(b)
	for i := range snapshots {
		layers, _ := s.Layers(0).Begin(cluster.SnapshotID(i + 1))
		do(b, s, Op{Kind: SetState, Layers: &layers})
		stream(b, s, int(size)/piece/cluster.MaxSnapshots, 64, piece, func(int) int64 {
			return layers.Layers.Top().At(rand.Int64N(size/int64(piece)) * int64(piece))
		})
	}
	return s, size
}

// BenchmarkLayeredRead reads from the cache, where looking through the layers counts most.
func BenchmarkLayeredRead(b *testing.B) {
	for _, c := range []struct{ snapshots, kib int }{{0, 1024}, {64, 1024}, {64, 256}, {64, 4}} {
		b.Run(fmt.Sprintf("%d-snapshots-of-%dKiB", c.snapshots, c.kib), func(b *testing.B) {
			s, size := stacked(b, c.snapshots, c.kib<<10)
			p, runs := buf.Get(chunkSize).B, make([]Run, 0, ChunkBlocks)
			read := func(off, step int64) {
				runs, err := s.Locate(runs, 0, 0, off, int(step))
				must(b, err)
				if len(runs) == 1 {
					must(b, s.Read(0, runs[0].Offset, p[:step]))
				} else if !s.Gather(0, runs, p[:step]) {
					b.Fatal("a gather failed")
				}
			}
			for off := int64(0); off < (scatteredTimes+ChunkBlocks/mostFills)*size; off += chunkSize {
				read(off%size, chunkSize)
			}
			for _, step := range []int64{blockSize, chunkSize} {
				b.Run(fmt.Sprintf("read-%dKiB", step>>10), func(b *testing.B) {
					b.SetBytes(step)
					b.ReportAllocs()
					for b.Loop() {
						read(rand.Int64N(size/step)*step, step)
					}
				})
			}
		})
	}
}

// BenchmarkLayeredWrite overwrites at random, and counts the CPU of the closing checkpoint too.
func BenchmarkLayeredWrite(b *testing.B) {
	for _, c := range []struct{ kib, depth int }{{4, 64}, {256, 8}, {1024, 8}} {
		for _, snapshots := range []int{0, 1, 64} {
			b.Run(fmt.Sprintf("%dKiB/%d-snapshots", c.kib, snapshots), func(b *testing.B) {
				step := int64(c.kib) << 10
				s, size := stacked(b, snapshots, int(step))
				top := s.Layers(0).Layers.Top()
				b.SetBytes(step)
				b.ResetTimer()
				cpu := cpuTime(b)
				stream(b, s, b.N, c.depth, int(step), func(int) int64 { return top.At(rand.Int64N(size/step) * step) })
				must(b, s.Close())
				b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
			})
		}
	}
}
