package copies

import (
	"sync"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// Each write is small enough to be left in its secondary's tail, and together they are half as much again as a server's share.
func TestSmallTailsOfManyUnitsKeepToTheirShareOfMemory(t *testing.T) {
	const units, size, writers, share = 12000, 16 << 10, 200, 64 << 20
	sim.TellOn(t, pairOfServers, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c, data := s.Connect("w1", "g1"), make([]byte, size)
		data[0] = 1
		var writing sync.WaitGroup
		for first := range int64(writers) {
			writing.Go(func() {
				for unit := first; unit < units; unit += writers {
					s.Must(c.Write(data, unit*sim.MiB))
				}
			})
		}
		writing.Wait()
		if each := s.Total("causeway_server_tail_bytes") / 2; each > share || each < share/2 {
			t.Errorf("each of the two servers keeps %d MiB of recent writes", each>>20)
		}
	})
}
