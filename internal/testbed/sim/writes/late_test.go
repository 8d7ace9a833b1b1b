package writes

import (
	"errors"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// eitherKind tells a story of a volume with an owner, and of a shared one, each with the
// client returning to its gateway and to another.
func eitherKind(t *testing.T, script func(s *sim.Story, returnTo string)) {
	for kind, shared := range map[string]bool{"owned": false, "shared": true} {
		for _, gateway := range []string{"g1", "g2"} {
			t.Run(kind+", to "+gateway, func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) { script(s, gateway) })
			})
		}
	}
}

// A write arrives from a connection whose end the gateway has not seen, and never may.
func TestWriteInAHalfOpenConnectionNeverLandsLate(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(*sim.Story, *nbdclient.Client){
		"the close is slower still": func(s *sim.Story, c *nbdclient.Client) { s.Slowly(time.Minute, c.Close) },
		"the host restarts":         func(s *sim.Story, _ *nbdclient.Client) { s.Net.Host("w1").Crash(); s.Net.Host("w1") },
		"the path goes dark":        func(s *sim.Story, _ *nbdclient.Client) { s.Net.Cut("g1", "w1") },
	} {
		script := func(s *sim.Story, returnTo string, openEarly bool) {
			old, conn := s.SlowConnect("w1", "g1")
			s.Write(old, '1')
			next := sync.OnceValue(func() *nbdclient.Client { return s.Connect("w1+b", returnTo) })
			if openEarly {
				next()
			}
			conn.Latency = 4 * time.Second
			sim.StartWrite(s, old, 'x')
			giveUp(s, old)
			s.Write(next(), '2')
			time.Sleep(5 * time.Second)
			s.Expect(next(), '2')
			s.Write(next(), '3')
			time.Sleep(2 * time.Minute)
			s.Expect(next(), '3')
		}
		t.Run(name, func(t *testing.T) { eitherKind(t, func(s *sim.Story, returnTo string) { script(s, returnTo, false) }) })
		t.Run(name+", with another open", func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) { script(s, "g2", true) })
		})
	}
}

// The idle connection has been asked so often that only keepalives are left, and a closed socket answers those.
func TestWriteOfAConnectionThatPassedForAliveNeverLandsLate(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		old, conn := s.SlowConnect("w1", "g1")
		s.Write(old, '1')
		for range 8 {
			s.Connect("w1+b", "g2").Disconnect(s.Context())
		}
		conn.Latency = 10 * time.Second
		sim.StartWrite(s, old, 'x')
		s.Slowly(time.Minute, old.Close)
		c := s.Connect("w1+b", "g2")
		s.Write(c, '2')
		time.Sleep(2 * time.Minute)
		s.Expect(c, '2')
	})
}

func TestWriteHeldInAPausedGatewayNeverLands(t *testing.T) {
	t.Parallel()
	eitherKind(t, func(s *sim.Story, returnTo string) {
		old := s.Connect("w1", "g3")
		s.Write(old, '1')
		s.Must(s.Pause("g3", true))
		sim.StartWrite(s, old, '2')
		c := s.Connect("w1", returnTo)
		c = s.TakeOver(c, '3')
		s.Must(s.Pause("g3", false))
		time.Sleep(20 * time.Second)
		s.Expect(c, '3')
	})
}

// The gateway has the write, and no route for it, when its client reconnects and writes the block again.
func TestWriteOfADeadConnectionLandsFirstOrNever(t *testing.T) {
	t.Parallel()
	eitherKind(t, func(s *sim.Story, returnTo string) {
		for round := range byte(20) {
			old := s.Connect("w1", "g1")
			s.Write(old, 0)
			s.Must(s.Kill(s.A))
			s.Must(s.Kill(s.B))
			sim.StartWrite(s, old, 'x')
			old.Close()
			time.Sleep(time.Duration(round) * 7 * time.Millisecond)
			c := s.Connect("w1", returnTo)
			sim.StartWrite(s, c, round+1)
			s.Must(s.Start(s.A))
			s.Must(s.Start(s.B))
			time.Sleep(5 * time.Second)
			s.Expect(c, round+1)
			c.Disconnect(s.Context())
		}
	})
}

// A cut holds a write and its connection's close. The client opens two more, and writes the block through either.
func TestWriteHeldByACutNeverLandsLate(t *testing.T) {
	t.Parallel()
	eitherKind(t, func(s *sim.Story, returnTo string) {
		for round := range byte(10) {
			old := s.Connect("w1", "g1")
			s.Write(old, '1')
			s.Net.Cut("w1", "g1")
			sim.StartWrite(s, old, 'x')
			old.Close()
			c, other := s.Connect("w1+b", returnTo), s.Connect("w1+b", "g1")
			s.Write(c, round)
			if errors.Is(other.Write(sim.BlockOf('y'), 8*4096), nbdclient.ErrClosed) { // it is refused, or on a shared volume hung up on
				other = s.Reopen(other)
				s.Must(other.Write(sim.BlockOf('y'), 8*4096))
			}
			s.Net.Heal("w1", "g1")
			time.Sleep(5 * time.Second)
			s.Expect(other, round)
			c.Disconnect(s.Context())
			other.Disconnect(s.Context())
		}
	})
}

// The servers have not heard the log, and the new connection has only read. Its read must carry the fence.
func TestAReadShutsOutAHeldWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		old := s.Connect("w1", "g3")
		s.Write(old, '1')
		s.Must(s.Pause("g3", true))
		sim.StartWrite(s, old, 'x')
		s.Must(s.Pause(s.A, true))
		s.Must(s.Pause(s.B, true))
		for _, m := range s.Named("m") {
			s.Must(s.Cut([][2]string{{m, s.A}, {m, s.B}}, true))
		}
		c := s.Connect("w1", "g1")
		s.EachManager(func(name string) error { return s.Stop(name, true) })
		s.Must(s.Pause(s.A, false))
		s.Must(s.Pause(s.B, false))
		s.Expect(c, '1')
		s.Must(s.Pause("g3", false))
		time.Sleep(5 * time.Second)
		s.Expect(c, '1')
	})
}

// With no leader there is no fence, and so nothing to shut out the write that g3 holds.
func TestReturnWithoutALeaderWaitsForOne(t *testing.T) {
	t.Parallel()
	eitherKind(t, func(s *sim.Story, returnTo string) {
		elsewhere := s.Connect("w1", "g3")
		s.Write(elsewhere, '1')
		s.Must(s.Pause("g3", true))
		sim.StartWrite(s, elsewhere, '2')
		s.EachManager(func(name string) error { return s.Pause(name, true) })
		time.AfterFunc(5*time.Second, func() { s.EachManager(func(name string) error { return s.Pause(name, false) }) })
		c := s.Connect("w1", returnTo)
		c = s.TakeOver(c, '3')
		s.Must(s.Pause("g3", false))
		time.Sleep(20 * time.Second)
		s.Expect(c, '3')
	})
}

// The request is many times what a connection may have in flight.
func TestLongZeroingWithNoRouteFailsAtTheDeadline(t *testing.T) {
	const size = 256 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.A, false))
		s.Must(s.Stop(s.B, false))
		began := time.Now()
		err := c.Do(&nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		if took := time.Since(began); err != nbd.EIO || took > sim.Deadline+time.Second {
			s.Errorf("it gave %v after %v", err, took)
		}
	})
}
