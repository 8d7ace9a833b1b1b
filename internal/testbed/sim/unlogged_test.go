package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// writeFor writes every 20 ms. It returns the longest time between two acknowledgements that the log lacked at once.
func (s *story) writeFor(c *nbdclient.Client, d time.Duration) (span time.Duration) {
	base := s.floor().Seq
	var acked []time.Time
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		s.write(c, '2')
		acked = append(acked, time.Now())
		if logged := int(s.floor().Seq - base); logged < len(acked) {
			span = max(span, time.Since(acked[logged]))
		}
	}
	return span
}

func settledWriter(s *story) *nbdclient.Client {
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(3 * time.Second)
	return c
}

// The leader answers at once, and its commits take seconds.
func TestAcknowledgementsWaitForALogThatIsBehind(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := settledWriter(s)
		for _, m := range s.managers {
			s.Disk(m.Name).HangSyncs(true)
			time.AfterFunc(4*time.Second, func() { s.Disk(m.Name).HangSyncs(false) })
		}
		span := s.writeFor(c, 10*time.Second)
		if span > 2010*time.Millisecond { // the reply takes a moment to reach the client
			s.Errorf("the log lacked %v of acknowledged writes", span)
		}
	})
}

func TestAcknowledgementsWaitForNoLeaderThatIsGone(t *testing.T) {
	for name, upset := range map[string]func(s *story){
		"no fault":         func(*story) {},
		"the leader dies":  func(s *story) { s.must(s.Stop(s.Leader(), true)) },
		"every one is cut": func(s *story) { s.isolate(true, s.named("m")...) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := settledWriter(s)
				var slowest time.Duration
				for i := range 750 {
					if i == 135 {
						upset(s)
					}
					began := time.Now()
					s.write(c, '2')
					slowest = max(slowest, time.Since(began))
					time.Sleep(20 * time.Millisecond)
				}
				if slowest > 50*time.Millisecond {
					s.Errorf("a write took %v", slowest)
				}
			})
		})
	}
}

func TestAcknowledgementsOutwaitALeaderThatCannotCommit(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := settledWriter(s)
		for _, m := range s.managers {
			s.Disk(m.Name).HangSyncs(true)
		}
		var slowest time.Duration
		for range 300 {
			began := time.Now()
			s.write(c, '2')
			slowest = max(slowest, time.Since(began))
			time.Sleep(100 * time.Millisecond)
		}
		if slowest > 9*time.Second {
			s.Errorf("a write took %v", slowest)
		}
		for _, m := range s.managers {
			s.Disk(m.Name).HangSyncs(false)
		}
		time.Sleep(10 * time.Second)
		if n := s.decided("degrade"); n > 0 {
			s.Errorf("a reply that was held cost a copy %d times", n)
		}
	})
}
