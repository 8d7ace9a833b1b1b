package simnet

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Host is one start of one process. After Crash or Kill it is dead for good, so
// goroutines left over from it can send nothing; Network.Host gives its successor.
type Host struct {
	net  *Network
	name string
	// silent means that the machine died too, so nothing answers for it.
	dead, silent, paused bool
	conns                []*conn // open ones
	listeners            []*listener
	dials                []*dialing
}

// Host returns the running host of that name, and starts one if there is none.
func (n *Network) Host(name string) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := n.hosts[name]
	if h == nil || h.dead {
		h = &Host{net: n, name: name}
		_, restarted := n.hosts[name]
		if n.hosts[name] = h; restarted {
			n.wakeDialsTo(name)
		}
	}
	return h
}

// Crash stops the host as a power cut would. Its peers hear nothing: their
// connections stay silent until they write to the restarted host.
func (h *Host) Crash() { h.stop(true) }

// Kill stops the host as a signal would. Its peers get what it had sent and
// then a reset, and new connections are refused.
func (h *Host) Kill() { h.stop(false) }

func (h *Host) stop(silent bool) {
	n := h.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if h.dead {
		return
	}
	h.dead, h.silent, h.paused = true, silent, false
	for _, c := range slices.Clone(h.conns) {
		if silent {
			c.out.dropHeld()
		} else {
			c.out.end(syscall.ECONNRESET)
		}
		c.close()
	}
	h.wake()
}

// Pause blocks the host's reads, writes, dials and accepts until Resume. Its
// peers can still connect and fill its buffers. Its timers keep running.
func (h *Host) Pause() { h.setPaused(true) }

// Resume ends a Pause.
func (h *Host) Resume() { h.setPaused(false) }

func (h *Host) setPaused(paused bool) {
	h.net.mu.Lock()
	defer h.net.mu.Unlock()
	h.paused = paused && !h.dead
	h.wake()
}

// Dial connects to a listener. Like TCP it waits, until ctx ends, while either
// direction is cut or the listener's host has crashed.
func (h *Host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n := h.net
	d := &dialing{addr: addr, changed: sync.Cond{L: &n.mu}}
	defer context.AfterFunc(ctx, func() { wake(&d.changed) })()
	n.mu.Lock()
	defer n.mu.Unlock()
	h.dials = append(h.dials, d)
	n.dialled++
	defer func() { h.dials = slices.DeleteFunc(h.dials, func(o *dialing) bool { return o == d }) }()
	answered := time.Now().Add(n.delay() + n.delay())
	if l := n.listeners[addr]; l != nil {
		answered = answered.Add(n.queue(route{h.name, l.host.name}) + n.queue(route{l.host.name, h.name}))
		answered = answered.Add(n.loseDial(route{h.name, l.host.name}))
	}
	for {
		l := n.listeners[addr]
		switch {
		case ctx.Err() != nil:
			return nil, dialError(addr, ctx.Err())
		case h.dead:
			return nil, dialError(addr, syscall.ENETDOWN)
		case time.Now().Before(answered):
			waitUntil(&d.changed, answered)
		case !h.paused && l != nil && n.rejecting[route{h.name, l.host.name}]:
			return nil, dialError(addr, syscall.ECONNREFUSED)
		case h.paused || l != nil && !n.reaches(h.name, l.host.name):
			d.changed.Wait()
		case l == nil || l.gone():
			return nil, dialError(addr, syscall.ECONNREFUSED)
		default:
			near, far := connect(h, l)
			l.queue = append(l.queue, far)
			l.arrived.Broadcast()
			return near, nil
		}
	}
}

// dialing is a Dial under way. Each waits apart from the rest, because
// thousands may hang on a cut while others come and go.
type dialing struct {
	addr    string
	changed sync.Cond
}

// wakeDials has the host's dials to another host try again. The host may be nil.
func (h *Host) wakeDials(to string) {
	if h == nil {
		return
	}
	for _, d := range h.dials {
		if l := h.net.listeners[d.addr]; l != nil && l.host.name == to {
			d.changed.Broadcast()
		}
	}
}

func (n *Network) wakeDialsTo(name string) {
	for _, h := range n.hosts {
		h.wakeDials(name)
	}
}

// reaches reports whether a packet gets to a host's machine and back.
func (n *Network) reaches(from, to string) bool {
	return !n.cut[route{from, to}] && !n.cut[route{to, from}] && !n.hosts[to].silent
}

func dialError(addr string, err error) error {
	return &net.OpError{Op: "dial", Net: network, Addr: address(addr), Err: err}
}

// Listen takes an address, which is any string that no open listener has.
func (h *Host) Listen(addr string) net.Listener {
	n := h.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if old := n.listeners[addr]; old != nil && !old.gone() {
		panic(fmt.Sprintf("simnet: %s already listens on %s", old.host.name, addr))
	}
	l := &listener{host: h, addr: address(addr)}
	l.arrived.L = &n.mu
	n.listeners[addr] = l
	h.listeners = append(h.listeners, l)
	return l
}

type listener struct {
	host    *Host
	addr    address
	arrived sync.Cond
	queue   []*conn
	closed  bool
}

func (l *listener) gone() bool { return l.closed || l.host.dead }

func (l *listener) Accept() (net.Conn, error) {
	l.host.net.mu.Lock()
	defer l.host.net.mu.Unlock()
	for !l.gone() {
		if len(l.queue) > 0 && !l.host.paused {
			c := l.queue[0]
			l.queue = l.queue[1:]
			return c, nil
		}
		l.arrived.Wait()
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.host.net.mu.Lock()
	defer l.host.net.mu.Unlock()
	l.closed = true
	for _, c := range l.queue {
		if !c.closed {
			c.out.end(syscall.ECONNRESET)
			c.close()
		}
	}
	l.queue = nil
	l.arrived.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return l.addr }

// wake has everything that waits on behalf of the host look at its state again.
func (h *Host) wake() {
	for _, c := range h.conns {
		c.wake()
	}
	for _, l := range h.listeners {
		l.arrived.Broadcast()
	}
	for _, d := range h.dials {
		d.changed.Broadcast()
	}
}

const network = "sim"

type address string

func (a address) Network() string { return network }
func (a address) String() string  { return string(a) }

// AddrPort is what net.TCPAddr has, for a host's name.
func (a address) AddrPort() netip.AddrPort { return netip.AddrPortFrom(Addr(string(a)), 0) }

// Addr returns the IP address from which a host's connections come. Each has its own, except
// that a name like "w1+b" stands for a second program on the machine "w1".
func Addr(host string) netip.Addr {
	machine, _, _ := strings.Cut(host, "+")
	ip := [16]byte{0xfd}
	copy(ip[max(1, len(ip)-len(machine)):], machine)
	return netip.AddrFrom16(ip)
}
