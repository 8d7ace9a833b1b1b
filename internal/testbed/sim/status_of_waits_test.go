package sim

import (
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
)

func TestTheFirstStatusHasTheTimeLeftOfACrawlingResync(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		const rate = 256 << 10
		c := s.connect("w1", "g1")
		s.must(s.kill(s.b))
		s.fill(c, 16, 'x')
		s.Net.Throttle(s.b, rate)
		s.must(s.Start(s.b))
		time.Sleep(30 * time.Second)
		copies := s.status().Copies
		if len(copies) != 1 {
			s.Fatalf("the copies under way are %+v", copies)
		}
		if got, want := copies[0].SecondsLeft, float64(copies[0].Left)/rate; got < want/2 || got > 2*want || want == 0 {
			s.Fatalf("%.1f s are said to be left, want about %.0f s", got, want)
		}
	})
}

func TestAReadThatWaitsForAnotherCopyLeavesItsUnitAvailable(t *testing.T) {
	for _, way := range []string{"a gateway", "attach"} {
		t.Run("through "+way, func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.must(s.kill(s.b))
				s.must(c.Write(blockOf('x'), 7*mib))
				s.rot(s.a, blockOf('a'))
				if way == "attach" {
					c.Close()
					var detach func()
					c, detach = s.attach("w1")
					defer detach()
				}
				read := make(chan error, 1)
				go func() { read <- c.Read(blockOf(0), 0) }()
				for second := range 10 {
					time.Sleep(time.Second)
					if units := s.status().Units; units.Unavailable > 0 {
						s.Errorf("after %d s the units are %+v", second+1, units)
					}
				}
				s.must(s.Start(s.b))
				s.must(<-read)
			})
		})
	}
}
