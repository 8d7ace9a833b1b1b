package copies

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// One page for each unit takes the returning server's port 12 s, which is longer than a deputy may be silent.
func TestManyUnitsAreRelievedThroughANarrowPortAndAnAwaitedOneFirst(t *testing.T) {
	const units, logged, port = 300, 240 << 10, 2 << 20
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 2}, unitsOf("v", units), func(s *sim.Story) {
		relievable := func() (indexes []int) {
			all, err := s.Admin().Placement(s.Context(), "v")
			s.Must(err)
			for i, u := range all {
				if slices.Equal(u.Copies, []string{"s1", "s2"}) && u.Deputy == "s3" {
					indexes = append(indexes, i)
				}
			}
			return indexes
		}
		c, data := s.Connect("w1", "g1"), bytes.Repeat([]byte{'2'}, logged)
		s.Isolate(true, "s2")
		s.Await("the deputies", func() bool { return len(relievable()) > units/4 })
		time.Sleep(time.Second)
		shared := relievable()
		for _, i := range shared {
			s.Must(c.Write(data, int64(i)*sim.MiB))
		}
		s.Must(s.Throttle("s2", port))
		s.Must(s.Stop("s1", true))
		time.Sleep(verdictTime)
		s.Isolate(false, "s2")
		s.Await("the first relief", func() bool { return len(relievable()) < len(shared) })

		waiting := relievable()
		s.Within(6*time.Second, "a read of the last unit", func() { s.ExpectAt(c, map[int64]byte{int64(waiting[len(waiting)-1]) * sim.MiB: '2'}) })
		if len(relievable()) < len(shared)/4 {
			s.Errorf("only %d of %d units were served after the awaited one", len(relievable()), len(shared))
		}
		s.AwaitWithin(sim.Deadline, "every relief", func() bool { return len(relievable()) == 0 })
		for _, i := range shared {
			s.ExpectAt(c, map[int64]byte{int64(i)*sim.MiB + logged - 4096: '2'})
		}
	})
}
