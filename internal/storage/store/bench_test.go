package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

var benchSize = flag.Int64("bench-mib", 1024, "MiB of data that the benchmarks work on")

// filled returns a store on the real disk, whose unit 0 is written from end to end.
func filled(b *testing.B) (s *Store, size int64) {
	s, size = open(b, disk.OS(b.TempDir()), Options{}), *benchSize*chunkSize
	stream(b, s, int(*benchSize), 8, chunkSize, func(i int) int64 { return int64(i) * chunkSize })
	return s, size
}

// stream keeps depth writes in flight, and returns their latencies, sorted.
func stream(b *testing.B, s *Store, count, depth, size int, offset func(i int) int64) []time.Duration {
	data, latencies := buf.Get(size), make([]time.Duration, count)
	defer data.Release()
	for i := range data.B {
		data.B[i] = byte(rand.Uint32())
	}
	slots := make(chan struct{}, depth)
	for i := range count {
		slots <- struct{}{}
		start := time.Now()
		must(b, s.Submit(Op{Kind: Write, Offset: offset(i), Data: data, Version: Version(i + 1), Done: func(err error) {
			if err != nil {
				b.Error(err)
			}
			latencies[i] = time.Since(start)
			<-slots
		}}))
	}
	do(b, s, Op{Kind: Barrier})
	slices.Sort(latencies)
	return latencies
}

func cpuTime(b *testing.B) time.Duration {
	var u syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWrite counts the CPU of the closing checkpoint too. "over" is
// random overwrites, "stream" is sequential ones, and "first" is sequential writes to thin space.
func BenchmarkWrite(b *testing.B) {
	for _, c := range []struct {
		kind       string
		kib, depth int
	}{
		{"over", 4, 1}, {"over", 4, 64}, {"first", 4, 64},
		{"over", 64, 8}, {"stream", 64, 8}, {"first", 64, 8},
		{"over", 128, 8}, {"stream", 128, 1}, {"stream", 128, 8}, {"first", 128, 1},
		{"first", 128, 8}, {"stream", 256, 8}, {"over", 256, 8}, {"first", 256, 8}, {"first", 512, 8},
		{"over", 1024, 1}, {"over", 1024, 8}, {"first", 1024, 8},
	} {
		b.Run(fmt.Sprintf("%s-%dKiB-depth%d", c.kind, c.kib, c.depth), func(b *testing.B) {
			s, size := filled(b)
			step := int64(c.kib) << 10
			offset := func(int) int64 { return rand.Int64N(size/step) * step }
			switch c.kind {
			case "first":
				offset = func(i int) int64 { return size + int64(i)*step }
			case "stream":
				offset = func(i int) int64 { return int64(i) * step % size }
			}
			b.SetBytes(step)
			b.ReportAllocs()
			b.ResetTimer()
			cpu := cpuTime(b)
			latencies := stream(b, s, b.N, c.depth, int(step), offset)
			must(b, s.Close())
			b.ReportMetric(float64((cpuTime(b)-cpu).Microseconds())/float64(b.N), "cpu-µs/op")
			for name, q := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
				b.ReportMetric(float64(latencies[int(q*float64(b.N-1))].Microseconds()), name+"-µs")
			}
		})
	}
}

func BenchmarkCachedRead(b *testing.B) {
	s, size := filled(b)
	p := make([]byte, chunkSize)
	for off := int64(0); off < size; off += chunkSize {
		must(b, s.Read(0, off, p))
	}
	for _, step := range []int64{blockSize, chunkSize} {
		b.Run(fmt.Sprintf("%dKiB", step>>10), func(b *testing.B) {
			b.SetBytes(step)
			b.ReportAllocs()
			for b.Loop() {
				if off := rand.Int64N(size/step) * step; !s.TryRead(0, off, p[:step]) {
					must(b, s.Read(0, off, p[:step]))
				}
			}
		})
	}
}

