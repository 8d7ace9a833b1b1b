package sim

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
)

// "w1" and "w1+b" have one address, and so one identity, but are cut and stopped apart.

// slowly makes whatever send sends take that long to arrive.
func (s *story) slowly(latency time.Duration, send func()) {
	conditions := simnet.DefaultConditions()
	conditions.Latency = latency
	s.Net.SetConditions(conditions)
	send()
	s.Net.SetConditions(simnet.DefaultConditions())
}

// slowConn delays what one connection sends, and no other's.
type slowConn struct {
	net.Conn
	s       *story
	latency time.Duration
}

func (c *slowConn) Write(p []byte) (n int, err error) {
	if c.latency == 0 {
		return c.Conn.Write(p)
	}
	c.s.slowly(c.latency, func() { n, err = c.Conn.Write(p) })
	return n, err
}

// slowConnect opens a connection whose bytes can be delayed.
func (s *story) slowConnect(workstation, gateway string) (*nbdclient.Client, *slowConn) {
	conn := &slowConn{s: s}
	return s.open(func(ctx context.Context) (_ net.Conn, err error) {
		conn.Conn, err = s.Dial(workstation, gateway)(ctx)
		return conn, err
	}), conn
}

// eitherKind tells a story of a volume with an owner, and of a shared one, each with the
// client returning to its gateway and to another.
func eitherKind(t *testing.T, script func(s *story, returnTo string)) {
	for kind, shared := range map[string]bool{"owned": false, "shared": true} {
		for _, gateway := range []string{"g1", "g2"} {
			t.Run(kind+", to "+gateway, func(t *testing.T) {
				tell(t, admin.NewVolume{Shared: shared}, func(s *story) { script(s, gateway) })
			})
		}
	}
}

// A write arrives from a connection whose end the gateway has not seen, and never may.
func TestWriteInAHalfOpenConnectionNeverLandsLate(t *testing.T) {
	for name, giveUp := range map[string]func(*story, *nbdclient.Client){
		"the close is slower still": func(s *story, c *nbdclient.Client) { s.slowly(time.Minute, c.Close) },
		"the host restarts":         func(s *story, _ *nbdclient.Client) { s.Net.Host("w1").Crash(); s.Net.Host("w1") },
		"the path goes dark":        func(s *story, _ *nbdclient.Client) { s.Net.Cut("g1", "w1") },
	} {
		script := func(s *story, returnTo string, openEarly bool) {
			old, conn := s.slowConnect("w1", "g1")
			s.write(old, '1')
			next := sync.OnceValue(func() *nbdclient.Client { return s.connect("w1+b", returnTo) })
			if openEarly {
				next()
			}
			conn.latency = 4 * time.Second
			startWrite(s, old, 'x')
			giveUp(s, old)
			s.write(next(), '2')
			time.Sleep(5 * time.Second)
			s.expect(next(), '2')
			s.write(next(), '3')
			time.Sleep(2 * time.Minute)
			s.expect(next(), '3')
		}
		t.Run(name, func(t *testing.T) { eitherKind(t, func(s *story, returnTo string) { script(s, returnTo, false) }) })
		t.Run(name+", with another open", func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) { script(s, "g2", true) })
		})
	}
}

// The idle connection has been asked so often that only keepalives are left, and a closed socket answers those.
func TestWriteOfAConnectionThatPassedForAliveNeverLandsLate(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		old, conn := s.slowConnect("w1", "g1")
		s.write(old, '1')
		for range 8 {
			s.connect("w1+b", "g2").Disconnect(s.Context())
		}
		conn.latency = 10 * time.Second
		startWrite(s, old, 'x')
		s.slowly(time.Minute, old.Close)
		c := s.connect("w1+b", "g2")
		s.write(c, '2')
		time.Sleep(2 * time.Minute)
		s.expect(c, '2')
	})
}

