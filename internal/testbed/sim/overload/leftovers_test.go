package overload

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func leaveInHaste(s *sim.Story, c *nbdclient.Client) {
	hasty, cancel := context.WithTimeout(s.Context(), 300*time.Millisecond)
	defer cancel()
	c.Disconnect(hasty)
	c.Close()
}

// The zeroing is more than a connection may have under way.
func TestUnreadWritesBeforeAGoodbyeComeBeforeThoseOfAConnectionThatWasOpen(t *testing.T) {
	const size, last = 96 * sim.MiB, 96*sim.MiB - 4096
	sim.Tell(t, admin.NewVolume{Size: size}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		old, other := s.Tagged(dial, "editor"), s.Tagged(dial, "editor")
		s.Must(old.Write(sim.BlockOf('1'), last-4096))
		s.Begin(old, nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		hasty, cancel := context.WithTimeout(s.Context(), time.Millisecond)
		defer cancel()
		old.Disconnect(hasty)
		old.Close()
		s.Must(other.Write(sim.BlockOf('2'), last))
		time.Sleep(15 * time.Second)
		s.ExpectAt(other, map[int64]byte{last - 4096: 0, last: '2'})
	})
}

func TestUnreadReadsBeforeAGoodbyeHoldUpNoOtherConnection(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 32 * sim.MiB, Shared: true}, func(s *sim.Story) {
		setLimit(s, admin.Limit{Client: "w1/backup", Rate: 64 << 10})
		dial, detach := s.Socket("w1")
		defer detach()
		other, reader := s.Tagged(dial, "editor"), s.Tagged(dial, "backup")
		for range 5 {
			s.BeginRead(reader, 0, 32*sim.MiB)
		}
		leaveInHaste(s, reader)
		s.Within(2*time.Second, "a write, and a new connection's", func() {
			s.Write(other, '1')
			s.Write(s.Tagged(dial, "editor"), '2')
		})
	})
}

// plainWays tells a story of a shared volume at a gateway, and on an attach's port.
func plainWays(t *testing.T, script func(*sim.Story, load.Dialer)) {
	t.Run("gateway", func(t *testing.T) {
		sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) { script(s, s.Dial("w1", "g1")) })
	})
	t.Run("port", func(t *testing.T) {
		sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
			_, detach := s.Socket("w1")
			defer detach()
			script(s, s.Dial("w2", "w1"))
		})
	})
}

func TestASharersNextConnectionDropsNoWriteBeforeItsGoodbye(t *testing.T) {
	plainWays(t, func(s *sim.Story, dial load.Dialer) {
		setLimit(s, admin.Limit{IOPS: 5})
		old, want := s.Tagged(dial, "editor"), map[int64]byte{}
		s.Write(old, '0')
		for i := range int64(blocksBeforeDisconnect) {
			s.BeginWrite(old, i*4096, 4096, '1')
			want[i*4096] = '1'
		}
		leaveInHaste(s, old)
		next, last := s.Tagged(dial, "editor"), int64(blocksBeforeDisconnect-1)*4096
		s.Must(next.Write(sim.BlockOf('2'), last))
		want[last] = '2'
		time.Sleep(10 * time.Second)
		s.ExpectAt(next, want)
	})
}

func TestOnlyASiblingThatHasWrittenCostsAFirstWrite(t *testing.T) {
	plainWays(t, func(s *sim.Story, dial load.Dialer) {
		leaves, _, writer := s.Tagged(dial, "a"), s.Tagged(dial, "a"), s.Tagged(dial, "a")
		leaves.Disconnect(s.Context())
		s.Write(writer, '1')

		later := s.Tagged(dial, "a")
		s.Write(writer, '2')
		s.ExpectHungUpOn(later, later.Write(sim.BlockOf('x'), 0))
		s.Expect(s.Tagged(dial, "b"), '2')
	})
}

// Its replies fill its connection, so the clean disconnect is never reached.
func TestAnOwnerThatDiesBehindItsGoodbyeCanReturn(t *testing.T) {
	for name, last := range map[string]proto.Header{"a read": {Command: proto.CmdRead}, "a trim": {Command: proto.CmdTrim}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 32 * sim.MiB}, func(s *sim.Story) {
				conn, err := s.Dial("w1", "g1")(s.Context())
				s.Must(err)
				c, err := nbdclient.Connect(s.Context(), conn, "v/editor", nbdclient.Options{})
				s.Must(err)
				defer c.Close()
				s.Write(c, '1')
				var sent []byte
				for range 3 {
					sent = proto.Header{Command: proto.CmdRead, Length: 32 * sim.MiB}.Append(sent)
				}
				last.Offset, last.Length = 4096, 4096
				_, err = conn.Write(proto.Header{Command: proto.CmdDisconnect}.Append(last.Append(sent)))
				s.Must(err)
				s.Must(s.Cut([][2]string{{"g1", "w1"}}, true))
				time.Sleep(10 * time.Second)
				s.Within(5*time.Second, "a colleague's handshake", func() { s.Expect(s.Connect("w2", "g2"), '1') })
				s.Within(5*time.Second, "the return", func() { s.Write(s.Tagged(s.Dial("w1", "g2"), "editor"), '2') })
			})
		})
	}
}

