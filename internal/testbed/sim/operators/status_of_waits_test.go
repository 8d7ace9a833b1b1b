package operators

import (
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestTheFirstStatusHasTheTimeLeftOfACrawlingResync(t *testing.T) {
	t.Parallel()
	t.Run("two servers", func(t *testing.T) { sim.TellOn(t, sim.TwoServers, sim.OneUnit, askAboutACrawlingResync) })
	t.Run("six servers", func(t *testing.T) { sim.Tell(t, sim.OneUnit, askAboutACrawlingResync) })
}

// Where there are servers to compare it with, the stale one may be found slow. A rebuild must then beat the resync.
func askAboutACrawlingResync(s *sim.Story) {
	const chunks, rate = 16, 256 << 10
	c := s.Connect("w1", "g1")
	s.Must(s.Kill(s.B))
	s.Fill(c, chunks, 'x')
	s.Net.Throttle(s.B, rate)
	s.Must(s.Start(s.B))
	time.Sleep(30 * time.Second)
	copies := s.Status().Copies
	if len(copies) != 1 {
		s.AwaitWithin(15*time.Second, "a slow verdict, as no resync is under way", func() bool { return s.StateOf(s.B) == "slow" })
		s.AwaitWithin(40*time.Second, "the rebuild", func() bool { return !s.Unit().Degraded })
		return
	}
	if got, want := copies[0].SecondsLeft, float64(copies[0].Left)/rate; got < want/2 || got > 2*want || want == 0 {
		s.Fatalf("%.1f s are said to be left, want about %.0f s", got, want)
	}
}

func TestAReadThatWaitsForAnotherCopyLeavesItsUnitAvailable(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"a gateway", "attach"} {
		t.Run("through "+way, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				s.Must(s.Kill(s.B))
				s.Must(c.Write(sim.BlockOf('x'), 7*sim.MiB))
				s.Rot(s.A, sim.BlockOf('a'))
				if way == "attach" {
					c.Close()
					var detach func()
					c, detach = s.ConnectByAttach("w1")
					defer detach()
				}
				read := make(chan error, 1)
				go func() { read <- c.Read(sim.BlockOf(0), 0) }()
				for second := range 10 {
					time.Sleep(time.Second)
					if units := s.Status().Units; units.Unavailable > 0 {
						s.Errorf("after %d s the units are %+v", second+1, units)
					}
				}
				s.Must(s.Start(s.B))
				s.Must(<-read)
			})
		})
	}
}
