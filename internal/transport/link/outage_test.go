package link_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
)

// narrow is a listener whose connections, once it is on, lose a large write and so all that follows it.
type narrow struct {
	net.Listener
	on     atomic.Bool
	spares atomic.Bool   // the connections that it accepts from now on
	wrote  chan struct{} // or nil
}

type narrowConn struct {
	net.Conn
	on    *atomic.Bool
	wrote chan struct{}
	lost  atomic.Uint64
}

func (l *narrow) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if l.spares.Load() {
		return c, err
	}
	return &narrowConn{Conn: c, on: &l.on, wrote: l.wrote}, err
}

func (c *narrowConn) Write(b []byte) (int, error) {
	wait.Signal(c.wrote)
	if c.lost.Load() > 0 || c.on.Load() && len(b) > 2000 {
		c.lost.Add(uint64(len(b)))
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *narrowConn) Delivered() (sent, acknowledged uint64) {
	sent, acknowledged = c.Conn.(interface{ Delivered() (uint64, uint64) }).Delivered()
	return sent + c.lost.Load(), acknowledged
}

// To the end that probes, this looks like a slow process. The other end has too long a row to find it soon by itself.
func TestLargePacketsLostOnTheWayBackShowAtTheOtherEnd(t *testing.T) {
	simulate(t, 200, 1, func(t *testing.T, f *fleet) {
		f.Host("s1").Kill()
		self := f.addresses[len(f.addresses)-1]
		listener := &narrow{Listener: f.Host("s1").Listen(self.Addr)}
		f.nodes["s1"] = f.outsider(self.Identity)
		f.nodes["s1"].Serve(listener)
		f.nodes["g1"].Monitor(f.servers)
		f.nodes["s1"].Monitor(f.gateways)
		time.Sleep(2 * time.Second)
		listener.on.Store(true)
		f.nodes["g1"].Sweep("s1")
		time.Sleep(550 * ms)
		f.wantCell("s1", "g1", cluster.Cut)
	})
}

// Most visits have no padding, so one that is under way does not stand in for a sweep's probe.
func TestASweepThatMeetsAVisitStillFindsThatLargePacketsAreLost(t *testing.T) {
	simulate(t, 200, 1, func(t *testing.T, f *fleet) {
		f.Host("s1").Kill()
		self := f.addresses[len(f.addresses)-1]
		listener := &narrow{Listener: f.Host("s1").Listen(self.Addr), wrote: make(chan struct{})}
		f.nodes["s1"] = f.outsider(self.Identity)
		f.nodes["s1"].Serve(listener)
		f.nodes["g1"].Monitor(f.servers)
		time.Sleep(2 * time.Second)
		<-listener.wrote // a pong
		listener.on.Store(true)
		f.nodes["g1"].Sweep("s1")
		time.Sleep(550 * ms)
		f.wantCell("s1", "g1", cluster.Cut)
	})
}

// After a long cut, the gateway's own handshakes take 8 s. Its row must not look bad for that long.
func TestAHealedRowShowsAsSoonAsTheOtherEndsHaveDialled(t *testing.T) {
	simulate(t, 1, 400, func(t *testing.T, f *fleet) {
		f.SetConditions(simnet.Conditions{Latency: ms / 10, Retransmit: time.Minute, Buffer: 1 << 20})
		f.monitorAll()
		time.Sleep(15 * time.Second)
		for _, s := range f.servers {
			f.cut("g1", s)
		}
		time.Sleep(10 * time.Second)
		f.HealAll()
		time.Sleep(1500 * ms)
		for _, s := range f.servers {
			f.wantCell("g1", s, cluster.Up)
		}
	})
}

// The peer has an idle link's ping, and its pong is held up. A call must not wait for a share of that silence.
func TestAnOldSilenceDoesNotDelayADetour(t *testing.T) {
	simulate(t, 3, 3, func(t *testing.T, f *fleet) {
		f.Host("s1").Kill()
		self := f.addresses[3]
		listener := &narrow{Listener: f.Host("s1").Listen(self.Addr)}
		f.nodes["s1"] = f.outsider(self.Identity)
		f.nodes["s1"].Handle(wire.KindIO, echo)
		f.nodes["s1"].Serve(listener)
		f.nodes["g1"].Monitor(f.servers)
		time.Sleep(2 * time.Second)
		listener.spares.Store(true)
		for _, name := range []string{"g2", "g3", "s2", "s3"} {
			f.nodes[name].Knock("s1")
		}
		time.Sleep(time.Second)
		listener.on.Store(true)
		time.Sleep(time.Second)
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		time.Sleep(100 * ms)
		tr.finish(45 * ms)
	})
}
