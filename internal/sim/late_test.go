package sim

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/admin"
	"causeway/internal/nbd"
	"causeway/internal/nbd/nbdclient"
	"causeway/internal/nbd/proto"
	"causeway/internal/simnet"
)

// The simulated hosts share one address, so here w1 and w2 are two connections of one workstation.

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

// A write arrives from a connection whose end the gateway has not seen, and never may.
func TestWriteInAHalfOpenConnectionNeverLandsLate(t *testing.T) {
	for name, giveUp := range map[string]func(*story, *nbdclient.Client){
		"the close is slower still": func(s *story, c *nbdclient.Client) { s.slowly(time.Minute, c.Close) },
		"the host restarts":         func(s *story, _ *nbdclient.Client) { s.Net.Host("w1").Crash(); s.Net.Host("w1") },
		"the path goes dark":        func(s *story, _ *nbdclient.Client) { s.Net.Cut("g1", "w1") },
	} {
		for how, early := range map[string]bool{"a new connection": false, "one already open": true} {
			t.Run(name+", "+how, func(t *testing.T) {
				tell(t, admin.NewVolume{Shared: early}, func(s *story) {
					conn := &slowConn{s: s}
					old := s.open(func(ctx context.Context) (_ net.Conn, err error) {
						conn.Conn, err = s.Dial("w1", "g1")(ctx)
						return conn, err
					})
					next := sync.OnceValue(func() *nbdclient.Client { return s.connect("w2", "g1") })
					if early {
						s.write(next(), '0')
					}
					s.write(old, '1')
					conn.latency = 2 * time.Second
					startWrite(s, old, 'x')
					giveUp(s, old)
					s.write(next(), '2')
					time.Sleep(5 * time.Second)
					s.expect(next(), '2')
					s.write(next(), '3')
					time.Sleep(2 * time.Minute)
					s.expect(next(), '3')
				})
			})
		}
	}
}

// The gateway has the write, and no route for it, when its client turns to another open connection.
func TestWriteOfASilentConnectionLandsFirst(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		for round := range byte(20) {
			old, c := s.connect("w1", "g1"), s.connect("w2", "g1")
			s.write(old, 0)
			s.must(s.Stop(s.a, false))
			s.must(s.Stop(s.b, false))
			startWrite(s, old, 'x')
			time.Sleep(time.Duration(round) * 7 * time.Millisecond)
			startWrite(s, c, round+1)
			s.must(s.Start(s.a))
			s.must(s.Start(s.b))
			time.Sleep(5 * time.Second)
			s.expect(c, round+1)
		}
	})
}

// Live connections that fight over one block, with requests of one piece and of several, are all served.
func TestConnectionsOverwriteEachOtherFreely(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		var writing sync.WaitGroup
		for i := range 6 {
			c := s.connect("w1", "g1")
			writing.Go(func() {
				for round := range 40 {
					r := &nbdclient.Request{Command: proto.CmdWrite, Offset: 1 << 20, Data: blockOf('1')}
					if (round+i)%20 == 0 {
						r = &nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: 3 << 20}
					}
					if err := c.Do(r); err != nil {
						s.Errorf("connection %d, request %d: %v", i, round, err)
					}
				}
			})
		}
		writing.Wait()
	})
}

// With no leader there is no new generation, and so nothing to shut out the write that g2 holds.
func TestReturnWithoutALeaderWaitsForOne(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		elsewhere := s.connect("w1", "g2")
		s.must(s.Pause("g2", true))
		startWrite(s, elsewhere, '2')
		s.eachManager(func(name string) error { return s.Pause(name, true) })
		time.AfterFunc(5*time.Second, func() { s.eachManager(func(name string) error { return s.Pause(name, false) }) })
		c := s.connect("w1", "g1")
		s.write(c, '3')
		s.must(s.Pause("g2", false))
		time.Sleep(20 * time.Second)
		s.expect(c, '3')
	})
}

// An error could not have reached the client any sooner than the proof reaches the gateway.
func TestCutDuringARoundTripFailsNoWrite(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, other := s.connect("w1", "g1"), s.connect("w2", "g1")
		s.write(c, '0')
		s.write(other, '1')
		s.Net.Cut("g1", "w1")
		time.AfterFunc(25*time.Second, s.Net.HealAll)
		s.write(c, '2')
		s.expect(other, '2')
	})
}

func TestDeadConnectionDelaysOthersOnce(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dead, c := s.connect("w1", "g1"), s.connect("w2", "g1")
		s.write(c, '1')
		s.Net.Cut("g1", "w1")
		startWrite(s, dead, 'x')
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		for range 10 {
			s.write(c, '2')
		}
		if took := time.Since(began); took > 1500*time.Millisecond {
			s.Errorf("10 writes took %v", took)
		}
	})
}

// The zeroing lasts for many seconds, and has only one reply whose bytes can ask its client.
func TestLongZeroingIsNotFailedByAnotherConnection(t *testing.T) {
	const size = 192 << 20
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		zeroer, other := s.connect("w1", "g1"), s.connect("w2", "g1")
		for _, name := range s.Fleet().Servers {
			s.Disk(name).SetLatency(200 * time.Millisecond)
		}
		zeroed := make(chan error, 1)
		go func() {
			zeroed <- zeroer.Do(&nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		}()
		var writing sync.WaitGroup
		for len(zeroed) == 0 {
			writing.Go(func() {
				if err := other.Write(blockOf('1'), size-4096); err != nil {
					s.Errorf("a write beside the zeroing: %v", err)
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		writing.Wait()
		s.must(<-zeroed)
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

// rivalWrites sends many writes to one block on each of two connections. Each has to ask its client,
// and after three have, a connection has no bytes to ask with until it has a reply.
func (s *story) rivalWrites(trouble func()) ([]time.Duration, []error) {
	clients := []*nbdclient.Client{s.connect("w1", "g1"), s.connect("w2", "g1")}
	trouble()
	return flood(24, func(i int) error {
		time.Sleep(time.Duration(i) * 10 * time.Millisecond)
		return clients[i%2].Write(blockOf('1'), 0)
	})
}

func TestRivalWritesBehindALongQueueDoNotFail(t *testing.T) {
	const size, piece = 64 << 20, 128 << 10
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		var queued sync.WaitGroup
		defer queued.Wait()
		s.allServed(s.rivalWrites(func() {
			c, data := s.connect("w3", "g1"), make([]byte, piece)
			go s.slowDisks(600 * time.Millisecond)
			queued.Go(func() { flood(size/piece, func(i int) error { return c.Write(data, int64(i)*piece) }) })
			time.Sleep(time.Second)
		}))
	})
}

func TestRivalWritesWithNoRouteFailSoonAfterTheDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		took, errs := s.rivalWrites(func() {
			s.must(s.Stop(s.a, false))
			s.must(s.Stop(s.b, false))
		})
		if slices.Contains(errs, nil) || slices.Min(took) < deadline || slices.Max(took) > deadline+10*time.Second {
			s.Errorf("after %v to %v the results were %v", slices.Min(took), slices.Max(took), errs)
		}
	})
}
