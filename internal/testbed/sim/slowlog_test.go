package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

// writeBesideAHungLog writes every 20 ms for 10 s. For the first 4 s the leader answers, but cannot commit.
// It returns the longest wait for a write, and the longest time between two acknowledgements that the log lacked at once.
func (s *story) writeBesideAHungLog(c *nbdclient.Client) (slowest, unlogged time.Duration) {
	s.write(c, '1')
	time.Sleep(3 * time.Second)
	for _, m := range s.managers {
		s.Disk(m.Name).HangSyncs(true)
		time.AfterFunc(4*time.Second, func() { s.Disk(m.Name).HangSyncs(false) })
	}
	base := s.floor().Seq
	var acked []time.Time
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		s.write(c, '2')
		slowest, acked = max(slowest, time.Since(began)), append(acked, time.Now())
		if logged := int(s.floor().Seq - base); logged < len(acked) {
			unlogged = max(unlogged, time.Since(acked[logged]))
		}
	}
	return slowest, unlogged
}

// A write that waited would spend its deadline, and then fail at the first small fault.
func TestNoWriteWaitsForALogThatIsBehind(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		slowest, _ := s.writeBesideAHungLog(s.connect("w1", "g1"))
		if slowest > 50*time.Millisecond {
			s.Errorf("a write took %v", slowest)
		}
	})
}

func TestASlowLogLacksMoreThanTwoSecondsOfWrites(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		_, unlogged := s.writeBesideAHungLog(s.connect("w1", "g1"))
		known.Bug(s, known.Always, unlogged > 2010*time.Millisecond, "the log lacked "+unlogged.String()+" of acknowledged writes")
	})
}

// The log never gets the last write's floor from the leader that heard it, and no gateway remembers.
func TestANewLeaderExposesCopiesThatWerePutBackWhileTheLogHung(t *testing.T) {
	pairOrAlone(t, func(s *story, alone bool) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		servers, leader := s.currentCopies(c, alone), s.status().Leader
		time.Sleep(3 * time.Second)
		for _, m := range s.managers {
			s.Disk(m.Name).HangSyncs(true)
		}
		s.write(c, '1') // its floor is the entry that hangs
		time.Sleep(1500 * time.Millisecond)
		putBack := s.snapshot(servers...)
		s.write(c, '2')
		time.Sleep(2 * time.Second)
		for _, name := range slices.Concat(servers, s.named("g")) {
			s.must(s.Stop(name, true))
		}
		s.isolate(true, leader)
		for _, m := range s.managers {
			s.Disk(m.Name).HangSyncs(false)
		}
		putBack()
		for _, name := range s.named("g") {
			s.must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		s.expectUnavailable(s.connect("w2", "g2"))
	})
}

// The secondary is cut off for a second while the log hangs, and returns. Had that request committed later, the dead primary would be the only copy.
func TestAHungLogLeavesNoApprovalBehind(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		followers := s.besides("m", s.status().Leader)
		for _, name := range followers {
			s.Disk(name).HangSyncs(true)
		}
		time.Sleep(3 * time.Second)
		s.isolate(true, s.b)
		healed := make(chan struct{})
		time.AfterFunc(time.Second, func() { s.isolate(false, s.b); close(healed) })
		s.write(c, '2')
		<-healed
		time.Sleep(10 * time.Second)
		s.write(c, '3')
		s.must(s.kill(s.a))
		time.Sleep(time.Second)
		for _, name := range followers {
			s.Disk(name).HangSyncs(false)
		}
		s.expect(c, '3')
	})
}
