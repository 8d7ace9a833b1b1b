package disks

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// fullStory runs f on a unit with 8 MiB of data, once another program has filled one copy's disk while it was idle.
// No copy may be given up, even for a moment.
func fullStory(t *testing.T, f func(s *sim.Story)) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20, Shared: true}, func(s *sim.Story) {
				s.Must(s.Connect("w1", "g1").Write(make([]byte, 8<<20), 0))
				time.Sleep(5 * time.Second)
				s.Must(s.BreakDisk(map[string]string{"primary": s.A, "secondary": s.B}[role], chaos.FullDisk, true))
				time.Sleep(time.Second)
				before := s.Unit().Epoch
				f(s)
				time.Sleep(10 * time.Second)
				if now := s.Unit(); now.Epoch != before {
					s.Errorf("the unit went from epoch %d to %+v", before, now)
				}
			})
		})
	}
}

func TestFullDiskTakesOverwritesAndTrims(t *testing.T) {
	t.Parallel()
	fullStory(t, func(s *sim.Story) {
		c := s.Connect("w2", "g1")
		for i := range int64(60) {
			s.Must(c.Write(make([]byte, 4096<<(i%9)), i%8<<20))
		}
		s.Must(c.Zero(4096, 3<<20))
		s.Must(c.Zero(8<<20, 56<<20))
	})
}

func TestFullDiskTakesTrimsOfPartsOfHoles(t *testing.T) {
	t.Parallel()
	fullStory(t, func(s *sim.Story) {
		c := s.Connect("w2", "g1")
		s.Must(c.Zero(9<<20+512, 1<<20))
		s.Must(c.Zero(20<<20+512, 512))
	})
}

func TestBurstOntoADiskThatFilledUnnoticedCostsNoCopy(t *testing.T) {
	t.Parallel()
	fullStory(t, func(s *sim.Story) {
		s.ExpectError("a large write onto holes", s.Connect("w2", "g1").Write(make([]byte, 16<<20), 16<<20), nbd.ENOSPC)
	})
}

// A large write asks the secondary for space first, and must not wait for ever on one that is gone.
func TestWriteThatAsksForRoomOutlivesTheSecondary(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(time.Second)
		s.Isolate(true, s.B)
		began := time.Now()
		s.Must(c.Write(make([]byte, 4<<20), 16<<20))
		if took := time.Since(began); took > time.Second {
			s.Errorf("the write took %v", took)
		}
	})
}
