package workstation

import (
	"cmp"
	"os"

	"causeway/internal/cluster"
	"causeway/internal/gateway"
)

// place is the same after a reboot, and differs between two attaches that run at once.
func (o Options) place() cluster.Nonce {
	host, _ := os.Hostname() // without it, another host's attach may be taken for this one's successor
	return gateway.NonceFor(host + " " + cmp.Or(o.Listen, o.ISCSI))
}
