package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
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

// The managers decide nothing until the partner is dead, or it would have the hung copy dropped first. Only syncs hang.
func TestAnIdleServerWithAHungDiskServesReadsOnceItsPartnerIsDead(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(30 * time.Second)
		s.hangLog(true)
		s.Disk(s.a).HangSyncs(true)
		time.Sleep(20 * time.Second)
		s.must(s.kill(s.b))
		time.Sleep(5 * time.Second)
		s.hangLog(false)
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Sometimes, s.byteAt(c, 0) == failing, "a read failed, though the live copy has every write and can be read")
		s.Disk(s.a).HangSyncs(false)
		time.Sleep(10 * time.Second)
		s.expect(c, '1')
	})
}
