package owners

import (
	"slices"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The old connection stays open and answers, as it does when a proxy has yet to notice that its client has gone.
func TestAnOutdatedClientIsRefusedWhileItsOldConnectionSeemsAlive(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		old := s.Tagged(s.Dial("w1", "g1"), "guest")
		s.Expect(old, 0)
		s.TakeTurn('1')
		expectReadOnly(s, s.Tagged(s.Dial("w1", "g2"), "guest"))
		if outdated := s.Volume().Outdated; !slices.Equal(outdated, []string{"/guest"}) {
			s.Fatalf("the outdated are %q", outdated)
		}
		_, err := s.Admin().Readmit(s.Context(), "v", "/guest")
		s.ExpectRefusal(err, "still has volume v open")
		old.Disconnect(s.Context())
		expectReadOnly(s, s.Tagged(s.Dial("w1", "g2"), "guest"))
		s.Readmit("/guest")
		s.Write(s.Tagged(s.Dial("w1", "g2"), "guest"), '2')
	})
}
