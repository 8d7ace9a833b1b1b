package writes

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// One write for each sync would take 3 s.
func TestAHotBlockCostsAFewSyncs(t *testing.T) {
	const syncTakes, clients = 30 * time.Millisecond, 100
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		reader := s.Connect("w2", "g2")
		writers := make([]func() error, clients)
		for i := range writers {
			c := s.Tagged(s.Dial("w1", "g1"), fmt.Sprint(i))
			s.Write(c, '1')
			writers[i] = func() error { return c.Write(sim.BlockOf('2'), 0) }
		}
		for _, name := range s.Named("s") {
			s.Disk(name).SetLatency(syncTakes)
		}
		took, errs := sim.Flood(200, func(i int) error {
			time.Sleep(time.Duration(i) * 200 * time.Microsecond)
			if i%2 == 0 {
				return writers[i/2%clients]()
			}
			return reader.Read(make([]byte, 4096), 0)
		})
		for _, err := range errs {
			s.Must(err)
		}
		if longest := slices.Max(took); longest > 6*syncTakes {
			s.Errorf("a request took %v", longest)
		}
	})
}

// Each chunk has changed in its first block and its last.
func TestAResyncReadsOnlyWhatChanged(t *testing.T) {
	const chunks = 16
	sim.Tell(t, admin.NewVolume{Size: chunks << 20, UnitSize: chunks << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, chunks, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		for chunk := range int64(chunks) {
			s.Must(c.Write(sim.BlockOf('2'), chunk*cluster.ChunkSize))
			s.Must(c.Write(sim.BlockOf('2'), (chunk+1)*cluster.ChunkSize-4096))
		}
		var read atomic.Int64
		s.Disk(s.A).InterceptReads(func(_ string, _, length int64) error {
			read.Add(length)
			return nil
		})
		s.Must(s.Start(s.B))
		s.Await("the resync", func() bool { return !s.Unit().Degraded })
		if read.Load() > 2<<20 {
			s.Errorf("the resync of 128 KiB read %d KiB", read.Load()>>10)
		}
		s.Whole()
	})
}
