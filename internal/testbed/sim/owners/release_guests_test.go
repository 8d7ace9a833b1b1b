package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// outdateSavedGuest saves a guest, and has a colleague write after it.
func outdateSavedGuest(s *sim.Story) {
	savedGuest{}.resume(s, "first", '1')
	s.TakeTurn('2')
}

func expectGuestKeptOut(s *sim.Story, start string) {
	s.Helper()
	c := s.Boot(s.Dial("w1", "g1"), start)
	defer c.Disconnect(s.Context())
	expectReadOnly(s, c)
}

func shareIdleVolume(s *sim.Story) {
	s.Helper()
	time.Sleep(time.Second)
	_, err := s.Admin().SetShared(s.Context(), "v", true)
	s.Must(err)
}

// releaseAsShown runs the command after its question, which showed this.
func releaseAsShown(s *sim.Story, shown admin.Volume) error {
	time.Sleep(time.Second)
	_, err := s.Admin().ReleaseVolume(s.Context(), shown, admin.Releasing{NoBar: true})
	time.Sleep(time.Second)
	return err
}

// releasesInUse are the ways in which a volume that was in use can have no owner as it is released.
var releasesInUse = map[string]func(*sim.Story) error{
	"its owner leaves during the question": func(s *sim.Story) error {
		owner := s.Tagged(s.Dial("w2", "g2"), "hung")
		s.Write(owner, '3')
		shown := s.Volume()
		owner.Disconnect(s.Context())
		return releaseAsShown(s, shown)
	},
	"it is shared": func(s *sim.Story) error {
		shareIdleVolume(s)
		s.Write(s.Tagged(s.Dial("w2", "g2"), "hung"), '3')
		return releaseAsShown(s, s.Volume())
	},
	"its shared writer has crashed": func(s *sim.Story) error {
		shareIdleVolume(s)
		writer := s.Tagged(s.Dial("w2", "g2"), "hung")
		s.Write(writer, '3')
		writer.Close()
		time.Sleep(time.Second)
		return releaseAsShown(s, s.Volume())
	},
	"its shared writer leaves during the question": func(s *sim.Story) error {
		shareIdleVolume(s)
		writer := s.Tagged(s.Dial("w2", "g2"), "hung")
		s.Write(writer, '3')
		shown := s.Volume()
		writer.Disconnect(s.Context())
		return releaseAsShown(s, shown)
	},
}

func TestOnlyTheReleaseOfAnIdleVolumeForgetsASavedGuest(t *testing.T) {
	for name, release := range releasesInUse {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				outdateSavedGuest(s)
				s.Must(release(s))
				expectGuestKeptOut(s, "second")
				time.Sleep(time.Second)
				s.Release(true)
				s.Write(s.Boot(s.Dial("w1", "g1"), "third"), '4')
			})
		})
	}
}

func TestAReleaseForgetsNoGuestThatWasSavedDuringItsQuestion(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.TakeTurn('1')
		shown := s.Volume()
		savedGuest{}.resume(s, "first", '2')
		s.Must(releaseAsShown(s, shown))
		writeAndLeave(s, "w2", "v/afresh", '3')
		expectGuestKeptOut(s, "second")
	})
}

// The operator's word was true of the guest that was shown, but not of its next run.
func TestAReleaseForgetsNoListedGuestThatRanAgainDuringItsQuestion(t *testing.T) {
	runs := map[string]func(*sim.Story){
		"it writes":                     func(s *sim.Story) { savedGuest{}.resume(s, "second", '2') },
		"it only reads, with its start": func(s *sim.Story) { s.Boot(s.Dial("w1", "g1"), "first").Disconnect(s.Context()) },
	}
	for name, run := range runs {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				savedGuest{}.resume(s, "first", '1')
				time.Sleep(time.Second)
				shown := s.Volume()
				run(s)
				s.Must(releaseAsShown(s, shown))
				s.TakeTurn('3')
				expectGuestKeptOut(s, "third")
				time.Sleep(time.Second)
				s.Release(true)
				s.Write(s.Boot(s.Dial("w1", "g1"), "fourth"), '4')
			})
		})
	}
}

// A guest that crashed stays listed, and must not keep its shared volume in use for ever.
func TestASecondReleaseForgetsASharedVolumesCrashedGuest(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		guest := s.Boot(s.Dial("w1", "g1"), "first")
		s.Write(guest, '1')
		guest.Close()
		time.Sleep(time.Second)
		if s.Release(true); len(s.Volume().Away) != 1 {
			s.Errorf("after one release the volume is %+v", s.Volume().Ownership)
		}
		if s.Release(true); len(s.Volume().Away) != 0 {
			s.Errorf("after two releases the volume is %+v", s.Volume().Ownership)
		}
	})
}

// Its second connection claims nothing, and is merged into the record of its first.
func TestAReleaseForgetsNoListedTagThatOnlyReadDuringItsQuestion(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		open := func() *nbdclient.Client { return s.Tagged(s.Dial("w1", "g1"), "cache") }
		first := open()
		s.Write(first, '1')
		first.Disconnect(s.Context())
		time.Sleep(time.Second)
		shown := s.Volume()
		second := open()
		s.Expect(second, '1')
		second.Disconnect(s.Context())
		s.Must(releaseAsShown(s, shown))
		s.TakeTurn('2')
		expectReadOnly(s, open())
	})
}
