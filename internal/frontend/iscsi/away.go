package iscsi

import (
	"fmt"
	"net"
	"net/netip"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/stream"
)

// dropsAllConnections is the asynchronous event after which an initiator logs in again, and keeps its disk (RFC 7143, section 11.9.1).
// A request for a logout would do that too, but Linux's logout would then free a volume that is still mounted.
const dropsAllConnections = 3

// SendAway implements frontend.Movable. Its message says that there is no need to wait, which saves Linux 2 s.
func (c *client) SendAway() {
	s := c.session.Load()
	if s == nil {
		c.HangUp()
		return
	}
	h := pdu.New(pdu.AsyncMessage, pdu.Final, pdu.NoTag)
	h[36] = dropsAllConnections
	s.mu.Lock()
	defer s.mu.Unlock()
	s.SayLast(pdu.HeaderSize, func(out *stream.Batch) { s.put(out, &h, nil) })
}

// advertised returns the portal that is named to a client of a socket.
func (s *Server) advertised(socket net.Conn) fmt.Stringer {
	local, isIP := socket.LocalAddr().(*net.TCPAddr)
	if s.Advertise == nil || !isIP {
		return socket.LocalAddr()
	}
	at := local.AddrPort()
	return s.Advertise(netip.AddrPortFrom(at.Addr().Unmap(), at.Port()))
}

func appendPortal(text []byte, portal fmt.Stringer) []byte {
	return pdu.AppendKey(text, "TargetAddress", fmt.Sprintf("%s,%d", portal, portalGroup))
}
