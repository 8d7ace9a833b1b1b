package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// One write for each sync would take 3 s.
func TestAHotBlockCostsAFewSyncs(t *testing.T) {
	const syncTakes, clients = 30 * time.Millisecond, 100
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		reader := s.connect("w2", "g2")
		writers := make([]func() error, clients)
		for i := range writers {
			c := s.tagged(s.Dial("w1", "g1"), fmt.Sprint(i))
			s.write(c, '1')
			writers[i] = func() error { return c.Write(blockOf('2'), 0) }
		}
		for _, name := range s.named("s") {
			s.Disk(name).SetLatency(syncTakes)
		}
		took, errs := flood(200, func(i int) error {
			time.Sleep(time.Duration(i) * 200 * time.Microsecond)
			if i%2 == 0 {
				return writers[i/2%clients]()
			}
			return reader.Read(make([]byte, 4096), 0)
		})
		for _, err := range errs {
			s.must(err)
		}
		if longest := slices.Max(took); longest > 6*syncTakes {
			s.Errorf("a request took %v", longest)
		}
	})
}

// Each chunk has changed in its first block and its last.
func TestAResyncReadsOnlyWhatChanged(t *testing.T) {
	const chunks = 16
	tell(t, admin.NewVolume{Size: chunks << 20, UnitSize: chunks << 20}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, chunks, '1')
		s.must(s.kill(s.b))
		s.write(c, '2')
		for chunk := range int64(chunks) {
			s.must(c.Write(blockOf('2'), chunk*cluster.ChunkSize))
			s.must(c.Write(blockOf('2'), (chunk+1)*cluster.ChunkSize-4096))
		}
		var read atomic.Int64
		s.Disk(s.a).InterceptReads(func(_ string, _, length int64) error {
			read.Add(length)
			return nil
		})
		s.must(s.Start(s.b))
		s.await("the resync", func() bool { return !s.unit().Degraded })
		if read.Load() > 2<<20 {
			s.Errorf("the resync of 128 KiB read %d KiB", read.Load()>>10)
		}
		s.whole()
	})
}
