package writes

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// The log hangs just after a commit, so the request to write alone gets in. It commits after its primary has gone back to two copies, and died.
func TestAnApprovalThatEntersTheLogAsItHangsCommitsLate(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		followers := s.Besides("m", s.Status().Leader)
		s.Set("cooldown", "11m")
		for _, name := range followers {
			s.Disk(name).HangSyncs(true)
		}
		s.Isolate(true, s.B)
		healed := make(chan struct{})
		time.AfterFunc(time.Second, func() { s.Isolate(false, s.B); close(healed) })
		s.Write(c, '2')
		<-healed
		time.Sleep(10 * time.Second)
		s.Write(c, '3')
		s.Must(s.Kill(s.A))
		for _, name := range followers {
			s.Disk(name).HangSyncs(false)
		}
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.ByteAt(c, 0) == sim.Failing, "the unit waits for a dead server, though the live copy has every write")
		s.Must(s.Start(s.A))
		s.Expect(c, '3')
	})
}
