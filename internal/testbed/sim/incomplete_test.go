package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// acceptAnEmptyCopy leaves the first unit on two copies that have lost all that was written.
func (s *story) acceptAnEmptyCopy() {
	c := s.connect("w1", "g1")
	s.write(c, 'x')
	c.Disconnect(s.Context())
	time.Sleep(5 * time.Second)
	for _, name := range []string{s.a, s.b} {
		s.must(s.kill(name))
	}
	s.must(s.Wipe(s.b))
	s.must(s.Start(s.b))
	time.Sleep(10 * time.Second)
	s.acceptLoss(s.b)
	s.await("two copies", func() bool { return !s.unit().Degraded })
	if !s.unit().Incomplete {
		s.Fatal("the unit is whole, so this test shows nothing")
	}
}

func TestATrimOfAnIncompleteUnitLandsOnceAcrossAFailover(t *testing.T) {
	const size = 1 << 30
	tell(t, admin.NewVolume{Size: size, UnitSize: size, Shared: true}, func(s *story) {
		s.acceptAnEmptyCopy()
		trimmer, other := s.connect("w1", "g1"), s.connect("w2", "g2")
		s.write(trimmer, 'A')
		s.write(other, 'A')
		primary, secondary := s.unit().Copies[0], s.unit().Copies[1]

		s.must(s.Throttle(secondary, 4*mib))
		trimmed := make(chan error, 1)
		s.must(trimmer.Start(&nbdclient.Request{Command: load.Zero, Length: size, Done: func(err error) { trimmed <- err }}))
		time.Sleep(20 * ms)
		s.must(s.Pause("g1", true))
		s.isolate(true, primary)
		s.must(s.kill(primary))
		s.must(s.Throttle(secondary, 0))

		s.expectAt(other, map[int64]byte{0: 0, size - 4096: failing}) // the first part has landed, and the last has not
		s.write(other, 'B')
		s.must(s.Pause("g1", false))
		s.must(<-trimmed)
		s.expectAt(other, map[int64]byte{0: 'B', size / 2: 0, size - 4096: 0})
	})
}

func TestBytesAddedToAnIncompleteUnitReadAsZeros(t *testing.T) {
	const size = 8*mib + 8192
	tell(t, admin.NewVolume{Size: size, UnitSize: 16 * mib}, func(s *story) {
		s.acceptAnEmptyCopy()
		c := s.connect("w1", "g1")
		s.must(c.Write(blockOf('1'), 8*mib))
		c.Disconnect(s.Context())
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 16*mib)
		s.must(err)

		c = s.connect("w1", "g1")
		s.must(c.Write(blockOf('2'), 12*mib))
		want := map[int64]byte{0: failing, 8 * mib: '1', size - 4096: failing, size: 0, 10 * mib: 0, 12 * mib: '2', 12*mib + 4096: 0}
		s.expectAt(c, want)
		s.must(s.kill(s.unit().Copies[0]))
		s.expectAt(c, want)
	})
}

func TestAddedBytesStayZerosThroughARestoreAndALaterAcceptance(t *testing.T) {
	tell(t, admin.NewVolume{Size: 8 * mib, UnitSize: 16 * mib}, func(s *story) {
		expect := func() {
			s.Helper()
			c := s.connect("w1", "g1")
			s.expectAt(c, map[int64]byte{mib: failing, 12 * mib: 0})
			c.Disconnect(s.Context())
		}
		restore := s.backUp()
		s.acceptAnEmptyCopy()
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 16*mib)
		s.must(err)
		time.Sleep(5 * time.Second)
		restore(true, s.a)
		s.finishRestore(s.a)
		s.await("two copies", func() bool { return !s.unit().Degraded })
		expect()

		current, stale := s.unit().Copies[0], s.unit().Copies[1]
		s.must(s.kill(stale))
		s.writeTo("v", map[int64]byte{0: '1'})
		s.must(s.kill(current))
		s.must(s.Start(stale))
		time.Sleep(10 * time.Second)
		s.acceptLoss(stale)
		expect()
	})
}