// BenchmarkColdRead reads each chunk once. Whole chunks are written past the page cache.
func BenchmarkColdRead(b *testing.B) {
	s, size := filled(b)
	p := make([]byte, chunkSize)
	b.SetBytes(size)
	var cpu time.Duration
	for b.Loop() {
		before := cpuTime(b)
		for off := int64(0); off < size; off += chunkSize {
			must(b, s.Read(0, off, p))
		}
		cpu += cpuTime(b) - before
		b.StopTimer()
		stream(b, s, int(*benchSize), 8, chunkSize, func(i int) int64 { return int64(i) * chunkSize })
		b.StartTimer()
	}
	b.ReportMetric(float64(cpu.Microseconds())/float64(int64(b.N)**benchSize), "cpu-µs/MiB")
}

// BenchmarkCreate makes empty stores.
func BenchmarkCreate(b *testing.B) {
	before := heapBytes()
	for b.Loop() {
		open(b, disk.OS(b.TempDir()), Options{})
	}
	b.ReportMetric((heapBytes()-before)/float64(b.N)/1024, "KiB-RAM")
}

func heapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkRestart opens a store whose index lists terabytes. The chunks
// themselves are not on the disk, which makes no difference: Open reads none.
func BenchmarkRestart(b *testing.B) {
	for _, c := range []struct {
		name   string
		tib    int
		blocks Mask
	}{{"dense", 12, fullMask}, {"sparse", 1, Span(0, 1)}} {
		b.Run(fmt.Sprintf("%s-%dTiB", c.name, c.tib), func(b *testing.B) {
			directory := disk.OS(b.TempDir())
			must(b, open(b, directory, Options{}).Close())
			writeIndex(b, directory, c.tib, c.blocks)
			for b.Loop() {
				b.StopTimer()
				before := heapBytes()
				b.StartTimer()
				s, err := Open(directory, Options{})
				must(b, err)
				b.StopTimer()
				b.ReportMetric((heapBytes()-before)/float64(c.tib)/(1<<20), "MiB-RAM/TiB")
				must(b, s.Close())
				start := time.Now()
				s.index.snapshot(true)
				b.ReportMetric(float64(time.Since(start).Microseconds()), "snapshot-µs")
				b.StartTimer()
			}
		})
	}
}

func writeIndex(b *testing.B, directory disk.FS, tib int, blocks Mask) {
	const perTiB = 1 << 40 / chunkSize
	x := newIndex()
	for i := range tib * perTiB {
		x.set(x.touch(cluster.UnitID(i/perTiB)), int64(i%perTiB), chunk{version: Version(i + 1), place: place{slot: slot(i)}, blocks: blocks})
	}
	m, err := readManifest(directory)
	must(b, err)
	f, err := directory.Open(m.indexName())
	must(b, err)
	m, err = m.appendIndex(f, x.snapshot(true))
	must(b, err)
	must(b, f.Close())
	must(b, m.write(directory))
}

// BenchmarkReplay opens a store that has one longest turn of 4 KiB writes to redo.
func BenchmarkReplay(b *testing.B) {
	directory := disk.OS(b.TempDir())
	s := open(b, directory, Options{})
	must(b, s.Close())
	m, err := readManifest(directory)
	must(b, err)
	direct, err := directory.OpenDirect(journalName(0))
	must(b, err)
	j := journal{files: [2]journalFile{{direct: direct}}, next: m.replay}
	for j.next.off < maxTurn {
		var batch []byte
		for range 64 {
			number := rand.Int64N(*benchSize)
			r := record{Op: write(0, number*chunkSize+rand.Int64N(ChunkBlocks)*blockSize, 1, 2), place: place{slot: slot(number)}}
			must(b, r.prepare())
			batch = r.appendTo(batch)
		}
		must(b, j.append(batch))
	}
	must(b, direct.Close())
	for b.Loop() {
		s := open(b, directory, Options{})
		b.StopTimer()
		must(b, s.Close())
		must(b, m.write(directory))
		b.StartTimer()
	}
}
