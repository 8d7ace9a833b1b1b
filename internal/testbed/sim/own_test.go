package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of clients that ask to own a volume as they open it.

func (s *story) openToOwn(dial load.Dialer) *nbdclient.Client {
	s.Helper()
	c, err := s.openExport(dial, "v/guest/own")
	s.must(err)
	return c
}

func TestAMigrationsTargetIsRefusedBeforeItsSourceHasWritten(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		source := s.openToOwn(dial)
		s.expectReadOnly(s.openToOwn(s.Dial("w2", "g2")))
		source.Close()
		source = s.openToOwn(dial) // as after its gateway's restart
		s.expectReadOnly(s.openToOwn(s.Dial("w2", "g2")))
		s.write(source, '1')
		source.Disconnect(s.Context())
		s.openToOwn(s.Dial("w2", "g2")).Disconnect(s.Context())
		s.expectOwner("")
	})
}

func TestOpeningToOwnTakesNothingFromASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		source, target := s.openToOwn(s.Dial("w1", "g1")), s.openToOwn(s.Dial("w2", "g2"))
		s.write(source, '1')
		s.write(target, '2')
		s.expect(source, '2')
	})
}

// The guest loses its connection, and gives the next up after INFO. That has claimed the volume, and the log must still remember the guest's cache.
func TestAGuestThatGaveUpAHandshakeIsRemembered(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		guest := s.openToOwn(s.Dial("w1", "g1"))
		s.write(guest, '1')
		guest.Close()
		before := s.ownership().Owner.Generation
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.must(err)
		const fixedNewstyle, info = "\x00\x00\x00\x01", "IHAVEOPT\x00\x00\x00\x06\x00\x00\x00\x11\x00\x00\x00\x0bv/guest/own\x00\x00"
		_, err = conn.Write([]byte(fixedNewstyle + info))
		s.must(err)
		s.await("the claim", func() bool { return s.ownership().Owner.Generation != before })
		s.must(conn.Close())
		time.Sleep(time.Second)
		if away := s.visitors().Away; len(away) != 1 {
			s.Fatalf("the log remembers %v", away)
		}
	})
}

func (s *story) visitors() (v placement.Visitors) {
	s.View(func(state *placement.State) { v = state.Visitors(state.VolumeNamed("v").ID) })
	return v
}