// At the lower rate, the writes take longer than the other connection waits.
func TestASharersOpenConnectionDropsNoWriteBeforeItsGoodbye(t *testing.T) {
	for _, limit := range []admin.Limit{{IOPS: 5}, {IOPS: 1}} {
		plainWays(t, func(s *sim.Story, dial load.Dialer) {
			setLimit(s, limit)
			old, want := s.Tagged(dial, "editor"), map[int64]byte{}
			s.Write(old, '0')
			next := s.Tagged(dial, "editor")
			for i := range int64(40) {
				s.BeginWrite(old, i*4096, 4096, '1')
				want[i*4096] = '1'
			}
			leaveInHaste(s, old)
			s.ExpectHungUpOn(next, next.Write(sim.BlockOf('x'), 0))
			time.Sleep(25 * time.Second)
			s.ExpectAt(s.Tagged(dial, "editor"), want)
		})
	}
}

func TestAFirstWriteFollowsTheLeftoversFromBeforeItsConnectionOpened(t *testing.T) {
	plainWays(t, func(s *sim.Story, dial load.Dialer) {
		setLimit(s, admin.Limit{IOPS: 5})
		old := s.Tagged(dial, "editor")
		s.Write(old, '0')
		for i := range int64(40) {
			s.BeginWrite(old, i*4096, 4096, '1')
		}
		time.Sleep(100 * time.Millisecond)
		next := s.Tagged(dial, "editor")
		leaveInHaste(s, old)
		if err := next.Write(sim.BlockOf('2'), 39*4096); err != nil { // some were unread as it opened
			s.ExpectHungUpOn(next, err)
			next = s.Tagged(dial, "editor")
			s.Must(next.Write(sim.BlockOf('2'), 39*4096))
		}
		time.Sleep(10 * time.Second)
		s.ExpectAt(next, map[int64]byte{38 * 4096: '1', 39 * 4096: '2'})
	})
}

// leaveLeftovers returns what its writes are to leave in the volume.
func leaveLeftovers(s *sim.Story, c *nbdclient.Client) map[int64]byte {
	want := map[int64]byte{}
	for i := range int64(40) {
		s.BeginWrite(c, i*4096, 4096, '1')
		want[i*4096] = '1'
	}
	leaveInHaste(s, c)
	return want
}

func TestAFirstWriteDropsNoLeftoversOfASiblingThatItCouldNotCount(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		setLimit(s, admin.Limit{IOPS: 5})
		old := s.Tagged(s.Dial("w1", "g1"), "editor")
		s.Write(old, '0')
		s.Must(s.Pause("g1", true))
		next := s.Tagged(s.Dial("w1", "g2"), "editor")
		s.Must(s.Pause("g1", false))
		time.Sleep(time.Second)
		want := leaveLeftovers(s, old)
		s.ExpectHungUpOn(next, next.Write(sim.BlockOf('x'), 0))
		time.Sleep(25 * time.Second)
		s.ExpectAt(s.Connect("w2", "g2"), want)
	})
}

func TestASharerThatChangesPortsDropsNoWriteBeforeItsGoodbye(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"it opens before its goodbye": true, "it opens afterwards": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				setLimit(s, admin.Limit{IOPS: 5})
				for _, host := range []string{"w1", "w1+b"} {
					_, detach := s.Socket(host)
					defer detach()
				}
				old, second := s.Tagged(s.Dial("w2", "w1"), "editor"), s.Dial("w2", "w1+b")
				s.Write(old, '0')
				var next *nbdclient.Client
				if early {
					next = s.Tagged(second, "editor")
				}
				want := leaveLeftovers(s, old)
				if !early {
					next = s.Tagged(second, "editor")
				}
				if err := next.Write(sim.BlockOf('2'), 39*4096); err != nil {
					s.ExpectHungUpOn(next, err)
					next = s.Tagged(second, "editor")
					s.Must(next.Write(sim.BlockOf('2'), 39*4096))
				}
				want[39*4096] = '2'
				time.Sleep(25 * time.Second)
				s.ExpectAt(next, want)
			})
		})
	}
}

func TestManyIdleSiblingsHideNoLeftovers(t *testing.T) {
	plainWays(t, func(s *sim.Story, dial load.Dialer) {
		setLimit(s, admin.Limit{IOPS: 5})
		old := s.Tagged(dial, "editor")
		s.Write(old, '0')
		var next *nbdclient.Client
		for range 12 {
			next = s.Tagged(dial, "editor")
		}
		want := leaveLeftovers(s, old)
		s.ExpectHungUpOn(next, next.Write(sim.BlockOf('x'), 0))
		time.Sleep(25 * time.Second)
		s.ExpectAt(s.Connect("w2", "g2"), want)
	})
}

func TestATwinWaitsForTheWritesBeforeAGoodbyeBesideABystander(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		bystander, detach := s.ConnectByAttach("w1")
		defer detach()
		second, detachTwin := s.Socket("w1+b")
		defer detachTwin()
		setLimit(s, admin.Limit{IOPS: 5})
		c := s.Reopen(bystander)
		leaveLeftovers(s, c)
		s.Must(s.Open(second).Write(sim.BlockOf('2'), 39*4096))
		time.Sleep(20 * time.Second)
		s.ExpectAt(bystander, map[int64]byte{38 * 4096: '1', 39 * 4096: '2'})
		s.Write(bystander, '3')
	})
}
