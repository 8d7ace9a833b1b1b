package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
)

// unplug cuts a workstation off from every node.
func (s *story) unplug(on bool, workstation string) {
	var pairs [][2]string
	for _, node := range s.names {
		pairs = append(pairs, [2]string{workstation, node}, [2]string{node, workstation})
	}
	s.must(s.Cut(pairs, on))
}

func TestAnOwnersAttachGivesNoOldSizeAfterARelease(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		s.write(s.open(dial), '1')
		s.unplug(true, "w1")
		time.Sleep(5 * time.Second)
		s.release(true)
		s.growTo(8 << 20)
		s.takeTurn('2')
		time.AfterFunc(5*time.Second, func() { s.unplug(false, "w1") })
		s.expectSize(s.open(dial), 8<<20)
	})
}

// forkHistory leaves '2' in the volume, and '1' in a copy that is set aside on s.a.
func (s *story) forkHistory() {
	first := s.loseDuringRefill()
	s.acceptLoss(s.b)
	s.write(first, '2')
	first.Disconnect(s.Context())
	s.must(s.Start(s.a))
	time.Sleep(30 * time.Second)
}

func TestAnAttachThatLostItsAccessStillHasTheVolumeOpen(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.forkHistory()
		c, detach := s.attach("w2")
		defer detach()
		s.expect(c, '2')
		s.editAccess(admin.AccessEdit{AddReaders: []string{"comparer"}})
		time.Sleep(5 * time.Second)
		s.expectRefusal(s.useAside(s.a), "in use by w2")
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{})
		s.expectRefusal(err, "in use by w2")
	})
}

func TestAttachLeavesARevokedGatewayWhoseSpareIsRevokedToo(t *testing.T) {
	tellOn(t, shapes[0], admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		time.Sleep(time.Second)
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"g1", "g2"}})
		s.must(err)
		time.Sleep(10 * time.Second)
		sent := func() int64 { return s.Net.Sent("w1", "g1") + s.Net.Sent("w1", "g2") }
		before := sent()
		s.must(c.Write(make([]byte, mib), 0))
		if got := sent() - before; got >= mib {
			s.Errorf("the revoked gateways were sent %d bytes", got)
		}
	})
}

// The handshake waits for word of the client's earlier connection, whose gateway hangs.
func TestADrainStopsAHandshakeThatIsUnderWay(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g2"), '1')
		s.must(s.Pause("g2", true))
		drained := make(chan error, 1)
		time.AfterFunc(50*time.Millisecond, func() {
			_, err := s.Admin().Drain(s.Context(), "g1", true)
			drained <- err
		})
		_, err := s.openExport(s.Dial("w1", "g1"), "v"+identityOf("w1"))
		s.must(<-drained)
		if err == nil {
			s.Error("the drained gateway took a client")
		}
		s.must(s.Pause("g2", false))
		s.write(s.connect("w1", "g2"), '2')
	})
}

func TestNoConnectionReadsAcrossUseAside(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.forkHistory()
		s.editAccess(admin.AccessEdit{AddReaders: []string{"w2"}})
		dial, detach := s.socket("w2")
		defer detach()
		earlier := s.open(dial)
		s.expect(earlier, '2')
		s.unplug(true, "w2")
		time.Sleep(5 * time.Second)
		s.must(s.useAside(s.a))
		s.unplug(false, "w2")
		s.expectError("a read", earlier.Read(blockOf(0), 0), nbd.EIO)
		s.expect(s.open(dial), '1')
	})
}
