package three

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A deputy's log begins with the tail that was kept for the copy dropped first. One large write would end that, just as the log opens.
func TestOverlappingHiccupsPutNoLargeWriteOnOneDisk(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
		w, random := startWritersEvery(s, sim.Spread.UnitSize), rand.New(rand.NewPCG(1, 1))
		var all sync.WaitGroup
		for i := range int64(8) {
			all.Go(func() {
				for began := time.Now(); time.Since(began) < time.Second; time.Sleep(25 * time.Millisecond) {
					s.Must(w.c.Write(sim.ChunkOf(i), (16+i%4)*sim.MiB))
				}
			})
		}
		for range 5 {
			for _, server := range s.Fleet().Servers {
				after, lasts := time.Duration(random.IntN(100))*time.Millisecond, time.Duration(random.IntN(80))*time.Millisecond
				all.Go(func() {
					time.Sleep(after)
					s.PauseFor(server, lasts)
				})
			}
			time.Sleep(200 * time.Millisecond)
		}
		all.Wait()
		w.endOnTwoDisks(300 * time.Millisecond)
		expectNeverAlone(s)
	})
}
