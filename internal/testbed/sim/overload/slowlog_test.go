package overload

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// writeBesideAHungLog writes every 20 ms for 10 s. For the first 4 s the leader answers, but cannot commit.
// It returns the waits of the writes that took over 50 ms, and the longest time between two acknowledgements that the log lacked at once.
func writeBesideAHungLog(s *sim.Story, c *nbdclient.Client) (waits []time.Duration, unlogged time.Duration) {
	s.Write(c, '1')
	time.Sleep(3 * time.Second)
	for _, m := range s.Managers {
		s.Disk(m.Name).HangSyncs(true)
		time.AfterFunc(4*time.Second, func() { s.Disk(m.Name).HangSyncs(false) })
	}
	base := s.Floor().Seq
	var acked []time.Time
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		began := time.Now()
		s.Write(c, '2')
		acked = append(acked, time.Now())
		if took := time.Since(began); took > 50*time.Millisecond {
			waits = append(waits, took)
		}
		if logged := int(s.Floor().Seq - base); logged < len(acked) {
			unlogged = max(unlogged, time.Since(acked[logged]))
		}
	}
	return waits, unlogged
}

// The log hangs for 2 s more than it may lack. Catching up takes a batch and a question.
func TestOnlyTheWriteThatWouldPassTheBoundWaitsForTheLog(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		waits, _ := writeBesideAHungLog(s, s.Connect("w1", "g1"))
		if len(waits) != 1 || waits[0] > 2400*time.Millisecond {
			s.Errorf("writes took %v", waits)
		}
	})
}

func TestASlowLogLacksNoMoreThanTwoSecondsOfWrites(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, unlogged := writeBesideAHungLog(s, s.Connect("w1", "g1"))
		if unlogged > 2010*time.Millisecond {
			s.Errorf("the log lacked %v of acknowledged writes", unlogged)
		}
	})
}

// The log never gets the last write's floor from the leader that heard it, and no gateway remembers.
func TestANewLeaderExposesCopiesThatWerePutBackWhileTheLogHung(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		servers, leader := s.CurrentCopies(c, alone), s.Status().Leader
		time.Sleep(3 * time.Second)
		for _, m := range s.Managers {
			s.Disk(m.Name).HangSyncs(true)
		}
		s.Write(c, '1') // its floor is the entry that hangs
		time.Sleep(1500 * time.Millisecond)
		revert := s.Snapshot(servers...)
		s.Write(c, '2')
		time.Sleep(2 * time.Second)
		for _, name := range slices.Concat(servers, s.Named("g")) {
			s.Must(s.Stop(name, true))
		}
		s.Isolate(true, leader)
		for _, m := range s.Managers {
			s.Disk(m.Name).HangSyncs(false)
		}
		revert()
		for _, name := range s.Named("g") {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
	})
}

// The secondary is cut off for a second while the log hangs, and returns. Had that request committed later, the dead primary would be the only copy.
func TestAHungLogLeavesNoApprovalBehind(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		followers := s.Besides("m", s.Status().Leader)
		for _, name := range followers {
			s.Disk(name).HangSyncs(true)
		}
		time.Sleep(3 * time.Second)
		s.Isolate(true, s.B)
		healed := make(chan struct{})
		time.AfterFunc(time.Second, func() { s.Isolate(false, s.B); close(healed) })
		s.Write(c, '2')
		<-healed
		time.Sleep(10 * time.Second)
		s.Write(c, '3')
		s.Must(s.Kill(s.A))
		time.Sleep(time.Second)
		for _, name := range followers {
			s.Disk(name).HangSyncs(false)
		}
		s.Expect(c, '3')
	})
}
