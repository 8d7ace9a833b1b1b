package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// These are stories of a second connection that an attach takes for the same process's.

func TestAGuestOwnsAsItOpensThoughItsProcessHasTheSocketOpen(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		s.Open(dial)
		c := s.OpenToOwn(dial)
		expectOwner(s, "w1/guest")
		s.Write(c, '1')
	})
}

func TestASocketTellsTwoGuestsApart(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		s.OpenToOwn(dial).Disconnect(s.Context())
		s.Tagged(s.Dial("w1+b", "w1"), "other/own/only").Disconnect(s.Context())
		expectReadOnly(s, s.OpenToOwn(s.Dial("w1+c", "w1")))
	})
}

// nbd-client hands its socket to the kernel, and exits. Where attach can see only a process's ID, a later one can have the same name.
func TestAProcessWithTheNameOfOneThatExitedDoesNotJoinIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		kernel := s.Open(dial)
		s.Write(kernel, '1')
		s.Exited.Store(true)
		time.Sleep(time.Second)
		s.Exited.Store(false)
		expectReadOnly(s, s.Open(dial))
		s.Write(kernel, '2')
	})
}
