package aimed

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A freed slot is punched, and given to a sparse chunk before that is durable. A power loss can undo the punch.
func TestAPowerLossBringsBackNoFreedRoom(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		const chunks = 16
		c, uncounted := s.Connect("w1", "g1"), int64(0)
		for try := 0; try < 3 && uncounted == 0; try++ {
			s.Fill(c, chunks, 'a')
			time.Sleep(checkpointed)
			s.Must(c.Zero(0, chunks*sim.MiB))
			time.Sleep(3 * time.Second)
			for chunk := range int64(chunks) {
				s.Must(c.Write(sim.BlockOf('b'), chunk*sim.MiB))
			}
			if before := dataBytes(s, s.A); before != s.UsedBytes(s.A) {
				s.Fatalf("the data files take %d bytes before the power loss", before)
			}
			s.Restart(s.A, s.B)
			time.Sleep(checkpointed)
			s.ExpectAt(c, map[int64]byte{0: 'b', 4096: 0})
			uncounted = max(dataBytes(s, s.A)-s.UsedBytes(s.A), dataBytes(s, s.B)-s.UsedBytes(s.B))
		}
		if uncounted > 0 {
			s.Errorf("a server's data files take %d bytes that it does not count", uncounted)
		}
	})
}
