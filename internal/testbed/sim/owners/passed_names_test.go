package owners

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// These are stories of a name that passes to another volume, or a volume to another name, other than by a rename.

func undeleteAs(s *sim.Story, name string) {
	s.Helper()
	_, err := s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: name})
	s.Must(err)
}

// restoringAtEach tells a story with no restore, and with one at each of its points, from a backup that knows no client.
func restoringAtEach(t *testing.T, points []string, story func(s *sim.Story, point func(string))) {
	t.Parallel()
	for _, chosen := range append(points, "never") {
		t.Run(chosen, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				backup := s.BackUpManagers()
				story(s, func(point string) {
					if point == chosen {
						s.CrashAndRestore(backup)
					}
				})
			})
		})
	}
}

func TestAnUndeleteUnderANewNameTakesAlongWhoIsOutdated(t *testing.T) {
	restoringAtEach(t, []string{"written", "deleted", "undeleted"}, func(s *sim.Story, point func(string)) {
		writeAndLeave(s, "w1", "v/first", '1')
		writeAndLeave(s, "w2", "v/second", '2')
		point("written")
		s.DeleteVolume("v", false)
		point("deleted")
		undeleteAs(s, "new")
		point("undeleted")
		expectOnlyReads(s, "w1", "new/first", '2')
	})
}

func TestAnUnwrittenNamesakeTakesNoCacheOfAVolumeThatLivesOn(t *testing.T) {
	restoringAtEach(t, []string{"deleted", "undeleted", "made"}, func(s *sim.Story, point func(string)) {
		writeAndLeave(s, "w1", "v/tag", '1')
		s.DeleteVolume("v", false)
		point("deleted")
		undeleteAs(s, "new")
		point("undeleted")
		s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
		point("made")
		expectOnlyReads(s, "w1", "v/tag", 0)
		s.Readmit("/tag")
		writeAndLeave(s, "w1", "v/tag", '2')
	})
}

func TestAnUnwrittenNamesakeTakesNoUntaggedClientOfAVolumeThatLivesOn(t *testing.T) {
	restoringAtEach(t, []string{"undeleted"}, func(s *sim.Story, point func(string)) {
		s.Untagged(s.Dial("w1", "g1")).Close()
		makeAgain(s, false)
		undeleteAs(s, "new")
		point("undeleted")
		expectReadOnly(s, s.Untagged(s.Dial("w1", "g1")))
	})
}

func TestASavedGuestIsResumedOnlyOnItsOwnVolume(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*sim.Story){
		"renamed":   func(s *sim.Story) { s.Must(tryRename(s, "v", "new", false)) },
		"undeleted": func(s *sim.Story) { s.DeleteVolume("v", false); undeleteAs(s, "new") },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				writeAndLeave(s, "w2", "v/old/own/1", '1')
				writeAndLeave(s, "w1", "v/guest/own/1", '2')
				writeAndLeave(s, "w1", "v/guest/own/2", '3')
				move(s)
				s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
				expectOnlyReads(s, "w1", "v/guest/own/3", 0)
				expectOnlyReads(s, "w2", "new/old/own/2", '3')
				expectOnlyReads(s, "w1", "new/guest/own/1", '3')
				writeAndLeave(s, "w1", "new/guest/own/4", '4')
			})
		})
	}
}

func TestAToolFillsANamesakeEvenAfterItWasInterrupted(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		writeAndLeave(s, "w2", "v/tag", '1')
		interrupted := s.Untagged(s.Dial("w1", "g1"))
		s.Write(interrupted, '2')
		interrupted.Close()
		makeAgain(s, false)
		returned := s.Untagged(s.Dial("w1", "g1"))
		expectReadOnly(s, returned) // it may be a mount that has lost its connection
		returned.Disconnect(s.Context())
		s.Release(true)
		for range 2 {
			makeAgain(s, false)
			runTool(s, s.Dial("w1", "g1"), '3')
		}
	})
}

func TestAnUndeleteUnderANewNameLeavesTheNamesakesClientsAlone(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		makeAgain(s, false)
		c := s.Untagged(s.Dial("w1", "g1"))
		s.Write(c, '1')
		undeleteAs(s, "new")
		s.Write(c, '2')
		writeAndLeave(s, "w1", "new", '3')
	})
}

func TestAVolumeThatIsRecoveredUnderItsNameTakesNoOutdatedClient(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		restore := s.BackUp()
		s.Create(admin.NewVolume{Name: "new", Size: sim.MiB, UnitSize: sim.MiB})
		writeAndLeave(s, "w1", "new/first", '1')
		writeAndLeave(s, "w2", "new/second", '2')
		restore(false)
		s.FinishRestore()
		_, err := s.Admin().RecoverVolume(s.Context(), admin.Recovery{
			Name: "recovered-2", As: "new", Size: sim.MiB, UnitSize: sim.MiB, Striping: admin.Striping{Stripe: admin.NoStripe},
		})
		s.Must(err)
		_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: "new", Writers: []string{sim.NetworkOf("w1")}})
		s.Must(err)
		expectOnlyReads(s, "w1", "new/first", '2')
	})
}
