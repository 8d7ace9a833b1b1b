package sim

import (
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
)

// No request shows the hang, only the idle disk's probe. The managers decide nothing until the sound server is away.
func TestAnIdleServerWithAHungDiskDoesNotBecomeTheOnlyCopy(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run("the "+role+" hangs", func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				hung, sound := s.a, s.b
				if role == "secondary" {
					hung, sound = s.b, s.a
				}
				s.hangLog(true)
				s.Disk(hung).HangSyncs(true)
				defer s.Disk(hung).HangSyncs(false)
				time.Sleep(20 * time.Second)
				s.isolate(true, sound)
				time.Sleep(5 * time.Second)
				s.hangLog(false)
				time.Sleep(10 * time.Second)
				s.isolate(false, sound)
				time.Sleep(10 * time.Second)
				if u := s.record(); u.Degraded && s.unit().Copies[0] == hung {
					s.Fatalf("the server with the hung disk has the only current copy: %+v", s.unit())
				}
				s.write(c, 'z')
			})
		})
	}
}
