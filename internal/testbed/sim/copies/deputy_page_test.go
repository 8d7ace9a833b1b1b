package copies

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A page of the log that has some small changes, and then a whole chunk, must still fit into one answer.
func TestAReliefTakesALargeWriteThatFollowsSmallerOnes(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		s.Must(c.Write(sim.ChunkOf(1)[:128<<10], sim.MiB))
		s.Must(c.Write(sim.ChunkOf(2), 2*sim.MiB))
		s.Deputy()
		s.Must(s.Stop(s.A, true))
		s.Must(s.Start(s.B))
		s.ExpectAt(c, map[int64]byte{0: '2', sim.MiB: 'b', 2 * sim.MiB: 'c'})
	})
}

// Each page of the log takes eight seconds, and the three should take under half a minute.
func TestACopyTakesItsDeputysLogOverAVeryNarrowLink(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Fill(c, 3, 'x')
		s.Deputy()
		s.Net.Throttle(s.B, 128<<10)
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		if s.Unit().Copies[0] != s.B {
			s.Error("the copy has not taken over")
		}
		s.Net.Throttle(s.B, 0)
		s.AwaitRelief(s.B)
		s.Expect(s.Connect("w2", "g2"), 'x')
	})
}
