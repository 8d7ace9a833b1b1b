package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// These are stories of clients that return with a cache, in a way that the cluster must still know.

func TestAGuestThatIsSavedOnceItIsOutdatedIsNotResumed(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Story){
		"deleted":  func(s *sim.Story) { makeAgain(s, false) },
		"released": func(s *sim.Story) { s.Release(true) },
	} {
		for how, writes := range map[string]bool{"idle": false, "after an error": true} {
			t.Run(name+", "+how, func(t *testing.T) {
				everyWay(t, func(s *sim.Story, dial load.Dialer, _ func()) {
					saved := s.Boot(dial, "first")
					s.Write(saved, '1')
					identity := s.Ownership().Owner.Identity
					lose(s)
					s.TakeTurn('2')
					if writes && name == "deleted" {
						s.ExpectError("a write to the deleted volume", saved.Write(sim.BlockOf('1'), 0), nbd.EIO)
					} else if writes {
						s.ExpectRefused(saved)
					}
					saved.Disconnect(s.Context())
					time.Sleep(time.Second)
					expectReadOnly(s, s.Boot(dial, "second"))
					_, err := s.Admin().Readmit(s.Context(), "v", identity)
					s.Must(err)
					s.Write(s.Boot(dial, "third"), '3')
				})
			})
		}
	}
}

func TestAnOldRunsGoodbyeDoesNotShutItsSuccessorOutOfTheNamesake(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		first := s.Boot(dial, "first")
		s.Write(first, '1')
		makeAgain(s, false)
		s.Readmit(s.Volume().Outdated[0])
		second := s.Boot(dial, "second")
		first.Disconnect(s.Context())
		time.Sleep(time.Second)
		second.Close()
		second = s.Boot(dial, "second")
		s.Write(second, '2')
		second.Disconnect(s.Context())
		s.Write(s.Boot(dial, "third"), '3')
	})
}

func TestAGuestWithAStartOutdatesAClientThatHasOnlyItsTag(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Tagged(dial, "guest").Close()
		time.Sleep(time.Second)
		for _, start := range []string{"first", "second"} {
			c := s.Boot(dial, start)
			s.Write(c, '1')
			c.Disconnect(s.Context())
		}
		expectReadOnly(s, s.Tagged(dial, "guest"))
	})
}

func TestUseAsideOutdatesAProcessOnASharedVolumesSocket(t *testing.T) {
	shared := sim.OneUnit
	shared.Shared = true
	sim.Tell(t, shared, func(s *sim.Story) {
		first := s.LoseDuringRefill()
		s.AcceptLoss(s.B)
		first = s.Remount(first)
		s.Write(first, '2')
		first.Disconnect(s.Context())
		s.Must(s.Start(s.A))
		time.Sleep(30 * time.Second)

		dial, detach := s.Socket("w2")
		s.Expect(s.Open(dial), '2')
		detach()
		time.Sleep(10 * time.Second)
		s.Must(s.UseAside(s.A))
		dial, detach = s.Socket("w2")
		defer detach()
		expectReadOnly(s, s.Open(dial))
		s.Connect("w2+b", "w2").Close()
		s.Write(s.Connect("w2+b", "w2"), '3')
	})
}

func TestASavedGuestOnASocketStaysOutdatedOnceTheVolumeIsShared(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		s.OpenToOwn(dial).Disconnect(s.Context())
		detach()
		s.TakeTurn('1')
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", true)
		s.Must(err)
		_, detach = s.Socket("w1")
		defer detach()
		expectReadOnly(s, s.OpenToOwn(s.Dial("w1+b", "w1")))
		s.Readmit("w1/guest")
		for process, tag := range map[string]string{"w1+c": "guest", "w1+d": "other"} { // guests of one socket do not disturb each other
			guest := s.Tagged(s.Dial(process, "w1"), tag+"/own/only")
			s.Write(guest, '2')
			defer s.Write(guest, '3')
		}
	})
}

func TestAGuestThatIsSavedOnASharedVolumesSocketIsOutdatedOnceThatEnds(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		guest := s.OpenToOwn(dial)
		s.Write(guest, '1')
		guest.Disconnect(s.Context())
		detach()
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", false)
		s.Must(err)
		s.TakeTurn('2')
		_, detach = s.Socket("w1")
		defer detach()
		expectReadOnly(s, s.OpenToOwn(s.Dial("w1+b", "w1")))
	})
}

func TestAGuestThatIsSavedWithNoConnectionIsOutdated(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Boot(dial, "first").Close()
		makeAgain(s, false)
		s.TakeTurn('1')
		expectReadOnly(s, s.Boot(dial, "second"))
		s.Readmit("/guest")
		s.Write(s.Boot(dial, "third"), '2')
	})
}

func TestAGuestThatIsSavedOnAReadOnlyConnectionIsOutdated(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, _ func()) {
		c := s.Boot(dial, "first")
		s.Write(c, '1')
		s.Release(true)
		s.TakeTurn('2')
		c.Close()
		c = s.Boot(dial, "first")
		expectReadOnly(s, c)
		c.Disconnect(s.Context())
		expectReadOnly(s, s.Boot(dial, "second"))
	})
}
