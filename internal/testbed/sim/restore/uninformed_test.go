package restore

import (
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// endMoveUnsaved moves a unit's only copy within its rack. The source's catalog has the move's end, and the target's only its start.
// halfFilled puts the target's disk back to the middle of the move.
func endMoveUnsaved(s *sim.Story) (backup admin.Backup, target string, halfFilled func() error) {
	c := s.Connect("w1", "g1")
	s.Fill(c, 4, '1')
	c.Disconnect(s.Context())
	backup, target = s.BackUpManagers(), s.MoveSlowly(s.A)
	for _, name := range s.Besides("s", s.A, target) { // which leaves nobody to be a deputy
		s.Must(s.Stop(name, false))
	}
	time.Sleep(time.Second)
	halfFilled, err := s.CopyDisk(target)
	s.Must(err)
	s.Disk(target).FailOpens(syscall.EMFILE)
	s.Await("the move's end", func() bool { return s.Unit().Copies[0] == target })
	time.Sleep(time.Second)
	return backup, target, halfFilled
}

func TestARestoreServesATargetThatStoppedBeforeItSavedTheEndOfItsMove(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]byte{"it is idle": '1', "it writes alone": '2'} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[2], sim.OneUnit, func(s *sim.Story) {
				backup, target, _ := endMoveUnsaved(s)
				if want == '2' {
					s.WriteTo("v", map[int64]byte{0: want})
				}
				s.Must(s.Stop(target, true))
				s.Disk(target).FailOpens(nil)
				s.CrashAndRestore(backup)
				s.ExpectIn("v", map[int64]byte{0: want})
				if s.Noted("use-aside") {
					s.Errorf("status asks for a choice of copies: %q", s.Status().Notes)
				}
			})
		})
	}
}

func TestARestoreServesNoSourceInPlaceOfATargetThatWroteAlone(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"gone", "put back"} {
		t.Run(fate, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[2], sim.OneUnit, func(s *sim.Story) {
				backup, target, halfFilled := endMoveUnsaved(s)
				s.WriteTo("v", map[int64]byte{0: '2'})
				s.Must(s.Stop(target, true))
				s.Disk(target).FailOpens(nil)
				if fate == "gone" {
					s.CrashAndRestore(backup, target)
				} else {
					s.Must(halfFilled())
					s.CrashAndRestore(backup)
				}
				s.ExpectError("a read of what only the target had", s.Connect("w1", "g1").Read(sim.BlockOf(0), 0), nbd.EIO)
			})
		})
	}
}
