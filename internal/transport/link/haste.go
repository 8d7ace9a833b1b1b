package link

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMin is TCP_RTO_MIN_US, which kernels before 6.15 refuse.
	tcpRTOMin = 45
	hastyRTO  = 8 * time.Millisecond
	hasteFor  = 10 * time.Second
)

// haste makes a node's new connections repair losses after hastyRTO, not TCP's
// usual 200 ms. That is the only help for a peer to which every route loses
// packets. A node is in haste only while it sees signs of loss, so a healthy cluster runs on stock TCP.
//
// A connection's first round trip fixes its time-out for life. So the option is
// set before that, on the dialling socket and on the listener.
type haste struct {
	mu        sync.Mutex
	timer     *time.Timer // non-nil while in haste
	listeners []syscall.RawConn
	usualRTO  int // the system's, in microseconds
}

type hastyKey struct{}

func setHaste(c syscall.RawConn, rto, linear int) {
	_ = c.Control(func(fd uintptr) { // without these, connections still work
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMin, rto)
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, linear)
	})
}

func hasten(c syscall.RawConn) { setHaste(c, int(hastyRTO.Microseconds()), 1) }

// hasty reports whether the connection was made in haste.
func (s *socket) hasty() (yes bool) {
	s.inspect(func(fd int) {
		linear, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
		yes = linear != 0
	})
	return yes
}

func (h *haste) govern(l net.Listener) {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	raw, _ := tcp.SyscallConn() // fails only for a nil listener
	h.listeners = append(h.listeners, raw)
	_ = raw.Control(func(fd uintptr) { h.usualRTO, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMin) })
}

// begin starts a spell of haste, or prolongs it.
func (h *haste) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case len(h.listeners) == 0:
	case h.timer != nil:
		h.timer.Reset(hasteFor)
	default:
		for _, l := range h.listeners {
			hasten(l)
		}
		h.timer = time.AfterFunc(hasteFor, h.end)
	}
}

func (h *haste) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer != nil {
		h.timer.Stop()
		h.timer = nil
		for _, l := range h.listeners {
			setHaste(l, h.usualRTO, 0)
		}
	}
}

// connect dials an address, in haste if the node is.
func (n *Node) connect(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	n.haste.mu.Lock()
	if n.haste.timer != nil {
		ctx = context.WithValue(ctx, hastyKey{}, true)
	}
	n.haste.mu.Unlock()
	return n.network.Dial(ctx, addr)
}
