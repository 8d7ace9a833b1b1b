package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestAnUnwrittenUnitIsNoSignOfAnotherDisk(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		written := map[int64]byte{0: 'a'}
		s.WriteTo("v", written)
		s.Must(s.Kill(s.A))
		time.Sleep(time.Second)
		s.DiskLost(s.A)
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)

		notes := s.Status().Notes
		at := slices.IndexFunc(notes, func(note string) bool { return strings.Contains(note, "has nothing of them") })
		if at < 0 || !s.Noted("1 unit of v are quarantined, unchanged:") {
			s.Fatalf("the notes are %q", notes)
		}
		if !strings.Contains(notes[at], "never written") || strings.Contains(notes[at], "discard-aside") {
			s.Errorf("beside a quarantined copy with data, the note on the empty ones is %q", notes[at])
		}
		s.ExpectIn("v", written)
	})
}
