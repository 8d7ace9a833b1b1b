package link

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"causeway/internal/base/rawio"
	"causeway/internal/transport/timing"
)

const (
	// These options are Linux's, from tcp(7).
	tcpThinLinearTimeouts, tcpUserTimeout = 16, 18
	// tcpRTOMin is TCP_RTO_MIN_US, which kernels before 6.15 refuse.
	tcpRTOMin = 45
	shortRTO  = 8 * time.Millisecond
	// persistFor outlasts a machine's reboot, or a switch's.
	persistFor = 15 * time.Minute
)

// rtoPolicy makes a node's new connections repair losses after shortRTO, not TCP's
// usual 200 ms. That is the only help for a peer to which every route loses
// packets. A node does so only while it sees signs of loss, so a healthy cluster runs on stock TCP.
//
// A connection's first round trip fixes its time-out for life. So the option is
// set before that, on the dialling socket and on the listener.
type rtoPolicy struct {
	mu        sync.Mutex
	timer     *time.Timer // non-nil while the time-out is short
	listeners []syscall.RawConn
	usualRTO  int // the system's, in microseconds
}

type shortRTOKey struct{}

func setRTO(c syscall.RawConn, rto, linear int) {
	_ = c.Control(func(fd uintptr) { // without these, connections still work
		_ = setTCPOption(int(fd), tcpRTOMin, rto)
		_ = setTCPOption(int(fd), tcpThinLinearTimeouts, linear)
	})
}

func shortenRTO(c syscall.RawConn) { setRTO(c, int(shortRTO.Microseconds()), 1) }

// hasShortRTO reports whether the connection was made with the short time-out.
func (s *socket) hasShortRTO() (yes bool) {
	s.inspect(func(fd int) {
		linear, _ := getTCPOption(fd, tcpThinLinearTimeouts)
		yes = linear != 0
	})
	return yes
}

// persist has TCP go on retransmitting every second, where it would back off for minutes. The connection then
// outlasts a long cut, and finds the heal with no handshake. It returns the longest gap, or zero if the kernel refuses.
func (s *socket) persist() (gap time.Duration) {
	if simulated, ok := s.Conn.(interface {
		CapRetransmits(time.Duration) time.Duration
	}); ok {
		return simulated.CapRetransmits(timing.Retry)
	}
	s.inspect(func(fd int) {
		if setTCPOption(fd, rawio.TCPRTOMax, int(timing.Retry.Milliseconds())) == nil {
			gap = timing.Retry
			_ = setTCPOption(fd, tcpUserTimeout, int(persistFor.Milliseconds())) // or TCP gives up after 15 tries
		}
	})
	return gap
}

// relent undoes persist. What looked like a cut may have been a queue of seconds, which such retransmissions would keep full.
func (s *socket) relent() {
	const usualMax = 2 * time.Minute
	s.inspect(func(fd int) { _ = setTCPOption(fd, rawio.TCPRTOMax, int(usualMax.Milliseconds())) }) // as in persist
}

func (h *rtoPolicy) govern(l net.Listener) {
	tcp, ok := l.(*net.TCPListener)
	if !ok {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	raw, _ := tcp.SyscallConn() // fails only for a nil listener
	h.listeners = append(h.listeners, raw)
	_ = raw.Control(func(fd uintptr) { h.usualRTO, _ = getTCPOption(int(fd), tcpRTOMin) })
}

// shorten gives new connections the short time-out for a while.
func (h *rtoPolicy) shorten() {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case len(h.listeners) == 0:
	case h.timer != nil:
		h.timer.Reset(timing.Memory)
	default:
		for _, l := range h.listeners {
			shortenRTO(l)
		}
		h.timer = time.AfterFunc(timing.Memory, h.restore)
	}
}

func (h *rtoPolicy) restore() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.timer != nil {
		h.timer.Stop()
		h.timer = nil
		for _, l := range h.listeners {
			setRTO(l, h.usualRTO, 0)
		}
	}
}

// noteHandshakeLosses takes a connection that another node has just made. A node that only answers
// that one's calls has no other sign of loss, and its answers would wait for the long time-out.
func (n *hub) noteHandshakeLosses(accepted *socket) {
	const several = 2 // one may be a tail-loss probe
	_, resent := accepted.Resent()
	queued := n.QueueAllowance() > 0 // which makes TCP resend too
	if resent >= several && !queued {
		n.rto.shorten()
	}
}

// connect dials an address, with the short time-out if that is in force.
func (n *hub) connect(ctx context.Context, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	n.rto.mu.Lock()
	if n.rto.timer != nil {
		ctx = context.WithValue(ctx, shortRTOKey{}, true)
	}
	n.rto.mu.Unlock()
	return n.network.Dial(ctx, addr)
}
