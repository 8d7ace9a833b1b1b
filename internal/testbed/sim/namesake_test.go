package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/simnet"
)

// These are stories of a shared volume that has the name of a deleted one. Nobody has written to it yet.

func TestASharedNamesakeTakesNoUntaggedClientOfTheOldVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		s.untagged(s.Dial("w3", "g1")).Close()
		s.untagged(s.Dial("w1", "g1")).Close()
		s.makeAgain(true)
		s.expectReadOnly(s.untagged(s.Dial("w1", "g1")))
		s.readmit(simnet.Addr("w3").String())
		s.expectReadOnly(s.untagged(s.Dial("w3", "g1"))) // which may be the other, at a new address
		s.readmit(simnet.Addr("w1").String())
		s.runTool(s.Dial("w1", "g1"), '1')
	})
}

func TestASharedNamesakeTakesNoRunOfTheOldVolumesGuest(t *testing.T) {
	eachSharedFront(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.boot(dial, "first"), '1')
		restart()
		s.makeAgain(true)
		s.expectReadOnly(s.boot(dial, "resumed"))
		outdated := s.volume().Outdated
		if len(outdated) != 1 {
			s.Fatalf("the outdated are %q", outdated)
		}
		s.readmit(outdated[0])
		s.write(s.boot(dial, "fresh"), '2')
	})
}

func TestAGuestOnASocketIsSettledBeforeItWritesToASharedNamesake(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer func() { detach() }()
		s.openToOwn(dial).Disconnect(s.Context())
		s.makeAgain(true)
		s.expectReadOnly(s.openToOwn(s.Dial("w1+b", "w1")))
		s.readmit("w1")
		s.write(s.openToOwn(s.Dial("w1+c", "w1")), '1')
		detach()
		_, detach = s.socket("w1")
		s.takeTurn('2')
		s.write(s.openToOwn(s.Dial("w1+c", "w1")), '3')
	})
}

func TestASharedVolumeForgetsUntaggedReadersThatLeaveInOrder(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial := s.Dial("w1", "g1")
		first, second, third := s.untagged(dial), s.untagged(dial), s.untagged(dial)
		s.runTool(dial, '1')
		third.Disconnect(s.Context())
		first.Disconnect(s.Context())
		if away := s.volume().Away; !slices.Equal(away, []string{simnet.Addr("w1").String()}) {
			s.Errorf("while one is still open, those away are %q", away)
		}
		second.Disconnect(s.Context())
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", false)
		s.must(err)
		s.runTool(dial, '2')
	})
}
