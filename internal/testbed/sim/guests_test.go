package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of virtual machines that have one tag, and name each of their starts.

func (s *story) boot(dial load.Dialer, start string) *nbdclient.Client {
	s.Helper()
	return s.tagged(dial, "guest/own/"+start)
}

func TestASecondGuestNeverTakesTheVolumeOfOneThatHasYetToReconnect(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.boot(dial, "first"), '1')
		restart()
		s.expectReadOnly(s.boot(dial, "second"))
		s.expectReadOnly(s.openToOwn(dial))
		first := s.boot(dial, "first")
		s.write(first, '2')
		first.Disconnect(s.Context())
		s.write(s.boot(dial, "second"), '3')
	})
}

func TestASecondGuestNeverTakesTheVolumeOfOneWhoseGatewayPauses(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		first := s.boot(s.Dial("w1", "g1"), "first")
		s.write(first, '1')
		s.must(s.Pause("g1", true))
		s.expectReadOnly(s.boot(s.Dial("w2", "g2"), "second"))
		if len(s.ownership().Writers) != 1 {
			s.Error("the running guest was fenced")
		}
		s.within(200*time.Millisecond, "its own return", func() { s.write(s.boot(s.Dial("w1", "g2"), "first"), '2') })
		s.must(s.Pause("g1", false))
	})
}

func TestAGuestThatCrashedStartsAgainAfterARelease(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.boot(s.Dial("w1", "g1"), "first").Close()
		s.expectReadOnly(s.boot(s.Dial("w1", "g1"), "second"))
		s.release(true)
		s.write(s.boot(s.Dial("w1", "g1"), "third"), '1')
	})
}

func TestAGuestDoesNotWriteIntoANewVolumeThatItsTwinHasWritten(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.boot(dial, "first").Close()
		s.passName()
		time.Sleep(time.Second)
		s.boot(dial, "second").Close()
		second := s.boot(dial, "second")
		s.write(second, '1')
		second.Disconnect(s.Context())
		s.expectReadOnly(s.boot(dial, "first"))
	})
}

// Saving a guest ends its QEMU in order. The one that resumes it is a new start.
func TestAGuestThatWasSavedIsOutdatedByAnothersWrite(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, _ func()) {
		for _, start := range []string{"first", "second"} {
			c := s.boot(dial, start)
			s.write(c, '1')
			c.Disconnect(s.Context())
			s.expectOwner("")
		}
		tool := s.tagged(dial, "guest")
		s.write(tool, '1')
		tool.Disconnect(s.Context())
		s.takeTurn('2')
		s.expectReadOnly(s.boot(dial, "third"))
		outdated := s.volume().Outdated
		if len(outdated) != 1 || slices.Contains(s.volume().Away, outdated[0]) {
			s.Fatalf("the volume is %+v", s.volume().Ownership)
		}
		_, err := s.Admin().Readmit(s.Context(), "v", outdated[0])
		s.must(err)
		s.write(s.boot(dial, "third"), '3')
	})
}

func TestAGuestThatNamesNoStartIsRememberedAfterItsGoodbyeToo(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.openToOwn(s.Dial("w1", "g1")).Disconnect(s.Context())
		s.takeTurn('1')
		s.expectReadOnly(s.openToOwn(s.Dial("w1", "g1")))
	})
}
