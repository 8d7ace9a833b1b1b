package owners

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func growTo(s *sim.Story, size int64) {
	s.Helper()
	_, err := s.Admin().ResizeVolume(s.Context(), "v", size)
	s.Must(err)
}

func expectSize(s *sim.Story, c *nbdclient.Client, size int64) {
	s.Helper()
	if got := c.Info().Size; got != size {
		s.Fatalf("the export has %d bytes, and the volume %d", got, size)
	}
}

func TestAttachTakesNoSizeFromAGatewayThatIsBehind(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"a new attach": false, "one that was running": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				if running {
					_, detach := s.Socket("w1")
					defer detach()
				}
				s.Isolate(true, "g1")
				growTo(s, 8<<20)
				if !running {
					_, detach := s.Socket("w1")
					defer detach()
				}
				expectSize(s, s.Connect("w1", "w1"), 8<<20)
			})
		})
	}
}

// The cut heals while the handshake waits, and the gateway can then serve every unit.
func TestAGatewayThatWasBehindGivesItsOwnClientsNoOldSize(t *testing.T) {
	t.Parallel()
	for name, v := range map[string]admin.NewVolume{"writer": {}, "reader": {Readers: []string{"::/0"}}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, v, func(s *sim.Story) {
				s.Isolate(true, "g1")
				growTo(s, 8<<20)
				time.AfterFunc(time.Second, func() { s.Isolate(false, "g1") })
				expectSize(s, s.Connect("w1", "g1"), 8<<20)
			})
		})
	}
}

func TestAttachTakesNoFormerVolumeFromAGatewayThatIsBehind(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.TakeTurn('1')
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{"reader"}, Writers: []string{"other"}})
		s.Must(err)
		s.Isolate(true, "g1")
		s.DeleteVolume("v", false)
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: "former"})
		s.Must(err)
		s.Create(admin.NewVolume{Name: "v", Size: 4 << 20})
		s.Write(s.Tagged(s.Dial("w2", "g2"), "fresh"), '2')
		c, detach := s.ConnectByAttach("reader")
		defer detach()
		s.Expect(c, '2')
	})
}

func TestAttachTakesNoRightsFromAGatewayThatIsBehind(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Readers: []string{"w1"}, Writers: []string{"other"}}, func(s *sim.Story) {
		s.Isolate(true, "g1")
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"w1", "w2"}})
		for _, workstation := range []string{"w1", "w2"} { // g1 would give one a read-only export, and refuse the other
			c, detach := s.ConnectByAttach(workstation)
			defer detach()
			s.Write(c, '1')
			c.Disconnect(s.Context())
		}
	})
}

func TestAGatewayThatIsBehindRefusesNoRequestForGood(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], admin.NewVolume{Writers: []string{"other"}}, func(s *sim.Story) {
		s.Isolate(true, "g1")
		s.EditAccess(admin.AccessEdit{AddWriters: []string{"w1"}})
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		time.Sleep(time.Second) // g1 becomes the spare
		s.Must(s.Pause("g2", true))
		time.AfterFunc(300*time.Millisecond, func() { s.Must(s.Pause("g2", false)) })
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

func TestAttachIsToldAtOnceThatItHasLostItsAccess(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"w1", "other"}}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		s.EditAccess(admin.AccessEdit{AddReaders: []string{"w1"}, Force: true})
		time.Sleep(time.Second)
		s.Within(time.Second, "the refusal", func() { s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EPERM) })
		s.Expect(c, '1')
		s.EditAccess(admin.AccessEdit{Remove: []string{"w1"}, Force: true})
		s.Within(time.Second, "the refusal", func() { s.ExpectError("a read", c.Read(sim.BlockOf(0), 0), nbd.EPERM) })
	})
}

func TestAttachTouchesNothingInAClusterThatWasMadeAfresh(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"v", "another"} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				for range 5 { // its generation will be above the new owner's
					s.TakeTurn('0')
				}
				ctx, detach := context.WithCancel(s.Context())
				defer detach()
				dial, err := s.Attach(ctx, "w1", "v")
				s.Must(err)
				old := s.Open(dial)
				s.Write(old, '1')
				for _, node := range s.Names {
					s.Must(s.Kill(node))
					s.Must(s.Wipe(node))
				}
				s.Restart(s.Names...)
				s.Create(admin.NewVolume{Name: name, Size: 4 << 20})
				owner, err := s.OpenExport(s.Dial("w2", "g2"), name)
				s.Must(err)
				s.Write(owner, '2')
				s.Write(owner, '2')
				time.Sleep(5 * time.Second)
				s.ExpectUnavailable(old)
				s.ExpectError("a write", old.Write(sim.BlockOf('3'), 0), nbd.EIO)
				s.Expect(owner, '2')
				s.Write(owner, '4')
			})
		})
	}
}
