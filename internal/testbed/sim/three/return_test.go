package three

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

const missedChunks = 16

// tellOfASlowReturn begins with b cut off, and a deputy in its place.
func tellOfASlowReturn(t *testing.T, script func(s *sim.Story, c *nbdclient.Client)) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Set("copy-rate-server", "4MiB")
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(2 * time.Second)
		s.Isolate(true, s.B)
		s.Write(c, '2')
		s.Deputy()
		script(s, c)
	})
}

// returnSlowly returns once b has got some of the chunks that it missed, and not all. They hold '3'.
func returnSlowly(s *sim.Story, c *nbdclient.Client, restart bool) {
	s.Fill(c, missedChunks, '3')
	if restart {
		s.Must(s.Stop(s.B, true))
		s.Must(s.Start(s.B))
	}
	before := s.CopiedByAll()
	s.Isolate(false, s.B)
	s.Await("its return", func() bool { return s.CopiedByAll() > before+3*sim.MiB })
	if !s.Unit().Degraded {
		s.Fatal("the return has ended")
	}
}

func TestACopyThatIsReturningRelievesItsPrimary(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("it has restarted: ", restart), func(t *testing.T) {
			tellOfASlowReturn(t, func(s *sim.Story, c *nbdclient.Client) {
				returnSlowly(s, c, restart)
				want := map[int64]byte{}
				for chunk := range int64(missedChunks) {
					want[chunk*sim.MiB], want[chunk*sim.MiB+4096] = '4', '3'
					s.Must(c.Write(sim.BlockOf('4'), chunk*sim.MiB))
				}
				s.Must(s.Stop(s.A, true))
				s.Within(2*time.Second, "the relief", func() { s.ExpectAt(c, want) })
				s.AwaitRelief(s.B)

				s.Must(s.Start(s.A))
				s.Whole()
				s.Must(s.Stop(s.B, true))
				s.ExpectAt(c, want)
			})
		})
	}
}

func TestHiccupsOfAPrimaryDoNotUndoALongReturn(t *testing.T) {
	tellOfASlowReturn(t, func(s *sim.Story, c *nbdclient.Client) {
		for block := range int64(400) {
			s.Must(c.Write(sim.BlockOf('2'), block*37*4096%(missedChunks*sim.MiB)))
		}
		returnSlowly(s, c, false)
		for hiccups := 0; s.Unit().Degraded; hiccups++ {
			if hiccups == 30 {
				s.Fatal("the return does not end")
			}
			s.Must(s.Pause(s.A, true))
			written := s.BeginWrite(c, 0, 4096, '4')
			time.Sleep(35 * time.Millisecond)
			s.Must(s.Pause(s.A, false))
			s.Must(written())
			time.Sleep(300 * time.Millisecond)
		}
		if copied := s.CopiedByAll(); copied > 2*missedChunks*sim.MiB {
			s.Errorf("%d MiB were copied", copied/sim.MiB)
		}
	})
}

// A refill would leave it with no head at this restart.
func TestACopyThatRestartsDuringItsReturnRelievesItsPrimary(t *testing.T) {
	tellOfASlowReturn(t, func(s *sim.Story, c *nbdclient.Client) {
		returnSlowly(s, c, true)
		s.Must(s.Stop(s.B, true))
		s.Write(c, '4')
		s.Must(s.Stop(s.A, true))
		s.Must(s.Start(s.B))
		s.AwaitRelief(s.B)
		s.ExpectAt(c, map[int64]byte{0: '4', (missedChunks - 1) * sim.MiB: '3'})
	})
}

func TestWritersThatOutrunAReturnAreSlowedUntilItEnds(t *testing.T) {
	tellOfASlowReturn(t, func(s *sim.Story, c *nbdclient.Client) {
		returnSlowly(s, c, false)
		s.Set("copy-rate-server", "16MiB")
		time.Sleep(300 * time.Millisecond)
		for written := int64(0); s.Unit().Degraded; written++ {
			if written == 8*missedChunks {
				s.Fatal("the return does not end")
			}
			s.Must(c.Write(bytes.Repeat([]byte{'4'}, sim.MiB), written%missedChunks*sim.MiB))
		}
		s.ExpectNoWriteOnOneDisk()
		s.Whole()
	})
}

