package link

import (
	"net/netip"

	"causeway/internal/cluster"
)

// Caller returns the certificate and the address that the call came from. A relayed call has no address.
// The certificate of a server in a bay has the name of its process.
func (r *Request) Caller() cluster.Caller {
	var addr netip.Addr
	if peer, ok := r.conn.sock.RemoteAddr().(interface{ AddrPort() netip.AddrPort }); ok {
		addr = peer.AddrPort().Addr()
	}
	return cluster.NewCaller(r.conn.remote, addr)
}
