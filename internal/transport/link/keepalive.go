package link

import (
	"net"
	"time"

	"causeway/internal/transport/timing"
)

// Two kernels can test a link without waking either process, and no late process can make that test fail. So TCP's
// keepalives test every idle link that a node keeps, from both ends, and the monitor only reads the outcome, once for each keepalive.
// It visits a link whose keepalive is unanswered. See journal/design/keepalives.md.

// mostKeepalives is Linux's limit. The link decides when it is cut, and its connection should outlast that.
const mostKeepalives = 127

// visitUnanswered visits those of some peers whose keepalive is overdue. One that is still on its way costs a needless visit.
func (n *hub) visitUnanswered(peers []*trunk) {
	now := n.now()
	for _, p := range peers {
		if now >= p.keepaliveAt && !p.bad() && p.missesKeepalive(now) {
			p.update(p.visit)
		}
	}
}

// missesKeepalive reads the connection by which the link is judged, and plans the next reading. Only runMonitor calls it.
func (p *trunk) missesKeepalive(now time.Duration) bool {
	p.mu.Lock()
	c := p.observed()
	p.mu.Unlock()
	if c == nil {
		return false
	}
	if !c.keptAlive {
		c.keptAlive = true
		c.sock.keepAlive()
	}
	idle, unanswered := c.sock.keepalive()
	p.keepaliveAt = now - idle + timing.Keepalive + timing.Queue
	return unanswered
}

func (s *socket) keepAlive() {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		// It fails only on a closed socket.
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timing.Keepalive, Interval: timing.Retry, Count: mostKeepalives})
	}
}

// keepalive returns how long ago a packet last came, and whether a keepalive has been sent since.
func (s *socket) keepalive() (idle time.Duration, unanswered bool) {
	if simulated, ok := s.Conn.(interface {
		Keepalive(after time.Duration) (time.Duration, bool)
	}); ok {
		return simulated.Keepalive(timing.Keepalive)
	}
	info := s.tcpInfo()
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond, info.Probes > 0
}
