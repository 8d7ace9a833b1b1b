package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// lookAsOwner opens the volume with the identity of "w1", and leaves if it got in.
func lookAsOwner(s *sim.Story) (writable bool) {
	c, err := s.OpenExport(s.Dial("w1+b", "g2"), "v"+identityOf("w1"))
	if err != nil {
		return false
	}
	c.Disconnect(s.Context())
	return !c.Info().ReadOnly
}

// fenceByLooking has the owner on g1 fenced for nothing.
func fenceByLooking(s *sim.Story) {
	s.Helper()
	s.Must(s.Pause("g1", true))
	if !lookAsOwner(s) {
		s.Fatal("the owner was not fenced, so this test shows nothing")
	}
	s.Must(s.Pause("g1", false))
}

// Its pieces send no reply, so the bytes that the looks have used do not come back.
func TestALongZeroingOutlastsAnyNumberOfLooks(t *testing.T) {
	const size = 192 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		owner := s.Connect("w1", "g1")
		s.Write(owner, '1')
		for range 6 {
			lookAsOwner(s)
		}
		for _, name := range s.Fleet().Servers {
			s.Disk(name).SetLatency(200 * time.Millisecond)
		}
		zeroed := s.Begin(owner, nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		time.Sleep(100 * time.Millisecond)
		lookAsOwner(s)
		s.Must(zeroed())
		s.Expect(owner, 0)
	})
}

func TestAnIdleOwnerThatLooksHaveFencedWritesAtOnce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		owner := s.Connect("w1", "g1")
		s.Write(owner, '1')
		for range 8 {
			lookAsOwner(s)
		}
		fenceByLooking(s)
		time.Sleep(3 * time.Second)
		s.Within(time.Second, "the write", func() { s.Write(owner, '2') })
	})
}

// The second fence comes at each step of the write's way from its new generation to its unit.
func TestAWriteThatIsFencedTwiceIsServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		owner := s.Connect("w1", "g1")
		s.Write(owner, 0)
		for step := range byte(30) {
			fenceByLooking(s)
			time.Sleep(3 * time.Second)
			written := s.Begin(owner, nbdclient.Request{Command: proto.CmdWrite, Data: sim.BlockOf(step)})
			for len(s.Ownership().Writers) == 0 {
				time.Sleep(20 * time.Microsecond)
			}
			time.Sleep(time.Duration(step) * 100 * time.Microsecond)
			fenceByLooking(s)
			s.Must(written())
			s.Write(owner, step) // so that it is listed again
			time.Sleep(3 * time.Second)
		}
	})
}

// A cut holds the claim of a first write whose client has moved to another gateway.
func TestTheClaimOfAClosedConnectionTakesNothing(t *testing.T) {
	t.Parallel()
	for name, next := range map[string][2]string{"its own return": {"w1", "g2"}, "another client": {"w2", "g2"}, "an attach": {"w2", "w2"}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				_, detach := s.Socket("w2")
				defer detach()
				old := s.Connect("w1", "g1")
				s.CutBetween(true, []string{"g1"}, append(append(s.Named("m"), s.Named("s")...), "g2", "g3"))
				sim.StartWrite(s, old, 'x')
				time.Sleep(time.Second)
				old.Close()
				c := s.Connect(next[0], next[1])
				s.Isolate(false, "g1")
				time.Sleep(6 * time.Second)
				s.Expect(c, 0)
				s.Write(c, '1')
			})
		})
	}
}

func TestAFirstWriteWithAGoodbyeBehindItIsServedBesideALaterConnection(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, later := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		written := s.Begin(c, nbdclient.Request{Command: proto.CmdWrite, Data: sim.BlockOf('1')})
		c.Disconnect(s.Context())
		s.Must(written())
		s.Expect(later, '1')
	})
}

// QEMU connects again at once after a read-only answer, and each try is an entry in the log.
func TestAClientThatKeepsBeingRefusedIsSlowedDown(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Open(dial)
		s.TakeTurn('1')
		restart()
		for tries, began := 0, time.Now(); time.Since(began) < 20*time.Second; tries++ {
			c := s.Open(dial)
			expectReadOnly(s, c)
			if c.Disconnect(s.Context()); tries > 200 {
				s.Fatalf("it was answered %d times in %v", tries, time.Since(began))
			}
		}
		s.Within(100*time.Millisecond, "another client's turn", func() { s.TakeTurn('2') })
	})
}
