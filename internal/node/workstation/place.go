package workstation

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/gateway"
)

// machineIDFile tells hosts with one name apart. Windows, macOS and some containers have none.
var machineIDFile = "/etc/machine-id"

// place is the same after a reboot, and differs between two attaches that run at once.
func (o Options) place() cluster.Nonce {
	machine, _ := os.ReadFile(machineIDFile)
	host, _ := os.Hostname() // without these, another host's attach may be taken for this one's successor
	listen := cmp.Or(o.Listen, o.ISCSI)
	if path, isUnix := strings.CutPrefix(listen, "unix:"); isUnix {
		absolute, err := filepath.Abs(path)
		if err != nil {
			return cluster.NewNonce() // so it is nobody's successor
		}
		listen = "unix:" + absolute
	}
	return gateway.NonceFor(string(machine) + host + " " + listen)
}
