package copies

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// A copy that relieves its primary did not take the last write itself, so its term is not Unbroken. But that primary has stored no write which the log lacks.
func TestASnapshotWithAnUnansweredWriteStopsNothingAfterARelief(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Pause(s.B, true))
		s.Write(c, '2')
		s.Isolate(true, s.A, "g1")
		s.BeginWrite(c, 0, 4096, 'x')
		time.Sleep(sim.WithoutRounds + 20*time.Millisecond)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop("g1", true))
		snapshot := s.Disk(s.A).Crash()
		s.Isolate(false, s.A, "g1")
		s.Must(s.Pause(s.B, false))
		s.Must(s.Start("g1"))
		s.AwaitRelief(s.B)
		time.Sleep(5 * time.Second)
		s.Write(s.Connect("w1", "g1"), '3')
		s.Must(s.Start(s.A))
		s.Whole()

		s.ChangeDisk(s.A, snapshot)
		time.Sleep(30 * time.Second)
		if s.Status().Units.Unavailable > 0 {
			s.Fatal("the unit stopped for a write that was never acknowledged")
		}
		s.Whole()
		s.Expect(s.Connect("w1", "g1"), '3')
	})
}
