package sim

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

// In these stories g1, which every attach asks first, misses a change. Workstations still reach it.

func (s *story) editAccess(e admin.AccessEdit) admin.AccessChange {
	s.Helper()
	e.Name = "v"
	v, err := s.Admin().EditAccess(s.Context(), e)
	s.must(err)
	return v
}

func (s *story) growTo(size int64) {
	s.Helper()
	_, err := s.Admin().ResizeVolume(s.Context(), "v", size)
	s.must(err)
}

func (s *story) expectSize(c *nbdclient.Client, size int64) {
	s.Helper()
	if got := c.Info().Size; got != size {
		s.Fatalf("the export has %d bytes, and the volume %d", got, size)
	}
}

func TestAttachTakesNoSizeFromAGatewayThatIsBehind(t *testing.T) {
	for name, running := range map[string]bool{"a new attach": false, "one that was running": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				if running {
					_, detach := s.socket("w1")
					defer detach()
				}
				s.isolate(true, "g1")
				s.growTo(8 << 20)
				if !running {
					_, detach := s.socket("w1")
					defer detach()
				}
				s.expectSize(s.connect("w1", "w1"), 8<<20)
			})
		})
	}
}

// The cut heals while the handshake waits, and the gateway can then serve every unit.
func TestAGatewayThatWasBehindGivesItsOwnClientsNoOldSize(t *testing.T) {
	for name, v := range map[string]admin.NewVolume{"writer": {}, "reader": {Readers: []string{"::/0"}}} {
		t.Run(name, func(t *testing.T) {
			tell(t, v, func(s *story) {
				s.isolate(true, "g1")
				s.growTo(8 << 20)
				time.AfterFunc(time.Second, func() { s.isolate(false, "g1") })
				s.expectSize(s.connect("w1", "g1"), 8<<20)
			})
		})
	}
}

func TestAttachTakesNoFormerVolumeFromAGatewayThatIsBehind(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.takeTurn('1')
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{"reader"}, Writers: []string{"other"}})
		s.must(err)
		s.isolate(true, "g1")
		s.deleteVolume("v", false)
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: "former"})
		s.must(err)
		s.create(admin.NewVolume{Name: "v", Size: 4 << 20})
		s.write(s.connect("w2", "g2"), '2')
		c, detach := s.attach("reader")
		defer detach()
		s.expect(c, '2')
	})
}

func TestAttachTakesNoRightsFromAGatewayThatIsBehind(t *testing.T) {
	tell(t, admin.NewVolume{Readers: []string{"w1"}, Writers: []string{"other"}}, func(s *story) {
		s.isolate(true, "g1")
		s.editAccess(admin.AccessEdit{AddWriters: []string{"w1", "w2"}})
		for _, workstation := range []string{"w1", "w2"} { // g1 would give one a read-only export, and refuse the other
			c, detach := s.attach(workstation)
			defer detach()
			s.write(c, '1')
			c.Disconnect(s.Context())
		}
	})
}

func TestAGatewayThatIsBehindRefusesNoRequestForGood(t *testing.T) {
	tellOn(t, shapes[1], admin.NewVolume{Writers: []string{"other"}}, func(s *story) {
		s.isolate(true, "g1")
		s.editAccess(admin.AccessEdit{AddWriters: []string{"w1"}})
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		time.Sleep(time.Second) // g1 becomes the spare
		s.must(s.Pause("g2", true))
		time.AfterFunc(300*time.Millisecond, func() { s.must(s.Pause("g2", false)) })
		s.write(c, '2')
		s.expect(c, '2')
	})
}

func TestAttachIsToldAtOnceThatItHasLostItsAccess(t *testing.T) {
	tell(t, admin.NewVolume{Writers: []string{"w1", "other"}}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		s.editAccess(admin.AccessEdit{AddReaders: []string{"w1"}, Force: true})
		time.Sleep(time.Second)
		s.within(time.Second, "the refusal", func() { s.expectError("a write", c.Write(blockOf('2'), 0), nbd.EPERM) })
		s.expect(c, '1')
		s.editAccess(admin.AccessEdit{Remove: []string{"w1"}, Force: true})
		s.within(time.Second, "the refusal", func() { s.expectError("a read", c.Read(blockOf(0), 0), nbd.EPERM) })
	})
}

func TestAttachTouchesNothingInAClusterThatWasMadeAfresh(t *testing.T) {
	for _, name := range []string{"v", "another"} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				for range 5 { // its generation will be above the new owner's
					s.takeTurn('0')
				}
				ctx, detach := context.WithCancel(s.Context())
				defer detach()
				dial, err := s.Attach(ctx, "w1", "v")
				s.must(err)
				old := s.open(dial)
				s.write(old, '1')
				for _, node := range s.names {
					s.must(s.kill(node))
					s.must(s.Wipe(node))
				}
				s.restart(s.names...)
				s.create(admin.NewVolume{Name: name, Size: 4 << 20})
				owner, err := s.openExport(s.Dial("w2", "g2"), name)
				s.must(err)
				s.write(owner, '2')
				s.write(owner, '2')
				time.Sleep(5 * time.Second)
				s.expectUnavailable(old)
				s.expectError("a write", old.Write(blockOf('3'), 0), nbd.EIO)
				s.expect(owner, '2')
				s.write(owner, '4')
			})
		})
	}
}
