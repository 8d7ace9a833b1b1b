package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

func TestAMigrationsTargetIsRefusedBeforeItsSourceHasWritten(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		source := s.OpenToOwn(dial)
		expectReadOnly(s, s.OpenToOwn(s.Dial("w2", "g2")))
		source.Close()
		source = s.OpenToOwn(dial) // as after its gateway's restart
		expectReadOnly(s, s.OpenToOwn(s.Dial("w2", "g2")))
		s.Write(source, '1')
		source.Disconnect(s.Context())
		s.OpenToOwn(s.Dial("w2", "g2")).Disconnect(s.Context())
		expectOwner(s, "")
	})
}

func TestOpeningToOwnTakesNothingFromASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		source, target := s.OpenToOwn(s.Dial("w1", "g1")), s.OpenToOwn(s.Dial("w2", "g2"))
		s.Write(source, '1')
		s.TakeOver(target, '2')
		s.Expect(source, '2')
	})
}

// The guest loses its connection, and gives the next up after INFO. That has claimed the volume, and the log must still remember the guest's cache.
func TestAGuestThatGaveUpAHandshakeIsRemembered(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		guest := s.OpenToOwn(s.Dial("w1", "g1"))
		s.Write(guest, '1')
		guest.Close()
		before := s.Ownership().Owner.Generation
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		const fixedNewstyle, info = "\x00\x00\x00\x01", "IHAVEOPT\x00\x00\x00\x06\x00\x00\x00\x16\x00\x00\x00\x10v/guest/own/only\x00\x00"
		_, err = conn.Write([]byte(fixedNewstyle + info))
		s.Must(err)
		s.Await("the claim", func() bool { return s.Ownership().Owner.Generation != before })
		s.Must(conn.Close())
		time.Sleep(time.Second)
		if away := listedClients(s).Away; len(away) != 1 {
			s.Fatalf("the log remembers %v", away)
		}
	})
}

func listedClients(s *sim.Story) (v owners.ListedClients) {
	s.View(func(state *placement.State) { v = state.ListedClients(state.VolumeNamed("v").ID) })
	return v
}
