package links

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// delayLeader adds a round trip to everything that the leader asks, as its full port does. It grows slowly, so that nobody is elected.
func delayLeader(s *sim.Story, roundTrip time.Duration) {
	const steps = 14
	leader := s.Leader()
	for step := range time.Duration(steps) {
		s.Net.Delay(leader, roundTrip/2*(step+1)/steps)
		time.Sleep(200 * time.Millisecond)
	}
}

// expectDownWithin looks only once, since an answer of the late leader's is late too.
func expectDownWithin(s *sim.Story, limit time.Duration, servers int) {
	s.Helper()
	time.Sleep(limit)
	if downs := s.Decided("mark-down"); downs != servers {
		s.Errorf("%d of %d servers were given up within %v", downs, servers, limit)
	}
}

// The classifier takes 2.6 s, and for ever while any port has a queue. So the verdicts must come from the leader's own questions.
func TestALateLeaderStillGivesUpWhatIsIsolated(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(s *sim.Story) []string{
		"a server": func(*sim.Story) []string { return []string{"s1"} },
		"a rack":   func(s *sim.Story) []string { return s.SameRack("s1") },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfVerdicts(t, func(s *sim.Story) {
				servers := lost(s)
				underLoad(s, func() {
					delayLeader(s, 140*time.Millisecond)
					s.Isolate(true, servers...)
					expectDownWithin(s, 1800*time.Millisecond, len(servers))
				})
			})
		})
	}
}

// Long hiccups earn the greatest patience, which is 2 s. The probers must get through that in one round.
func TestALateLeaderStillGivesUpAPausedServerAmongHiccups(t *testing.T) {
	tellOfVerdicts(t, func(s *sim.Story) {
		s.Set("calm", "8s")
		s.Set("window", "8s") // as long as the classifier waits where processes are often late
		underLoad(s, func() {
			delayLeader(s, 140*time.Millisecond)
			for _, pause := range []time.Duration{450, 700, 1100} {
				s.PauseFor("s2", pause*time.Millisecond)
				time.Sleep(time.Second)
			}
			before := s.Decided("mark-down")
			s.Must(s.Pause("s1", true))
			expectDownWithin(s, 4*time.Second, before+1)
		})
	})
}
