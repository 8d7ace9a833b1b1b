package overload

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// takeTurns makes a disk store one chunk at a time, and each sync wait behind those.
func takeTurns(s *sim.Story, server string, chunk, other time.Duration) {
	var mu sync.Mutex
	var freeAt time.Time
	s.Disk(server).DelayWriteSyncs(func(name string) {
		takes := other
		if strings.HasPrefix(name, "data-") {
			takes = chunk
		}
		mu.Lock()
		wait := max(time.Until(freeAt), 0) + takes
		freeAt = time.Now().Add(wait)
		mu.Unlock()
		time.Sleep(wait)
	})
}

// The ports are free, and the target's disk takes 100 MiB/s. Another volume's small writes go there too.
func TestAMoveKeepsItsTargetsDiskQueueShort(t *testing.T) {
	const size, chunk = 96 * sim.MiB, 10 * time.Millisecond
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), size/sim.MiB, 1)
		s.PauseMoves(true)
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		s.Create(admin.NewVolume{Name: "other", Size: sim.MiB})
		c, err := s.OpenExport(s.Dial("w2", "g1"), "other/w2")
		s.Must(err)
		s.Fill(c, 1, 1)
		takeTurns(s, s.Besides("s", s.A, s.B)[0], chunk, time.Millisecond)
		_, err = s.Admin().PauseMoves(s.Context(), false)
		s.Must(err)
		awaitCopying(s)
		var waits []time.Duration
		began := time.Now()
		for ; s.Copied(s.A) < size; time.Sleep(17 * time.Millisecond) {
			sent := time.Now()
			s.Write(c, '2')
			waits = append(waits, time.Since(sent))
		}
		slices.Sort(waits)
		usual, took := waits[len(waits)/2], time.Since(began)
		s.Logf("a write usually took %v, and the move %v", usual, took)
		if usual > 4*chunk || took > 3*size/sim.MiB*chunk {
			s.Fail()
		}
	})
}

// Charged for whole chunks, the check before the old copy is freed would take 64 s.
func TestFreeingSparseDataCostsWhatItHolds(t *testing.T) {
	const chunks = 512
	sim.Tell(t, admin.NewVolume{Size: chunks * sim.MiB, UnitSize: chunks * sim.MiB}, func(s *sim.Story) {
		writeScattered(s, s.Connect("w1", "g1"), chunks, '1')
		s.CopyRate("8MiB")
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		s.Await("the move", func() bool { return s.Decided("finish-move") > 0 })
		s.AwaitWithin(40*time.Second, "the old copy's deletion", func() bool { return !s.HasData(s.B) })
	})
}
