package owners

import (
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// These are stories of two attaches that go on from one writer file.

// copyAttach starts a second attach, "w1+b", from a copy of the file of "w1".
func copyAttach(s *sim.Story) (dial load.Dialer, detach func()) {
	s.Helper()
	tokens, err := disk.ReadFile(s.Tokens, "w1.v")
	s.Must(err)
	s.Must(disk.WriteFile(s.Tokens, "w1+b.v", tokens))
	_, detach = s.Socket("w1+b")
	return s.Dial("w1", "w1+b"), detach
}

func TestTwoAttachesWithOneTokenStoreEveryWriteThatTheyAcknowledge(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(first, '0')
		dial, detachCopy := copyAttach(s)
		defer detachCopy()
		second, reader := s.Open(dial), s.Connect("w2", "g2")
		for range 3 { // up to the number that the first will use next
			s.Write(second, '1')
		}
		_ = first.Write(sim.BlockOf('2'), 0) // it meets the fence of what looked like a restart
		overtaken := first
		first = s.Reopen(overtaken) // which joins the same incarnation
		overtaken.Disconnect(s.Context())
		for b := byte('a'); b < 'k'; b += 2 {
			s.Write(first, b)
			s.Expect(reader, b)
			s.Write(second, b+1)
			s.Expect(reader, b+1)
		}
		first.Disconnect(s.Context())
		s.Write(second, 'z')
	})
}

func TestAnAttachNeverGoesOnAfterItsCopyHasWritten(t *testing.T) {
	t.Parallel()
	for name, closes := range map[string]bool{"the copy runs": false, "the copy has lost its client": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				first, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(first, '0')
				dial, detachCopy := copyAttach(s)
				defer detachCopy()
				second := s.Open(dial)
				s.Write(second, '1')
				if closes {
					second.Close()
					time.Sleep(time.Second)
				}
				s.ExpectRefused(first)
				first.Disconnect(s.Context())
				expectOwner(s, "w1")
				if closes {
					second = s.Open(dial)
				}
				s.Expect(second, '1')
				s.Write(second, '2')
			})
		})
	}
}
