package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

// The log hangs just after a commit, so the request to write alone gets in. It commits after its primary has gone back to two copies, and died.
func TestAnApprovalThatEntersTheLogAsItHangsCommitsLate(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		followers := s.besides("m", s.status().Leader)
		s.set("cooldown", "11m")
		for _, name := range followers {
			s.Disk(name).HangSyncs(true)
		}
		s.isolate(true, s.b)
		healed := make(chan struct{})
		time.AfterFunc(time.Second, func() { s.isolate(false, s.b); close(healed) })
		s.write(c, '2')
		<-healed
		time.Sleep(10 * time.Second)
		s.write(c, '3')
		s.must(s.kill(s.a))
		for _, name := range followers {
			s.Disk(name).HangSyncs(false)
		}
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.byteAt(c, 0) == failing, "the unit waits for a dead server, though the live copy has every write")
		s.must(s.Start(s.a))
		s.expect(c, '3')
	})
}
