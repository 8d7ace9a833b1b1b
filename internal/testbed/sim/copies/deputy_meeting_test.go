package copies

import (
	"bytes"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// crashAsTheCopyReturns leaves b with the write '3', which a has lost in a crash and the deputy never got. b is then cut off.
func crashAsTheCopyReturns(s *sim.Story) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	s.Isolate(true, s.B)
	s.Write(c, '2')
	deputy := s.Deputy()
	s.WithoutManagers(func() { // so that b is caught up, and not counted
		s.Isolate(false, s.B)
		time.Sleep(3 * time.Second)
		s.Isolate(true, deputy)
		s.Disk(s.A).HangSyncs(true)
		s.BeginWrite(c, 4096, 4096, '3')
		time.Sleep(300 * time.Millisecond)
		s.Must(s.Stop("g1", true))
		s.Must(s.Stop(s.A, true))
		s.Isolate(false, deputy)
		s.Isolate(true, s.B)
	})
	s.Must(s.Start("g1"))
	s.Must(s.Start(s.A))
	time.Sleep(sim.Recovery)
	s.ExpectOneWayOut(s.B)
}

func TestAPrimaryThatCrashedAsItsCopyReturnedTakesThatCopysWrites(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		crashAsTheCopyReturns(s)
		s.Isolate(false, s.B)
		s.Whole()
		s.ExpectIn("v", map[int64]byte{0: '2', 4096: '3'})
		s.ExpectNoWriteOnOneDisk()
	})
}

func TestAPrimaryThatCrashedAsItsCopyReturnedGoesOnOnceThatIsGivenUp(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		crashAsTheCopyReturns(s)
		s.GiveUpDisk(s.B)
		time.Sleep(5 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

// failReadsAsTheCopyReturns returns the deputy, whose log has more than a's tail.
func failReadsAsTheCopyReturns(s *sim.Story) (deputy string) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	s.Must(s.Stop(s.B, true))
	s.Fill(c, 12, '2')
	deputy = s.Deputy()
	s.Disk(deputy).InterceptReads(func(name string, _, _ int64) error {
		if strings.HasPrefix(name, "deputy-") {
			return syscall.EIO
		}
		return nil
	})
	s.Must(s.Start(s.B))
	return deputy
}

func TestACopyRelievesAfterItsDeputyCouldNotReadTheLogForLong(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.CopyRate("1MiB")
		deputy := failReadsAsTheCopyReturns(s)
		time.Sleep(7 * time.Second)
		s.Must(s.Stop(s.A, true))
		s.Disk(deputy).InterceptReads(nil)
		s.AwaitRelief(s.B)
		s.ExpectIn("v", map[int64]byte{0: '2', 11 * sim.MiB: '2'})
	})
}

func TestACopyWhoseLogCanNeverBeReadIsReplaced(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.RebuildsSoon()
		failReadsAsTheCopyReturns(s)
		s.AwaitRebuild(s.B)
		s.ExpectIn("v", map[int64]byte{0: '2', 11 * sim.MiB: '2'})
	})
}

func TestACopyTakesAClosedLogBeforeItsRefill(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Must(c.Write(sim.BlockOf('2'), 15*sim.MiB))
		deputy := s.Deputy()
		s.Must(s.Stop(deputy, true))
		s.Must(s.Start(deputy))
		s.Await("the dismissal", func() bool { return s.Unit().Deputy == "" })
		s.Fill(c, 8, '3')
		s.CopyRate("1MiB")
		s.Must(s.Start(s.B))
		s.Await("the refill", func() bool { return s.Copied(s.A) > 2*sim.MiB })
		s.Must(s.Stop(s.A, true))
		s.GiveUpDisk(s.A)
		time.Sleep(sim.Recovery)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{15 * sim.MiB: '2'})
	})
}

// The primary's tail still reaches back to the copy's head, but a restarted copy may use that only beside a deputy.
func TestACopyThatRestartsQuicklyTakesAClosedLogBeforeItsRefill(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Stop(s.B, true))
		s.Must(c.Write(sim.BlockOf('2'), 15*sim.MiB))
		deputy := s.Deputy()
		s.Must(s.Stop(deputy, true))
		s.Must(s.Start(deputy))
		s.Await("the dismissal", func() bool { return s.Unit().Deputy == "" })
		for chunk := range int64(3) {
			s.Must(c.Write(bytes.Repeat([]byte{'3'}, 256<<10), chunk*sim.MiB))
		}
		s.Must(s.Start(s.B))
		s.Whole()
		if taken := s.Copied(s.B); taken < 4096 {
			s.Errorf("the copy took %d bytes from the log", taken)
		}
	})
}
