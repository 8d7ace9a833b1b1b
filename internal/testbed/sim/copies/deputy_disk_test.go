package copies

import (
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/sim"
)

// tellOfADeputysDisk has the deputy's disk meet a fault once it has logged '2'. a then dies, and b returns.
func tellOfADeputysDisk(t *testing.T, fault func(*disk.Mem), then func(*sim.Story)) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Isolate(true, s.B)
		s.Write(c, '2')
		time.Sleep(5 * time.Second)
		fault(s.Disk(s.Deputy()))
		s.Must(s.Stop(s.A, true))
		s.Isolate(false, s.B)
		then(s)
		s.AwaitRelief(s.B)
		s.Expect(c, '2')
	})
}

func TestADeputyWhoseDiskIsFullGivesARelief(t *testing.T) {
	tellOfADeputysDisk(t, func(d *disk.Mem) { d.SetCapacity(d.Used()) }, func(*sim.Story) {})
}

func TestADeputyWhoseDiskIsReadOnlyGivesAReliefOnceThePrimaryIsGivenUp(t *testing.T) {
	readOnly := func(d *disk.Mem) {
		d.FailOpens(syscall.EROFS)
		d.FailSyncs(syscall.EROFS)
	}
	tellOfADeputysDisk(t, readOnly, func(s *sim.Story) {
		if time.Sleep(sim.Deadline); s.Unit().Copies[0] != s.A {
			s.Fatal("a relief was given that the deputy's next process would deny")
		}
		s.GiveUpDisk(s.A)
	})
}
