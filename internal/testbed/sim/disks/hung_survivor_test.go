package disks

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// No request shows the hang, only the idle disk's probe. The managers decide nothing until the sound server is away.
func TestAnIdleServerWithAHungDiskDoesNotBecomeTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "secondary"} {
		t.Run("the "+role+" hangs", func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				hung, sound := s.A, s.B
				if role == "secondary" {
					hung, sound = s.B, s.A
				}
				s.HangLog(true)
				s.Disk(hung).HangSyncs(true)
				defer s.Disk(hung).HangSyncs(false)
				time.Sleep(20 * time.Second)
				s.Isolate(true, sound)
				time.Sleep(5 * time.Second)
				s.HangLog(false)
				time.Sleep(10 * time.Second)
				s.Isolate(false, sound)
				time.Sleep(10 * time.Second)
				if u := s.Record(); u.Degraded && s.Unit().Copies[0] == hung {
					s.Fatalf("the server with the hung disk has the only current copy: %+v", s.Unit())
				}
				s.Write(c, 'z')
			})
		})
	}
}

// The managers decide nothing until the partner is dead, or it would have the hung copy dropped first. Only syncs hang.

// The hung copy asks for no approval. Its reads need none, since the managers confirm them.
func TestAnIdleServerWithAHungDiskServesReadsOnceItsPartnerIsDead(t *testing.T) {
	t.Parallel()
	for place, role := range []string{"primary", "secondary"} {
		t.Run("the "+role+" hangs", func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c, copies := s.Connect("w1", "g1"), s.Unit().Copies
				s.Write(c, '1')
				time.Sleep(30 * time.Second)
				s.HangLog(true)
				s.Disk(copies[place]).HangSyncs(true)
				time.Sleep(20 * time.Second)
				s.Must(s.Kill(copies[1-place]))
				time.Sleep(5 * time.Second)
				s.HangLog(false)
				time.Sleep(10 * time.Second)
				for _, reader := range []*nbdclient.Client{c, s.Connect("w2", "g2")} {
					if got := s.ByteAt(reader, 0); got != '1' {
						s.Errorf("read %q, though the live copy has every write and can be read", got)
					}
				}
				s.Disk(copies[place]).HangSyncs(false)
				time.Sleep(10 * time.Second)
				s.Expect(c, '1')
			})
		})
	}
}
