package owners

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// savedGuest is a guest's memory, with its file system's idea of the next free block.
type savedGuest struct{ free int64 }

// resume runs the guest under a new start. It stores a block if it may, and is saved again.
func (g savedGuest) resume(s *sim.Story, start string, b byte) savedGuest {
	c := s.Boot(s.Dial("w1", "g1"), start)
	defer c.Disconnect(s.Context())
	if c.Info().ReadOnly {
		return g
	}
	s.Must(c.Write(sim.BlockOf(b), g.free))
	return savedGuest{g.free + 4096}
}

func TestAGuestIsResumedFromItsLatestState(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		savedGuest{}.resume(s, "first", '1').resume(s, "second", '2').resume(s, "third", '3')
		s.ExpectAt(s.Connect("w2", "g2"), map[int64]byte{0: '1', 4096: '2', 8192: '3'})
	})
}

// It sends just what a guest does that is resumed from its latest state, and means to overwrite that block.
func TestAGuestThatIsPutBackToAnEarlierStateOverwritesNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		earlier := savedGuest{}.resume(s, "first", '1')
		earlier.resume(s, "second", '2')
		earlier.resume(s, "third", '3')
		known.Bug(s, known.Always, s.ByteAt(s.Connect("w2", "g2"), 4096) == '3', "it took a block for free that its forgotten run had filled")
	})
}
