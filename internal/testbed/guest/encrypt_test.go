//go:build guest

package guest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

// TestAServerRunsOnAnEncryptedDisk follows docs/security.md in a guest, which is one of a site's two servers.
// What a client writes must not be legible on that disk, and must come back from it alone after a power cut.
func TestAServerRunsOnAnEncryptedDisk(t *testing.T) {
	needTools(t)
	t.Parallel()
	if os.Getenv(insideVariable) == "" {
		runInNamespaces(t)
		return
	}
	s, disk := newSite(t), filepath.Join(t.TempDir(), "disk")
	s.start("s2", "g2")
	s.causeway("credential", "issue", "server", "s2")
	s.sh("truncate --size 1G " + disk)
	m := newMachine(t, "s2", debian(t), ",hostfwd=tcp:172.16.9.1:7400-10.1.0.1:7400")
	m.roams, m.more = true, []string{"-drive", "if=virtio,format=raw,cache=unsafe,file=" + disk}
	run(t, "cp", s.program+".deb", filepath.Join(s.dir, "credentials/s2.pem"), m.shared)
	m.boot()
	guide, route := &studio{T: t, way: attach}, "ip route add default via 10.255.0.1"
	m.sh(route, "dpkg --force-unsafe-io --install causeway.deb", strings.Replace(guide.block("encrypt"), "/dev/sdb", "/dev/vdb", 1),
		appendTo("/etc/causeway/server.toml", `credential = "server.pem"
			address = "172.16.9.1:7400"
			listen = [":7400"]
			rack = "s2"
			dir = "/var/lib/causeway/server"
			managers = [{ name = "m1", address = "172.16.0.1:7400" }]`),
		strings.Replace(guide.block("start"), "name=m1 role=manager", "name=s2 role=server", 1), "sync")

	s.await("the volume is made", func() bool {
		return exec.Command(s.program, "--dir", s.dir, "volume", "create", "masters", "--size", "32MiB", "--open").Run() == nil
	})
	s.qemuIO("write -P 0x5a 0 256k")
	s.await("both copies are current", s.isWhole)
	if stored, err := os.ReadFile(disk); err != nil || bytes.Contains(stored, bytes.Repeat([]byte{0x5a}, 64)) {
		t.Fatalf("the data is legible on the disk, or that cannot be read: %v", err)
	}

	m.sh("mv /etc/cryptsetup-keys.d /root/keys", "sed -i 's/luks,/luks,headless,/' /etc/crypttab", "sync /etc /etc/crypttab")
	m.pullPlug()
	m.boot()
	m.sh(route, "! systemctl is-active causeway-server && ! mountpoint /var/lib/causeway/server && [[ -z $(ls /var/lib/causeway/server) ]]")
	m.sh("mv /root/keys /etc/cryptsetup-keys.d", "systemctl reset-failed", "systemctl start systemd-cryptsetup@causeway causeway-server")
	s.await("the server is back", s.isWhole)
	s.qemuIO("read -P 0x5a 0 256k")
	must(t, s.nodes["s1"].Process.Kill())
	s.qemuIO("read -P 0x5a 0 256k")
}

// qemuIO runs one command on the volume, on the first gateway's machine.
func (s *site) qemuIO(command string) {
	s.Helper()
	s.sh(fmt.Sprintf("ip netns exec g1 qemu-io -f raw -c '%s' nbd://127.0.0.1/masters", command))
}

// isWhole reports whether every unit has two current copies in reach.
func (s *site) isWhole() bool {
	var status admin.Status
	must(s.T, json.Unmarshal([]byte(s.causeway("status", "--json")), &status))
	return status.Units == admin.UnitCounts{Total: 2} && len(status.Verdicts) == 0
}
