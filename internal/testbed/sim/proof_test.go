package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of connections that must show that their client is still there.

// begin starts a request, and returns a way to wait a minute for its answer.
func (s *story) begin(c *nbdclient.Client, r nbdclient.Request) (outcome func() error) {
	answered := make(chan error, 1)
	r.Done = func(err error) { answered <- err }
	s.must(c.Start(&r))
	return func() (err error) {
		s.Helper()
		select {
		case err = <-answered:
		case <-time.After(time.Minute):
			s.Fatal("a request has had no answer for a minute")
		}
		return err
	}
}

// lookAsOwner opens the volume with the identity of "w1", and leaves if it got in.
func (s *story) lookAsOwner() (writable bool) {
	c, err := s.openExport(s.Dial("w1+b", "g2"), "v"+identityOf("w1"))
	if err != nil {
		return false
	}
	c.Disconnect(s.Context())
	return !c.Info().ReadOnly
}

// fenceByLooking has the owner on g1 fenced for nothing.
func (s *story) fenceByLooking() {
	s.Helper()
	s.must(s.Pause("g1", true))
	if !s.lookAsOwner() {
		s.Fatal("the owner was not fenced, so this test shows nothing")
	}
	s.must(s.Pause("g1", false))
}

// Its pieces send no reply, so the bytes that the looks have used do not come back.
func TestALongZeroingOutlastsAnyNumberOfLooks(t *testing.T) {
	const size = 192 << 20
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		owner := s.connect("w1", "g1")
		s.write(owner, '1')
		for range 6 {
			s.lookAsOwner()
		}
		for _, name := range s.Fleet().Servers {
			s.Disk(name).SetLatency(200 * time.Millisecond)
		}
		zeroed := s.begin(owner, nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		time.Sleep(100 * time.Millisecond)
		s.lookAsOwner()
		s.must(zeroed())
		s.expect(owner, 0)
	})
}

func TestAnIdleOwnerThatLooksHaveFencedWritesAtOnce(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		owner := s.connect("w1", "g1")
		s.write(owner, '1')
		for range 8 {
			s.lookAsOwner()
		}
		s.fenceByLooking()
		time.Sleep(3 * time.Second)
		s.within(time.Second, "the write", func() { s.write(owner, '2') })
	})
}

// The second fence comes at each step of the write's way from its new generation to its unit.
func TestAWriteThatIsFencedTwiceIsServed(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		owner := s.connect("w1", "g1")
		s.write(owner, 0)
		for step := range byte(30) {
			s.fenceByLooking()
			time.Sleep(3 * time.Second)
			written := s.begin(owner, nbdclient.Request{Command: proto.CmdWrite, Data: blockOf(step)})
			for len(s.ownership().Writers) == 0 {
				time.Sleep(20 * time.Microsecond)
			}
			time.Sleep(time.Duration(step) * 100 * time.Microsecond)
			s.fenceByLooking()
			s.must(written())
			s.write(owner, step) // so that it is listed again
			time.Sleep(3 * time.Second)
		}
	})
}

// A cut holds the claim of a first write whose client has moved to another gateway.
func TestTheClaimOfAClosedConnectionTakesNothing(t *testing.T) {
	for name, next := range map[string][2]string{"its own return": {"w1", "g2"}, "another client": {"w2", "g2"}, "an attach": {"w2", "w2"}} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				_, detach := s.socket("w2")
				defer detach()
				old := s.connect("w1", "g1")
				s.cutBetween(true, []string{"g1"}, append(append(s.named("m"), s.named("s")...), "g2", "g3"))
				startWrite(s, old, 'x')
				time.Sleep(time.Second)
				old.Close()
				c := s.connect(next[0], next[1])
				s.isolate(false, "g1")
				time.Sleep(6 * time.Second)
				s.expect(c, 0)
				s.write(c, '1')
			})
		})
	}
}

func TestAFirstWriteWithAGoodbyeBehindItIsServedBesideALaterConnection(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, later := s.connect("w1", "g1"), s.connect("w2", "g2")
		written := s.begin(c, nbdclient.Request{Command: proto.CmdWrite, Data: blockOf('1')})
		c.Disconnect(s.Context())
		s.must(written())
		s.expect(later, '1')
	})
}

// QEMU connects again at once after a read-only answer, and each try is an entry in the log.
func TestAClientThatKeepsBeingRefusedIsSlowedDown(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.open(dial)
		s.takeTurn('1')
		restart()
		for tries, began := 0, time.Now(); time.Since(began) < 20*time.Second; tries++ {
			c := s.open(dial)
			s.expectReadOnly(c)
			if c.Disconnect(s.Context()); tries > 200 {
				s.Fatalf("it was answered %d times in %v", tries, time.Since(began))
			}
		}
		s.within(100*time.Millisecond, "another client's turn", func() { s.takeTurn('2') })
	})
}
