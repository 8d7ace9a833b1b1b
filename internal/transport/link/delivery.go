package link

import (
	"errors"
	"syscall"
	"time"

	"causeway/internal/cluster"
)

// A kernel keeps what it has acknowledged, however long its process is paused. So a caller that cannot wait
// for an answer can still learn that its call will be read. A send alone shows nothing: the packet may be lost.

const (
	// tcpDelayedAckMax is TCP_DELACK_MAX_US, which kernels before 6.15 refuse. They hold an acknowledgement back for 40 ms.
	tcpDelayedAckMax = 46
	// promptAck is the least that a kernel with 250 ticks a second takes.
	promptAck = 5 * time.Millisecond
)

// Delivery follows one call to the kernel of its peer.
type Delivery struct {
	peer *Peer
	id   CallID
	// The call is within the first upTo bytes of on, which is nil until those have been written.
	on   *conn
	upTo uint64
}

// Follow takes a call to this peer.
func (p *Peer) Follow(id CallID) Delivery { return Delivery{peer: p, id: id} }

// KeptFor returns the process, as Peer.Process names it, whose kernel has acknowledged the call. It is empty until then.
// It stays so if the call takes a detour, or ends before KeptFor has seen it written.
func (d *Delivery) KeptFor() (process string) {
	if d.on == nil || d.on.ctx.Err() != nil {
		if d.on = d.peer.writtenOn(d.id); d.on == nil {
			return ""
		}
		d.upTo = 0
	}
	acknowledged, outstanding, known := d.on.sock.sendQueue()
	if !known || d.on.ctx.Err() != nil {
		d.on = nil
		return ""
	}
	if d.upTo == 0 {
		d.upTo = acknowledged + outstanding
	}
	if outstanding > 0 && acknowledged < d.upTo {
		return ""
	}
	return d.on.nonce
}

// writtenOn returns the direct connection whose socket has been given all of a call, or has failed. It is nil if there is none.
func (p *trunk) writtenOn(id CallID) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	call, c := p.calls.byID.get(id), p.carrier
	if call == nil || c == nil || c.relayed {
		return nil
	}
	if taken := call.sentIn == c.turns.chosen; !taken || c.state.Load() != flushIdle {
		return nil
	}
	return c
}

// acknowledgePromptly takes an accepted socket. Only calls to managers are followed.
func (n *hub) acknowledgePromptly(s *socket) {
	if n.self.Role == cluster.Manager {
		s.inspect(func(fd int) { _ = setTCPOption(fd, tcpDelayedAckMax, int(promptAck.Microseconds())) }) // or they only wait longer
	}
}

// keepsCallsAfter reports whether a write's failure leaves the end of the connection to its reader. To close it would throw away
// the calls that the kernel has acknowledged, as those of a server that died while this manager was paused.
// After a reset Linux still gives the reader those, and then ends its read.
func (c *conn) keepsCallsAfter(failure error) bool {
	wasReset := errors.Is(failure, syscall.ECONNRESET) || errors.Is(failure, syscall.EPIPE)
	return wasReset && c.accepted && c.node.self.Role == cluster.Manager
}

// sendQueue returns how many bytes the other kernel has acknowledged, and how many more this one had been given just before.
func (s *socket) sendQueue() (acknowledged, outstanding uint64, known bool) {
	if simulated, ok := s.Conn.(interface{ Delivered() (uint64, uint64) }); ok {
		sent, acknowledged := simulated.Delivered()
		return acknowledged, sent - acknowledged, true
	}
	outstanding, known = s.outstanding()
	return s.tcpInfo().Bytes_acked, outstanding, known
}
