package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/storage/disk"
	"causeway/internal/testbed/load"
)

// These are stories of two attaches that go on from one writer file.

// copyAttach starts a second attach, "w1+b", from a copy of the file of "w1".
func (s *story) copyAttach() (dial load.Dialer, detach func()) {
	s.Helper()
	tokens, err := disk.ReadFile(s.tokens, "w1.v")
	s.must(err)
	s.must(disk.WriteFile(s.tokens, "w1+b.v", tokens))
	_, detach = s.socket("w1+b")
	return s.Dial("w1", "w1+b"), detach
}

func TestTwoAttachesWithOneTokenStoreEveryWriteThatTheyAcknowledge(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		first, detach := s.attach("w1")
		defer detach()
		s.write(first, '0')
		dial, detachCopy := s.copyAttach()
		defer detachCopy()
		second, reader := s.open(dial), s.connect("w2", "g2")
		for range 3 { // up to the number that the first will use next
			s.write(second, '1')
		}
		_ = first.Write(blockOf('2'), 0) // it meets the fence of what looked like a restart
		for b := byte('a'); b < 'k'; b += 2 {
			s.write(first, b)
			s.expect(reader, b)
			s.write(second, b+1)
			s.expect(reader, b+1)
		}
		first.Disconnect(s.Context())
		s.write(second, 'z')
	})
}

func TestAnAttachNeverGoesOnAfterItsCopyHasWritten(t *testing.T) {
	for name, closes := range map[string]bool{"the copy runs": false, "the copy has lost its client": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				first, detach := s.attach("w1")
				defer detach()
				s.write(first, '0')
				dial, detachCopy := s.copyAttach()
				defer detachCopy()
				second := s.open(dial)
				s.write(second, '1')
				if closes {
					second.Close()
					time.Sleep(time.Second)
				}
				s.expectRefused(first)
				first.Disconnect(s.Context())
				s.expectOwner("w1")
				if closes {
					second = s.open(dial)
				}
				s.expect(second, '1')
				s.write(second, '2')
			})
		})
	}
}
