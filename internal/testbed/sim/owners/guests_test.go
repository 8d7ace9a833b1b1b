package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

func TestASecondGuestNeverTakesTheVolumeOfOneThatHasYetToReconnect(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Boot(dial, "first"), '1')
		restart()
		expectReadOnly(s, s.Boot(dial, "second"))
		expectReadOnly(s, s.OpenToOwn(dial))
		first := s.Boot(dial, "first")
		s.Write(first, '2')
		first.Disconnect(s.Context())
		s.Write(s.Boot(dial, "second"), '3')
	})
}

func TestASecondGuestNeverTakesTheVolumeOfOneWhoseGatewayPauses(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first := s.Boot(s.Dial("w1", "g1"), "first")
		s.Write(first, '1')
		s.Must(s.Pause("g1", true))
		expectReadOnly(s, s.Boot(s.Dial("w2", "g2"), "second"))
		if len(s.Ownership().Writers) != 1 {
			s.Error("the running guest was fenced")
		}
		s.Within(200*time.Millisecond, "its own return", func() { s.Write(s.Boot(s.Dial("w1", "g2"), "first"), '2') })
		s.Must(s.Pause("g1", false))
	})
}

func TestAGuestThatCrashedStartsAgainAfterARelease(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Boot(s.Dial("w1", "g1"), "first").Close()
		expectReadOnly(s, s.Boot(s.Dial("w1", "g1"), "second"))
		s.Release(true)
		s.Write(s.Boot(s.Dial("w1", "g1"), "third"), '1')
	})
}

func TestNoRunOfAGuestWritesIntoANewVolumeOfItsName(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Boot(dial, "first").Close()
		makeAgain(s, false)
		for _, start := range []string{"second", "first"} { // a new run may have resumed the old one's memory
			expectReadOnly(s, s.Boot(dial, start))
		}
		s.TakeTurn('1')
		expectReadOnly(s, s.Boot(dial, "first"))
	})
}

// Saving a guest ends its QEMU in order. The one that resumes it is a new start.
func TestAGuestThatWasSavedIsOutdatedByAnothersWrite(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, _ func()) {
		for _, start := range []string{"first", "second"} {
			c := s.Boot(dial, start)
			s.Write(c, '1')
			c.Disconnect(s.Context())
			expectOwner(s, "")
		}
		tool := s.Tagged(dial, "guest")
		s.Write(tool, '1')
		tool.Disconnect(s.Context())
		s.TakeTurn('2')
		expectReadOnly(s, s.Boot(dial, "third"))
		outdated := s.Volume().Outdated
		if len(outdated) != 1 || slices.Contains(s.Volume().Away, outdated[0]) {
			s.Fatalf("the volume is %+v", s.Volume().Ownership)
		}
		_, err := s.Admin().Readmit(s.Context(), "v", outdated[0])
		s.Must(err)
		s.Write(s.Boot(dial, "third"), '3')
	})
}

func TestAGuestThatKeepsItsStartIsRememberedAfterItsGoodbyeToo(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.OpenToOwn(s.Dial("w1", "g1")).Disconnect(s.Context())
		s.TakeTurn('1')
		expectReadOnly(s, s.OpenToOwn(s.Dial("w1", "g1")))
	})
}
