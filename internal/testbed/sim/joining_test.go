package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// These are stories of a second connection that an attach takes for the same process's.

func TestAConnectionThatJoinsItsProcessOwnsAsItOpens(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		s.open(dial)
		c := s.openToOwn(dial)
		s.expectOwner("w1")
		s.write(c, '1')
	})
}

func TestAConnectionThatJoinsAnOutdatedProcessToOwnIsReadOnly(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		s.open(dial)
		s.takeTurn('1')
		s.expectReadOnly(s.openToOwn(dial))
	})
}

// nbd-client hands its socket to the kernel, and exits. Where attach can see only a process's ID, a later one can have the same name.
func TestAProcessWithTheNameOfOneThatExitedDoesNotJoinIt(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		kernel := s.open(dial)
		s.write(kernel, '1')
		s.exited.Store(true)
		time.Sleep(time.Second)
		s.exited.Store(false)
		s.expectReadOnly(s.open(dial))
		s.write(kernel, '2')
	})
}
