package three

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

const refilledChunks = 16

// refillSlowly returns once b has been sent some of the chunks that it missed, and not all. They hold '3'.
func refillSlowly(s *sim.Story, c *nbdclient.Client, restart bool) {
	s.Set("copy-rate-server", "4MiB")
	s.Fill(c, refilledChunks, '3')
	if restart {
		s.Must(s.Stop(s.B, true))
		s.Must(s.Start(s.B))
	}
	before := s.Copied(s.A)
	s.Isolate(false, s.B)
	s.Await("a refill", func() bool { return s.Copied(s.A) > before+3*sim.MiB })
	if !s.Unit().Degraded {
		s.Fatal("the refill has ended")
	}
}

func TestACopyThatIsBeingRefilledRelievesItsPrimary(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("it has restarted: ", restart), func(t *testing.T) {
			tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, _ string) {
				refillSlowly(s, c, restart)
				want := map[int64]byte{}
				for chunk := range int64(refilledChunks) { // some are forwarded, and some are not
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

// A long mending would undo the refill, so it waits for more than a missed ping.
func TestHiccupsOfAPrimaryDoNotUndoALongRefill(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, _ string) {
		for block := range int64(400) {
			s.Must(c.Write(sim.BlockOf('2'), block*37*4096%(refilledChunks*sim.MiB)))
		}
		refillSlowly(s, c, false)
		for hiccups := 0; s.Unit().Degraded; hiccups++ {
			if hiccups == 30 {
				s.Fatal("the refill does not end")
			}
			s.Must(s.Pause(s.A, true))
			written := s.BeginWrite(c, 0, 4096, '4')
			time.Sleep(35 * time.Millisecond)
			s.Must(s.Pause(s.A, false))
			s.Must(written())
			time.Sleep(300 * time.Millisecond)
		}
		if copied := s.Copied(s.A); copied > 2*refilledChunks*sim.MiB {
			s.Errorf("the primary copied %d MiB", copied/sim.MiB)
		}
	})
}
