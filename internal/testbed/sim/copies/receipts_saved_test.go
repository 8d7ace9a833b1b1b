package copies

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// worstCrash returns the disk after a power loss that leaves the least of a manager's receipts.
func worstCrash(d *disk.Mem) *disk.Mem {
	kept := func(d *disk.Mem) (n int) {
		for _, name := range []string{"receipts-1", "receipts-2"} {
			data, _ := disk.ReadFile(d, name)
			n += len(data) - bytes.Count(data, []byte{0})
		}
		return n
	}
	crashes := make([]*disk.Mem, 100)
	for i := range crashes {
		crashes[i] = d.Crash()
	}
	return slices.MinFunc(crashes, func(a, b *disk.Mem) int { return kept(a) - kept(b) })
}

// forgetAWrite ends every process a moment after a write, and starts the unit's copies on disks from before it.
// The managers' disks are as afterwards leaves them. It reports whether a read misses the write.
func forgetAWrite(s *sim.Story, alone bool, moment time.Duration, afterwards func(*disk.Mem) *disk.Mem) (missed bool) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	servers := s.CurrentCopies(c, alone)
	time.Sleep(time.Second)
	revert := s.Snapshot(servers...)
	s.Write(c, '2')
	time.Sleep(moment)
	disks := map[string]*disk.Mem{}
	for _, name := range s.Named("m") {
		disks[name] = afterwards(s.Disk(name))
	}
	for _, name := range s.Named("m") {
		s.Must(s.Kill(name))
		s.SetDisk(name, disks[name])
	}
	for _, name := range slices.Concat(servers, s.Named("g")) {
		s.Must(s.Stop(name, true))
	}
	revert()
	s.EachManager(s.Start)
	for _, name := range s.Named("g") {
		s.Must(s.Start(name))
	}
	time.Sleep(10 * time.Second)
	return readsAs(s, s.Connect("w2", "g2"), '1', '2')
}

func TestManagersThatAreKilledAsAWriteIsAnsweredRememberIt(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		if forgetAWrite(s, alone, 0, (*disk.Mem).Clone) {
			s.Error("a read missed the write")
		}
	})
}

func TestManagersThatLosePowerSoonAfterAWriteRememberIt(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		if forgetAWrite(s, alone, 20*time.Millisecond, worstCrash) {
			s.Error("a read missed the write")
		}
	})
}

func TestManagersThatLosePowerAsAWriteIsAnsweredRememberIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		for _, name := range s.Named("m") {
			s.Disk(name).SetLatency(2 * time.Millisecond)
		}
		known.Bug(s, known.Always, forgetAWrite(s, false, 0, worstCrash), "a read missed a write whose receipt the managers had yet to sync")
	})
}
