package snapshots

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestADeputysLogRepairsEachLayerWithItsOwnWrite(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		outdate := s.OutdateLater(s.B, func() { s.Write(c, '1') })
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		snapshot := o.snapshot()
		want := o.read(snapshot)
		s.Write(c, '3')
		s.Deputy()
		time.Sleep(time.Minute)
		s.Rot(s.A, sim.BlockOf('2'))
		s.Rot(s.A, sim.BlockOf('3'))
		s.Restart(s.A)
		outdate()
		s.Must(s.Start(s.B))
		s.Whole()
		s.Expect(c, '3')
		o.expect(snapshot, want)
	})
}
