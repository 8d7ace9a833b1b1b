package nbdclient

import (
	"context"
	"net"
	"net/netip"
	"strings"
)

// HostTag returns a tag that all the clients at one address share, as they would share that address.
func HostTag(address string) string {
	return "at-" + strings.NewReplacer(":", "-", "%", "-").Replace(address)
}

// Tagged returns a volume's export for a connection, with its host's tag if it has an address and no tag yet. Such a client may return after a lost connection.
func Tagged(volume string, conn net.Conn) string {
	local, ok := conn.LocalAddr().(interface{ AddrPort() netip.AddrPort })
	simulated, _ := conn.(interface{ PeerProcess() string })
	onSocket := !ok || simulated != nil && simulated.PeerProcess() != ""
	if onSocket || strings.Contains(volume, "/") {
		return volume
	}
	return volume + "/" + HostTag(local.AddrPort().Addr().Unmap().String())
}

// DialTagged opens a volume over TCP, with its host's tag.
func DialTagged(ctx context.Context, addr, volume string) (*Client, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return Connect(ctx, conn, Tagged(volume, conn), Options{})
}
