package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestAnOwnersAttachGivesNoOldSizeAfterARelease(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		s.Write(s.Open(dial), '1')
		s.Unplug(true, "w1")
		time.Sleep(5 * time.Second)
		s.Release(true)
		growTo(s, 8<<20)
		s.TakeTurn('2')
		time.AfterFunc(5*time.Second, func() { s.Unplug(false, "w1") })
		expectSize(s, s.Open(dial), 8<<20)
	})
}

func TestAnAttachThatLostItsAccessStillHasTheVolumeOpen(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ForkHistory()
		c, detach := s.ConnectByAttach("w2")
		defer detach()
		s.Expect(c, '2')
		s.EditAccess(admin.AccessEdit{AddReaders: []string{"comparer"}})
		time.Sleep(5 * time.Second)
		s.ExpectRefusal(s.UseAside(s.A), "in use by w2")
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{})
		s.ExpectRefusal(err, "in use by w2")
	})
}

func TestAttachLeavesARevokedGatewayWhoseSpareIsRevokedToo(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0], admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		time.Sleep(time.Second)
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"g1", "g2"}})
		s.Must(err)
		time.Sleep(10 * time.Second)
		sent := func() int64 { return s.Net.Sent("w1", "g1") + s.Net.Sent("w1", "g2") }
		before := sent()
		s.Must(c.Write(make([]byte, sim.MiB), 0))
		if got := sent() - before; got >= sim.MiB {
			s.Errorf("the revoked gateways were sent %d bytes", got)
		}
	})
}

// The handshake waits for word of the client's earlier connection, whose gateway hangs.
func TestADrainStopsAHandshakeThatIsUnderWay(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g2"), '1')
		s.Must(s.Pause("g2", true))
		drained := make(chan error, 1)
		time.AfterFunc(50*time.Millisecond, func() {
			_, err := s.Admin().Drain(s.Context(), "g1", true)
			drained <- err
		})
		_, err := s.OpenExport(s.Dial("w1", "g1"), "v"+identityOf("w1"))
		s.Must(<-drained)
		if err == nil {
			s.Error("the drained gateway took a client")
		}
		s.Must(s.Pause("g2", false))
		s.Write(s.Connect("w1", "g2"), '2')
	})
}

func TestNoConnectionReadsAcrossUseAside(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.ForkHistory()
		s.EditAccess(admin.AccessEdit{AddReaders: []string{"w2"}})
		dial, detach := s.Socket("w2")
		defer detach()
		earlier := s.Open(dial)
		s.Expect(earlier, '2')
		s.Unplug(true, "w2")
		time.Sleep(5 * time.Second)
		s.ExpectRefusal(s.UseAside(s.A), "in use by w2")
		s.Must(s.Admin().ForgetSilentClients(s.Context(), "v"))
		s.Must(s.UseAside(s.A))
		s.Unplug(false, "w2")
		s.ExpectError("a read", earlier.Read(sim.BlockOf(0), 0), nbd.EIO)
		s.Expect(s.Open(dial), '1')
	})
}
