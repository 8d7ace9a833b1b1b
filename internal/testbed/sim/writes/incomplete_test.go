package writes

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// acceptAnEmptyCopy leaves the first unit on two copies that have lost all that was written.
func acceptAnEmptyCopy(s *sim.Story) {
	c := s.Connect("w1", "g1")
	s.Write(c, 'x')
	c.Disconnect(s.Context())
	time.Sleep(5 * time.Second)
	for _, name := range []string{s.A, s.B} {
		s.Must(s.Kill(name))
	}
	s.Must(s.Wipe(s.B))
	s.Must(s.Start(s.B))
	time.Sleep(10 * time.Second)
	s.AcceptLoss(s.B)
	s.Await("two copies", func() bool { return !s.Unit().Degraded })
	if !s.Unit().Incomplete {
		s.Fatal("the unit is whole, so this test shows nothing")
	}
}

func TestATrimOfAnIncompleteUnitLandsOnceAcrossAFailover(t *testing.T) {
	const size = 1 << 30
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size, Shared: true}, func(s *sim.Story) {
		acceptAnEmptyCopy(s)
		s.ReadmitW1()
		trimmer, other := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(trimmer, 'A')
		s.Write(other, 'A')
		primary, secondary := s.Unit().Copies[0], s.Unit().Copies[1]

		for _, relay := range s.Names { // which could hold the whole trim, and deliver it after the primary's death
			if relay != primary && relay != secondary && relay != "g1" {
				s.Must(s.Cut([][2]string{{primary, relay}}, true))
			}
		}
		s.Must(s.Throttle(secondary, 4*sim.MiB))
		trimmed := make(chan error, 1)
		s.Must(trimmer.Start(&nbdclient.Request{Command: load.Zero, Length: size, Done: func(err error) { trimmed <- err }}))
		time.Sleep(20 * time.Millisecond)
		s.Must(s.Pause("g1", true))
		s.Isolate(true, primary)
		s.Must(s.Kill(primary))
		s.Must(s.Throttle(secondary, 0))

		s.ExpectAt(other, map[int64]byte{0: 0, size - 4096: sim.Failing}) // the first part has landed, and the last has not
		s.Write(other, 'B')
		s.Must(s.Pause("g1", false))
		s.Must(<-trimmed)
		s.ExpectAt(other, map[int64]byte{0: 'B', size / 2: 0, size - 4096: 0})
	})
}

func TestBytesAddedToAnIncompleteUnitReadAsZeros(t *testing.T) {
	const size = 8*sim.MiB + 8192
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: 16 * sim.MiB}, func(s *sim.Story) {
		acceptAnEmptyCopy(s)
		s.ReadmitW1()
		c := s.Connect("w1", "g1")
		s.Must(c.Write(sim.BlockOf('1'), 8*sim.MiB))
		c.Disconnect(s.Context())
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 16*sim.MiB)
		s.Must(err)

		c = s.Connect("w1", "g1")
		s.Must(c.Write(sim.BlockOf('2'), 12*sim.MiB))
		want := map[int64]byte{0: sim.Failing, 8 * sim.MiB: '1', size - 4096: sim.Failing, size: 0, 10 * sim.MiB: 0, 12 * sim.MiB: '2', 12*sim.MiB + 4096: 0}
		s.ExpectAt(c, want)
		s.Must(s.Kill(s.Unit().Copies[0]))
		s.ExpectAt(c, want)
	})
}

func TestAddedBytesStayZerosThroughARestoreAndALaterAcceptance(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 8 * sim.MiB, UnitSize: 16 * sim.MiB}, func(s *sim.Story) {
		s.FailDeputies()
		expect := func() {
			s.Helper()
			c := s.Connect("w1", "g1")
			s.ExpectAt(c, map[int64]byte{sim.MiB: sim.Failing, 12 * sim.MiB: 0})
			c.Disconnect(s.Context())
		}
		restore := s.BackUp()
		acceptAnEmptyCopy(s)
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 16*sim.MiB)
		s.Must(err)
		time.Sleep(5 * time.Second)
		restore(true, s.A)
		s.FinishRestore(s.A)
		s.Await("two copies", func() bool { return !s.Unit().Degraded })
		expect()

		s.Release(true) // the accepted loss outdated a client, so the restore vouches for none
		current, stale := s.Unit().Copies[0], s.Unit().Copies[1]
		s.Must(s.Kill(stale))
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Kill(current))
		s.Must(s.Start(stale))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(stale)
		expect()
	})
}
