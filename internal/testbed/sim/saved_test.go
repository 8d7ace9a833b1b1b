package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
)

// These are stories of clients that return with a cache, in a way that the cluster must still know.

func TestAGuestThatIsSavedOnceItIsOutdatedIsNotResumed(t *testing.T) {
	for name, lose := range map[string]func(*story){
		"deleted":  func(s *story) { s.makeAgain(false) },
		"released": func(s *story) { s.release(true) },
	} {
		for how, writes := range map[string]bool{"idle": false, "after an error": true} {
			t.Run(name+", "+how, func(t *testing.T) {
				everyWay(t, func(s *story, dial load.Dialer, _ func()) {
					saved := s.boot(dial, "first")
					s.write(saved, '1')
					identity := s.ownership().Owner.Identity
					lose(s)
					s.takeTurn('2')
					if writes && name == "deleted" {
						s.expectError("a write to the deleted volume", saved.Write(blockOf('1'), 0), nbd.EIO)
					} else if writes {
						s.expectRefused(saved)
					}
					saved.Disconnect(s.Context())
					time.Sleep(time.Second)
					s.expectReadOnly(s.boot(dial, "second"))
					_, err := s.Admin().Readmit(s.Context(), "v", identity)
					s.must(err)
					s.write(s.boot(dial, "third"), '3')
				})
			})
		}
	}
}

func TestAnOldRunsGoodbyeDoesNotShutItsSuccessorOutOfTheNamesake(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		first := s.boot(dial, "first")
		s.write(first, '1')
		s.makeAgain(false)
		second := s.boot(dial, "second")
		first.Disconnect(s.Context())
		time.Sleep(time.Second)
		second.Close()
		second = s.boot(dial, "second")
		s.write(second, '2')
		second.Disconnect(s.Context())
		s.write(s.boot(dial, "third"), '3')
	})
}

func TestAGuestWithAStartOutdatesAClientThatHasOnlyItsTag(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.tagged(dial, "guest").Close()
		time.Sleep(time.Second)
		for _, start := range []string{"first", "second"} {
			c := s.boot(dial, start)
			s.write(c, '1')
			c.Disconnect(s.Context())
		}
		s.expectReadOnly(s.tagged(dial, "guest"))
	})
}

func TestUseAsideOutdatesAProcessOnASharedVolumesSocket(t *testing.T) {
	shared := oneUnit
	shared.Shared = true
	tell(t, shared, func(s *story) {
		first := s.loseDuringRefill()
		s.acceptLoss(s.b)
		s.write(first, '2')
		first.Disconnect(s.Context())
		s.must(s.Start(s.a))
		time.Sleep(30 * time.Second)

		dial, detach := s.socket("w2")
		s.expect(s.open(dial), '2')
		detach()
		time.Sleep(10 * time.Second)
		s.must(s.useAside(s.a))
		dial, detach = s.socket("w2")
		defer detach()
		s.expectReadOnly(s.open(dial))
		s.connect("w2+b", "w2").Close()
		s.write(s.connect("w2+b", "w2"), '3')
	})
}

func TestASavedGuestOnASocketStaysOutdatedOnceTheVolumeIsShared(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		s.openToOwn(dial).Disconnect(s.Context())
		detach()
		s.takeTurn('1')
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", true)
		s.must(err)
		_, detach = s.socket("w1")
		defer detach()
		s.expectReadOnly(s.openToOwn(s.Dial("w1+b", "w1")))
		s.readmit("w1")
		for _, process := range []string{"w1+c", "w1+d"} { // guests of one socket do not disturb each other
			guest := s.openToOwn(s.Dial(process, "w1"))
			s.write(guest, '2')
			defer s.write(guest, '3')
		}
	})
}

func TestAGuestThatIsSavedOnASharedVolumesSocketIsOutdatedOnceThatEnds(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial, detach := s.socket("w1")
		guest := s.openToOwn(dial)
		s.write(guest, '1')
		guest.Disconnect(s.Context())
		detach()
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", false)
		s.must(err)
		s.takeTurn('2')
		_, detach = s.socket("w1")
		defer detach()
		s.expectReadOnly(s.openToOwn(s.Dial("w1+b", "w1")))
	})
}

func TestAGuestThatIsSavedWithNoConnectionIsOutdated(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.boot(dial, "first").Close()
		s.makeAgain(false)
		s.takeTurn('1')
		s.expectReadOnly(s.boot(dial, "second"))
		s.readmit("/guest")
		s.write(s.boot(dial, "third"), '2')
	})
}

func TestAGuestThatIsSavedOnAReadOnlyConnectionIsOutdated(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, _ func()) {
		c := s.boot(dial, "first")
		s.write(c, '1')
		s.release(true)
		s.takeTurn('2')
		c.Close()
		c = s.boot(dial, "first")
		s.expectReadOnly(c)
		c.Disconnect(s.Context())
		s.expectReadOnly(s.boot(dial, "second"))
	})
}
