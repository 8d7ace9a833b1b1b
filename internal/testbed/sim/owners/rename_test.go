package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func tryRename(s *sim.Story, from, to string, force bool) error {
	_, err := s.Admin().RenameVolume(s.Context(), admin.Renaming{Name: from, To: to, Force: force})
	return err
}

func openAs(s *sim.Story, workstation, export string) *nbdclient.Client {
	s.Helper()
	c, err := s.OpenExport(s.Dial(workstation, "g1"), export)
	s.Must(err)
	return c
}

// writeAndLeave leaves a tag that may have a cache.
func writeAndLeave(s *sim.Story, workstation, export string, b byte) {
	s.Helper()
	c := openAs(s, workstation, export)
	s.Write(c, b)
	c.Disconnect(s.Context())
	time.Sleep(time.Second)
}

func expectOnlyReads(s *sim.Story, workstation, export string, b byte) {
	s.Helper()
	c := openAs(s, workstation, export)
	s.ExpectRefused(c)
	s.Expect(c, b)
	c.Disconnect(s.Context())
}

func swapNames(s *sim.Story, a, b string, force bool) {
	s.Helper()
	s.Must(tryRename(s, a, "spare", force))
	s.Must(tryRename(s, b, a, force))
	s.Must(tryRename(s, "spare", b, force))
}

func TestARenameRefusesAnOpenVolumeAndABadName(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Create(admin.NewVolume{Name: "taken", Size: sim.MiB})
		s.ExpectRefusal(tryRename(s, "v", "taken", false), "already exists")
		s.ExpectRefusal(tryRename(s, "v", "a/b", false), "cannot name")
		s.ExpectRefusal(tryRename(s, "none", "new", false), "no volume")
		c := s.Connect("w1", "g1")
		s.ExpectRefusal(tryRename(s, "v", "new", false), "in use")
		s.Write(c, '1')
		s.ExpectRefusal(tryRename(s, "v", "new", true), "in use")
		s.Write(c, '2')
	})
}

func TestARenameTakesAlongWhoIsOutdated(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		writeAndLeave(s, "w1", "v/first", '1')
		writeAndLeave(s, "w2", "v/second", '2')
		s.Must(tryRename(s, "v", "new", false))
		if _, err := s.TryExport("w1", "g1", "v"); err == nil {
			s.Error("the old name is still served")
		}
		expectOnlyReads(s, "w1", "new/first", '2')
		writeAndLeave(s, "w2", "new/second", '3')
		s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
		expectOnlyReads(s, "w2", "v/second", 0)
	})
}

func TestRenamedVolumesTakeNoneOfEachOthersCaches(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ shared, restored bool }{"owned": {}, "shared": {true, false}, "restored": {false, true}, "both": {true, true}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.Create(admin.NewVolume{Name: "other", Size: 4 * sim.MiB, Shared: c.shared})
				backup := s.BackUpManagers()
				writeAndLeave(s, "w1", "v/tag", '1')
				writeAndLeave(s, "w1", "other/tag", '2')
				swapNames(s, "v", "other", false)
				if c.restored {
					s.CrashAndRestore(backup)
				}
				expectOnlyReads(s, "w1", "v/tag", '2')
				s.Readmit("/tag")
				writeAndLeave(s, "w1", "v/tag", '3')
				s.Expect(openAs(s, "w2", "other/fresh"), '1')
			})
		})
	}
}

func TestAForcedRenameFencesTheClientsOfAGatewayThatMissedIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Create(admin.NewVolume{Name: "other", Size: 4 * sim.MiB})
		writeAndLeave(s, "w2", "v/tag", '1')
		c := s.Connect("w1", "g1")
		s.Isolate(true, "g1")
		s.ExpectRefusal(tryRename(s, "v", "new", false), "g1 did not say")
		swapNames(s, "v", "other", true)
		writeAcrossHeal(s, c, func() {})
		time.Sleep(5 * time.Second)
		s.Expect(openAs(s, "w2", "v/fresh"), 0)
		s.Expect(openAs(s, "w2", "other/fresh"), '1')
	})
}

func TestAnAttachsClientWritesToNoVolumeThatIsRenamedUnderIt(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"owned": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.Create(admin.NewVolume{Name: "other", Size: 4 * sim.MiB, Shared: shared})
				writeAndLeave(s, "w2", "other/tag", '2')
				dial, detach := s.Socket("w1")
				defer detach()
				c := s.Open(dial)
				s.Expect(c, 0)
				swapNames(s, "v", "other", true)
				if c.Write(sim.BlockOf('x'), 0) == nil {
					s.Error("the open connection wrote")
				}
				c.Close()
				time.Sleep(5 * time.Second)
				s.ExpectRefused(s.Reopen(c))
				s.Expect(openAs(s, "w2", "v/fresh"), '2')
				s.Expect(openAs(s, "w2", "other/fresh"), 0)
			})
		})
	}
}

func TestARenameLetsInNobodyWhomARestoreKeptOut(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		writeAndLeave(s, "w1", "v/first", '1')
		writeAndLeave(s, "w2", "v/second", '2')
		time.Sleep(5 * time.Second)
		s.CrashAndRestore(backup)
		s.Must(tryRename(s, "v", "new", false))
		expectOnlyReads(s, "w1", "new/first", '2')
		writeAndLeave(s, "w2", "new/second", '3')
	})
}

func TestARestoreKeepsARenamedVolumesClientsOffAnUnwrittenNamesake(t *testing.T) {
	t.Parallel()
	for name, madeBefore := range map[string]bool{"made before it": true, "made after it": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				backup := s.BackUpManagers()
				writeAndLeave(s, "w1", "v/tag", '1')
				s.Must(tryRename(s, "v", "new", false))
				if madeBefore {
					s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
				}
				s.CrashAndRestore(backup)
				if !madeBefore {
					s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
				}
				expectOnlyReads(s, "w1", "v/tag", 0)
			})
		})
	}
}

func TestARenameAfterARestoreKeepsTheLastWriterOffTheOldName(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		writeAndLeave(s, "w1", "v/tag", '1')
		s.CrashAndRestore(backup)
		s.Must(tryRename(s, "v", "new", false))
		s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
		expectOnlyReads(s, "w1", "v/tag", 0)
		writeAndLeave(s, "w1", "new/tag", '2')
	})
}
