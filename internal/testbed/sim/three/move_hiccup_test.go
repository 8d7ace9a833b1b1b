package three

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// The copy that was to stay is dropped as the move begins, so the one that is to leave becomes the only current one.
func TestAHiccupOfTheCopyThatStaysDoesNotWasteAMove(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 3}, sim.OneUnit, func(s *sim.Story) {
		s.Set("evacuate-after", "1s")
		w := startWriters(s)
		s.CutBetween(true, []string{s.A}, s.Named("g"))
		for end := time.Now().Add(sim.Recovery); s.Record().Target == 0 && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		s.PauseFor(s.B, 150*time.Millisecond)
		time.Sleep(5 * time.Second)
		if s.Decided("drop-copy") == 0 {
			s.Fatal("the hiccup cost no copy")
		}
		if u := s.Unit(); slices.Contains(u.Copies, s.A) {
			s.Errorf("the unit is still on %s: %+v", s.A, u)
		}
		w.end(time.Second)
		w.expectAcked()
	})
}
