package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
)

// fullStory runs f on a unit with 8 MiB of data, once another program has filled one copy's disk while it was idle.
// No copy may be given up, even for a moment.
func fullStory(t *testing.T, f func(s *story)) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20, Shared: true}, func(s *story) {
				s.must(s.connect("w1", "g1").Write(make([]byte, 8<<20), 0))
				time.Sleep(5 * time.Second)
				s.must(s.BreakDisk(map[string]string{"primary": s.a, "secondary": s.b}[role], chaos.FullDisk, true))
				time.Sleep(time.Second)
				before := s.unit().Epoch
				f(s)
				time.Sleep(10 * time.Second)
				if now := s.unit(); now.Epoch != before {
					s.Errorf("the unit went from epoch %d to %+v", before, now)
				}
			})
		})
	}
}

func TestFullDiskTakesOverwritesAndTrims(t *testing.T) {
	fullStory(t, func(s *story) {
		c := s.connect("w2", "g1")
		for i := range int64(60) {
			s.must(c.Write(make([]byte, 4096<<(i%9)), i%8<<20))
		}
		s.must(c.Zero(4096, 3<<20))
		s.must(c.Zero(8<<20, 56<<20))
	})
}

func TestFullDiskTakesTrimsOfPartsOfHoles(t *testing.T) {
	fullStory(t, func(s *story) {
		c := s.connect("w2", "g1")
		s.must(c.Zero(9<<20+512, 1<<20))
		s.must(c.Zero(20<<20+512, 512))
	})
}

func TestBurstOntoADiskThatFilledUnnoticedCostsNoCopy(t *testing.T) {
	fullStory(t, func(s *story) {
		s.expectError("a large write onto holes", s.connect("w2", "g1").Write(make([]byte, 16<<20), 16<<20), nbd.ENOSPC)
	})
}

// A large write asks the secondary for room first, and must not wait for ever on one that is gone.
func TestWriteThatAsksForRoomOutlivesTheSecondary(t *testing.T) {
	tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(time.Second)
		s.isolate(true, s.b)
		began := time.Now()
		s.must(c.Write(make([]byte, 4<<20), 16<<20))
		if took := time.Since(began); took > time.Second {
			s.Errorf("the write took %v", took)
		}
	})
}
