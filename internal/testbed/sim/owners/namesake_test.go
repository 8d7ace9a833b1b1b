package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// These are stories of a shared volume that has the name of a deleted one. Nobody has written to it yet.

func TestASharedNamesakeTakesNoUntaggedClientOfTheOldVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.Untagged(s.Dial("w3", "g1")).Close()
		s.Untagged(s.Dial("w1", "g1")).Close()
		makeAgain(s, true)
		expectReadOnly(s, s.Untagged(s.Dial("w1", "g1")))
		s.Readmit(simnet.Addr("w3").String())
		expectReadOnly(s, s.Untagged(s.Dial("w3", "g1"))) // which may be the other, at a new address
		s.Readmit(simnet.Addr("w1").String())
		runTool(s, s.Dial("w1", "g1"), '1')
	})
}

func TestASharedNamesakeTakesNoRunOfTheOldVolumesGuest(t *testing.T) {
	eachSharedFront(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Boot(dial, "first"), '1')
		restart()
		makeAgain(s, true)
		expectReadOnly(s, s.Boot(dial, "resumed"))
		outdated := s.Volume().Outdated
		if len(outdated) != 1 {
			s.Fatalf("the outdated are %q", outdated)
		}
		s.Readmit(outdated[0])
		s.Write(s.Boot(dial, "fresh"), '2')
	})
}

func TestAGuestOnASocketIsSettledBeforeItWritesToASharedNamesake(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer func() { detach() }()
		s.OpenToOwn(dial).Disconnect(s.Context())
		makeAgain(s, true)
		expectReadOnly(s, s.OpenToOwn(s.Dial("w1+b", "w1")))
		s.Readmit("w1/guest")
		s.Write(s.OpenToOwn(s.Dial("w1+c", "w1")), '1')
		detach()
		_, detach = s.Socket("w1")
		s.TakeTurn('2')
		s.Write(s.OpenToOwn(s.Dial("w1+c", "w1")), '3')
	})
}

func TestUntaggedReadersThatLeaveASharedVolumeInOrderShutOutOnlyTheirAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		first, second, third := s.Untagged(dial), s.Untagged(dial), s.Untagged(dial)
		runTool(s, dial, '1')
		third.Disconnect(s.Context())
		first.Disconnect(s.Context())
		if away := s.Volume().Away; !slices.Equal(away, []string{simnet.Addr("w1").String()}) {
			s.Errorf("while one is still open, those away are %q", away)
		}
		second.Disconnect(s.Context())
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", false)
		s.Must(err)
		expectReadOnly(s, s.Untagged(dial))
		runTool(s, s.Dial("w2", "g1"), '2')
	})
}