func TestWriteHeldInAPausedGatewayNeverLands(t *testing.T) {
	eitherKind(t, func(s *story, returnTo string) {
		old := s.connect("w1", "g3")
		s.write(old, '1')
		s.must(s.Pause("g3", true))
		startWrite(s, old, '2')
		c := s.connect("w1", returnTo)
		s.write(c, '3')
		s.must(s.Pause("g3", false))
		time.Sleep(20 * time.Second)
		s.expect(c, '3')
	})
}

// The gateway has the write, and no route for it, when its client reconnects and writes the block again.
func TestWriteOfADeadConnectionLandsFirstOrNever(t *testing.T) {
	eitherKind(t, func(s *story, returnTo string) {
		for round := range byte(20) {
			old := s.connect("w1", "g1")
			s.write(old, 0)
			s.must(s.kill(s.a))
			s.must(s.kill(s.b))
			startWrite(s, old, 'x')
			old.Close()
			time.Sleep(time.Duration(round) * 7 * time.Millisecond)
			c := s.connect("w1", returnTo)
			startWrite(s, c, round+1)
			s.must(s.Start(s.a))
			s.must(s.Start(s.b))
			time.Sleep(5 * time.Second)
			s.expect(c, round+1)
			c.Disconnect(s.Context())
		}
	})
}

// A cut holds a write and its connection's close. The client opens two more, and writes the block through either.
func TestWriteHeldByACutNeverLandsLate(t *testing.T) {
	eitherKind(t, func(s *story, returnTo string) {
		for round := range byte(10) {
			old := s.connect("w1", "g1")
			s.write(old, '1')
			s.Net.Cut("w1", "g1")
			startWrite(s, old, 'x')
			old.Close()
			c, other := s.connect("w1+b", returnTo), s.connect("w1+b", "g1")
			s.write(c, round)
			_ = other.Write(blockOf('y'), 8*4096) // it is refused unless the volume is shared
			s.Net.Heal("w1", "g1")
			time.Sleep(5 * time.Second)
			s.expect(other, round)
			c.Disconnect(s.Context())
			other.Disconnect(s.Context())
		}
	})
}

// The servers have not heard the log, and the new connection has only read. Its read must carry the fence.
func TestAReadShutsOutAHeldWrite(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		old := s.connect("w1", "g3")
		s.write(old, '1')
		s.must(s.Pause("g3", true))
		startWrite(s, old, 'x')
		s.must(s.Pause(s.a, true))
		s.must(s.Pause(s.b, true))
		for _, m := range s.named("m") {
			s.must(s.Cut([][2]string{{m, s.a}, {m, s.b}}, true))
		}
		c := s.connect("w1", "g1")
		s.eachManager(func(name string) error { return s.Stop(name, true) })
		s.must(s.Pause(s.a, false))
		s.must(s.Pause(s.b, false))
		s.expect(c, '1')
		s.must(s.Pause("g3", false))
		time.Sleep(5 * time.Second)
		s.expect(c, '1')
	})
}

// With no leader there is no fence, and so nothing to shut out the write that g3 holds.
func TestReturnWithoutALeaderWaitsForOne(t *testing.T) {
	eitherKind(t, func(s *story, returnTo string) {
		elsewhere := s.connect("w1", "g3")
		s.write(elsewhere, '1')
		s.must(s.Pause("g3", true))
		startWrite(s, elsewhere, '2')
		s.eachManager(func(name string) error { return s.Pause(name, true) })
		time.AfterFunc(5*time.Second, func() { s.eachManager(func(name string) error { return s.Pause(name, false) }) })
		c := s.connect("w1", returnTo)
		s.write(c, '3')
		s.must(s.Pause("g3", false))
		time.Sleep(20 * time.Second)
		s.expect(c, '3')
	})
}

// The request is many times what a connection may have in flight.
func TestLongZeroingWithNoRouteFailsAtTheDeadline(t *testing.T) {
	const size = 256 << 20
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.Stop(s.a, false))
		s.must(s.Stop(s.b, false))
		began := time.Now()
		err := c.Do(&nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		if took := time.Since(began); err != nbd.EIO || took > deadline+time.Second {
			s.Errorf("it gave %v after %v", err, took)
		}
	})
}
