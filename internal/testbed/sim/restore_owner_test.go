package sim

import (
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// Servers hear of a new owner 0.1 s late, so that a burst of first writes is served first.
func TestARestoreKnowsAnOwnerFromJustBeforeTheEnd(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		time.Sleep(3 * time.Second)
		backup := s.backUpManagers()
		s.write(s.connect("w1", "g1"), '1')
		s.crashAndRestore(backup)
		c := s.connect("w1", "g1")
		s.expect(c, '1')
		known.Bug(s, known.Sometimes, c.Write(blockOf('2'), 0) != nil, "a volume's only writer is refused after a restore")
	})
}
