package sim

import (
	"slices"
	"testing"

	"causeway/internal/control/admin"
)

// The old connection stays open and answers, as it does when a proxy has yet to notice that its client has gone.
func TestAnOutdatedClientIsRefusedWhileItsOldConnectionSeemsAlive(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		old := s.tagged(s.Dial("w1", "g1"), "guest")
		s.expect(old, 0)
		s.takeTurn('1')
		s.expectReadOnly(s.tagged(s.Dial("w1", "g2"), "guest"))
		if outdated := s.volume().Outdated; !slices.Equal(outdated, []string{"/guest"}) {
			s.Fatalf("the outdated are %q", outdated)
		}
		go old.Disconnect(s.Context())
		s.write(s.tagged(s.Dial("w1", "g2"), "guest"), '2')
	})
}