// A page with a write of a whole chunk is larger than a chunk.
func TestAReturnWithNoCapOnItsRateTakesLargeWrites(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, _ string) {
		s.Fill(c, missedChunks, '3')
		s.Isolate(false, s.B)
		s.Whole()
		if refilled := s.Copied(s.A); refilled > 0 {
			s.Errorf("the primary has sent %d bytes", refilled)
		}
	})
}

// One sync for each page takes 3 s.
func TestAReliefOnASlowDiskSharesSyncsAmongPages(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, _ string) {
		const piece, pieces = 128 << 10, 128
		for i := range int64(pieces) {
			s.Must(c.Write(bytes.Repeat([]byte{'3'}, piece), i%8*piece))
		}
		s.Disk(s.B).SetLatency(40 * time.Millisecond)
		s.Must(s.Stop(s.A, true))
		s.Isolate(false, s.B)
		s.Await("the first page", func() bool { return s.Copied(s.B) > 0 })
		s.Within(2*time.Second, "the relief", func() { s.AwaitRelief(s.B) })
		s.Expect(c, '3')
	})
}

func TestWritersDoNotWaitForAReturningCopyThatHasGone(t *testing.T) {
	tellOfASlowReturn(t, func(s *sim.Story, c *nbdclient.Client) {
		returnSlowly(s, c, false)
		s.Set("copy-rate-server", "16MiB")
		s.Net.Throttle(s.B, 16<<20) // writers outrun a link, and not a cap
		write := func() (took time.Duration) {
			began := time.Now()
			s.Must(c.Write(bytes.Repeat([]byte{'4'}, 128<<10), 0))
			return time.Since(began)
		}
		for write() < 20*time.Millisecond {
			if !s.Record().Degraded {
				s.Fatal("no write was held")
			}
		}
		s.Must(s.Stop(s.B, true))
		s.Within(150*time.Millisecond, "the next writes", func() { write(); write(); write() })
	})
}

// Eight units share the cap, so each gains less often than writers would wait for it.
func TestWritersDoNotOutrunACappedReturn(t *testing.T) {
	const units = 8
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		s.Set("copy-rate-server", "2MiB")
		c, data := s.Connect("w1", "g1"), bytes.Repeat([]byte{'2'}, 256<<10)
		var next int64
		writeFor := func(span time.Duration, done func() bool) {
			for began := time.Now(); time.Since(began) < span && !done(); next++ {
				s.Must(c.Write(data, next%units*sim.MiB))
				time.Sleep(25 * time.Millisecond)
			}
		}
		s.Must(s.Stop("s1", false))
		writeFor(2*time.Second, func() bool { return false })
		s.Must(s.Start("s1"))
		hasReturned := func() bool { return next%units == 0 && s.Status().Units.Degraded == 0 }
		if writeFor(12*time.Second, hasReturned); s.Status().Units.Degraded > 0 {
			s.Errorf("%d units are still on one copy", s.Status().Units.Degraded)
		}
		s.ExpectNoWriteOnOneDisk()
	})
}

func TestAFullCopyReturnsOnceItsUnitIsTrimmed(t *testing.T) {
	const size = 64 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		s.Must(s.Stop(s.B, false))
		s.Disk(s.B).SetCapacity(s.Disk(s.B).Used() + 8<<20)
		s.Fill(c, 64, '2')
		s.Must(s.Start(s.B))
		time.Sleep(5 * time.Second)
		if u := s.Record(); !u.HasDeputy() || u.Deputy.OnlyRepairs {
			s.Fatalf("the copy has not kept to the log: %+v", u)
		}
		trimmed := make(chan error, 1)
		s.Must(c.Start(&nbdclient.Request{Command: load.Trim, Offset: sim.MiB, Length: size - sim.MiB, Done: func(err error) { trimmed <- err }}))
		s.Must(<-trimmed)
		s.AwaitWithin(10*time.Second, "the copy's return", func() bool { return !s.Unit().Degraded })
		s.Whole()
	})
}

func TestSmallWritesDoNotFreeAReturnFromItsCap(t *testing.T) {
	tellOfASlowReturn(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Fill(c, missedChunks, '3')
		s.Isolate(false, s.B)
		s.Await("its return", func() bool { return s.CopiedByAll() > 0 })
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(20 * time.Millisecond) {
			s.Write(c, '4')
		}
		if copied := s.CopiedByAll(); copied > 8*sim.MiB {
			s.Errorf("%d MiB were copied in a second, under a cap of 4", copied/sim.MiB)
		}
	})
}
