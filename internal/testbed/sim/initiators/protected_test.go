package initiators

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// atEitherPortal tells a story of w1's initiator at a gateway, and through attach.
func atEitherPortal(t *testing.T, script func(s *sim.Story, portal string)) {
	t.Parallel()
	for _, portal := range []string{"g1", "w1"} {
		t.Run(portal, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer detach()
				script(s, portal)
			})
		})
	}
}

func TestAWriteProtectedDiskDoesNotTurnWritableByReconnecting(t *testing.T) {
	atEitherPortal(t, func(s *sim.Story, portal string) {
		owner := logIn(s, "w2", "g2")
		s.Must(write(owner, '1'))
		second := logIn(s, "w1", portal)
		expect(s, second, '1')
		turn(s, owner, '2')
		second.Drop()
		turn(s, logInAgain(s, "w1", portal), '3')
	})
}

func TestAReaderThatBecomesAWriterDoesNotWriteFromItsOldCache(t *testing.T) {
	atEitherPortal(t, func(s *sim.Story, portal string) {
		w1 := []string{"w1", sim.NetworkOf("w1")}
		s.EditAccess(admin.AccessEdit{AddReaders: w1, AddWriters: []string{sim.NetworkOf("w2")}})
		reader := logIn(s, "w1", portal)
		expect(s, reader, 0)
		turn(s, logIn(s, "w2", "g2"), '1')
		s.EditAccess(admin.AccessEdit{AddWriters: w1})
		reader.Drop()
		turn(s, logInAgain(s, "w1", portal), '2')
	})
}
