package sim

import (
	"net/netip"
	"strings"

	"causeway/internal/gateway"
)

// PortalOf returns the address that stands for a gateway's iSCSI port in a redirect. Nothing can dial it.
func PortalOf(name string) netip.AddrPort {
	return netip.MustParseAddrPort("192.0.2." + strings.TrimPrefix(name, "g") + ":3260")
}

func (c *Cluster) portal(name string) gateway.Portal {
	if !c.Portals.Load() {
		return gateway.Portal{}
	}
	return gateway.Portal{Address: PortalOf(name), Holds: func(at netip.AddrPort) bool { return at == PortalOf(name) }}
}
