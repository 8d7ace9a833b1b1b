package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/owners"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In these stories a guest gives only a tag. Each attach with a new name stands for a new process of its emulator.

// runOnSocket has the guest write and be saved, and then stops its attach.
func runOnSocket(s *sim.Story, attach string, b byte) {
	s.Helper()
	dial, detach := s.Socket(attach)
	guest := s.Tagged(dial, "boot")
	s.Write(guest, b)
	guest.Disconnect(s.Context())
	detach()
	time.Sleep(5 * time.Second)
}

func expectTagKeptOffSocket(s *sim.Story, attach string) {
	s.Helper()
	dial, detach := s.Socket(attach)
	defer detach()
	expectReadOnly(s, s.Tagged(dial, "boot"))
}

func TestAReleaseForgetsNoSocketsTagThatRanDuringItsQuestion(t *testing.T) {
	for name, show := range map[string]func(*sim.Story) admin.Volume{
		"it is resumed then": func(s *sim.Story) admin.Volume {
			defer runOnSocket(s, "w1+b", '2')
			return s.Volume()
		},
		"it was running, and had not written": func(s *sim.Story) admin.Volume {
			dial, detach := s.Socket("w1+b")
			guest := s.Tagged(dial, "boot")
			shown := s.Volume()
			guest.Disconnect(s.Context())
			detach()
			time.Sleep(5 * time.Second)
			return shown
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				runOnSocket(s, "w1+a", '1')
				s.Must(releaseAsShown(s, show(s)))
				s.TakeTurn('3')
				expectTagKeptOffSocket(s, "w1+c")
			})
		})
	}
}

func TestTheReleaseOfACrashedWorkstationKeepsItsSavedGuests(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		runOnSocket(s, "w1+a", '1')
		dial, detach := s.Socket("w1+b")
		running := s.Tagged(dial, "another")
		s.Write(running, '2')
		running.Close()
		detach()
		time.Sleep(5 * time.Second)
		s.Release(true)
		s.TakeTurn('3')
		expectTagKeptOffSocket(s, "w1+c")
	})
}

func TestTheReleaseOfAVolumeInUseKeepsATagThatWasSavedOverTCP(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		guest := s.Tagged(s.Dial("w1", "g1"), "boot")
		s.Write(guest, '1')
		guest.Disconnect(s.Context())
		s.Write(s.Tagged(s.Dial("w2", "g2"), "hung"), '2')
		s.Release(true)
		expectReadOnly(s, s.Reopen(guest))
	})
}

func TestAReleaseForgetsNoOutdatedTagThatIsConnected(t *testing.T) {
	t.Parallel()
	for _, to := range []string{"g1", "w1"} { // a gateway, and an attach's port
		for _, later := range []int{1, owners.KeptByName + 2} { // after so many more tags it is hashed
			t.Run(fmt.Sprint(to, " ", later), func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
					_, detach := s.Socket("w1")
					defer detach()
					takeTurn := func(dial load.Dialer, tag string) *nbdclient.Client {
						c := s.Tagged(dial, tag)
						s.Write(c, '1')
						c.Disconnect(s.Context())
						return c
					}
					c := takeTurn(s.Dial("w9", to), "boot")
					for i := range later {
						takeTurn(s.Dial("w2", "g2"), fmt.Sprint("tool", i))
					}
					c = s.Reopen(c)
					expectReadOnly(s, c)
					s.Release(true)
					c.Disconnect(s.Context())
					c = s.Reopen(c)
					expectReadOnly(s, c)

					c.Disconnect(s.Context())
					time.Sleep(time.Second)
					s.Release(true)
					s.Write(s.Reopen(c), '2')
				})
			})
		}
	}
}

func TestAReleaseForgetsNoOutdatedTagThatWasRefusedDuringItsQuestion(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Tagged(s.Dial("w1", "g1"), "boot")
		c.Disconnect(s.Context())
		s.TakeTurn('1')
		time.Sleep(time.Second)
		shown := s.Volume()
		s.Reopen(c).Disconnect(s.Context())
		s.Must(releaseAsShown(s, shown))
		expectReadOnly(s, s.Reopen(c))
	})
}
