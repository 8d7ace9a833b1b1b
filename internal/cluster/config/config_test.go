package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

const (
	managers = `managers = [
  { name = "m1", address = "10.0.0.1:7400" },
  { name = "m2", address = "10.0.0.2:7400" },
]
`
	serverFile = `credential = "server.pem"
address = "10.0.1.1:7400"
rack = "r1"
dir = "data"
capacity = "12TB"
` + managers
	gatewayFile = `credential = "gateway.pem"
address = "10.0.2.1:7400"
` + managers + `[nbd]
listen = ":10809"
allow = ["10.1.0.0/16",
  "10.2.0.9"]
`
)

// load reads settings from a directory that holds a credential for each role.
func load(t *testing.T, role cluster.Role, text string) (*Node, error) {
	t.Helper()
	dir := t.TempDir()
	ca, err := pki.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range pki.Roles {
		c, err := ca.Issue(cluster.Identity{Name: string(r[:1]) + "1", Role: r})
		if err == nil {
			err = c.Save(filepath.Join(dir, string(r)+".pem"))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(dir, "node.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadNode(path, role)
}

func TestSettingsAsEditorsSaveThem(t *testing.T) {
	windows := strings.ReplaceAll(serverFile, "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain": serverFile, "CRLF": windows, "BOM": "\uFEFF" + windows, "UTF-16": wide,
		"Latin-1 comment": "# caf\xe9\n" + serverFile, "no last newline": strings.TrimSpace(serverFile),
	} {
		n, err := load(t, cluster.Server, text)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if n.Self.Name != "s1" || n.Self.Rack != "r1" || n.CapacityBytes != 12e12 || len(n.Managers) != 2 || n.Dir != filepath.Join(filepath.Dir(n.Credential), "data") {
			t.Errorf("%s reads as %+v", name, n)
		}
	}
}

func TestAServersMachineIsItsHostUnlessNamed(t *testing.T) {
	for want, text := range map[string]string{
		"10.0.1.1": serverFile,
		"store1":   "machine = \"store1\"\n" + serverFile,
		"s1":       strings.ReplaceAll(serverFile, "10.0.", "127.0."),
	} {
		n, err := load(t, cluster.Server, text)
		if err != nil || n.Self.Machine().Name != want {
			t.Errorf("want the machine %s, got %+v, %v", want, n, err)
		}
	}
}

func TestBadSettingIsNamedWithItsLine(t *testing.T) {
	files := map[cluster.Role]string{cluster.Server: serverFile, cluster.Gateway: gatewayFile}
	for _, c := range []struct {
		role           cluster.Role
		old, new, want string
	}{
		{cluster.Server, "rack =", "rak =", `node.toml:3: unknown setting "rak"`},
		{cluster.Server, `"r1"`, "r1", "node.toml:3: "},
		{cluster.Server, `"r1"`, "1", "node.toml:3: expected text in quotes"},
		{cluster.Server, `"r1"`, `"r 1"`, "node.toml:3: rack: "},
		{cluster.Server, `rack = "r1"`, "", "node.toml: rack: missing"},
		{cluster.Server, `dir = "data"`, `rack = "r2"`, "node.toml:4: "},
		{cluster.Server, "12TB", "12 bananas", "node.toml:5: capacity: "},
		{cluster.Server, "12TB", "12", "node.toml:5: capacity: 12 leaves no space"},
		{cluster.Server, "10.0.1.1:7400", "0.0.0.0:7400", "node.toml:2: address: others cannot dial"},
		{cluster.Server, "10.0.1.1:7400", "10.0.1.300:7400", "node.toml:2: address: "},
		{cluster.Server, "10.0.0.2:7400", "10.0.0.2:74000", "node.toml:8: managers.address: "},
		{cluster.Server, `"m2"`, `"m1"`, "node.toml:8: managers.name: m1 is listed twice"},
		{cluster.Server, `{ name = "m2"`, `{ nom = "m2"`, "node.toml:8: unknown setting"},
		{cluster.Server, managers, "[[managers]]\nname = 'm1'\naddress = 'a:1'\n[[managers]]\nname = 'm2'\n", "node.toml:9: managers.address: "},
		{cluster.Server, "server.pem", "gateway.pem", "node.toml:1: credential: "},
		{cluster.Server, "server.pem", "absent.pem", "node.toml:1: credential: "},
		{cluster.Server, "credential", "version = 2\ncredential", "node.toml:1: version: "},
		{cluster.Server, managers, managers + "[nbd]\n", "node.toml:10: nbd: only a gateway"},
		{cluster.Server, managers, managers + "[log]\nlevel = 'loud'", "node.toml:11: log.level: "},
		{cluster.Gateway, "10.2.0.9", "10.2.0.0/33", "node.toml:10: nbd.allow: "},
		{cluster.Gateway, gatewayFile[strings.Index(gatewayFile, "allow"):], "", "node.toml:8: nbd.listen: :10809 would let anyone"},
		{cluster.Gateway, gatewayFile[strings.Index(gatewayFile, "listen = \":10809"):], "allow = []", "node.toml:8: nbd.allow: the list is empty"},
		{cluster.Server, managers, managers + "[iscsi]\n", "node.toml:10: iscsi: only a gateway"},
		{cluster.Gateway, "[nbd]", "[iscsi]\nlisten = ':3260'\n[nbd]", "node.toml:8: iscsi.listen: :3260 would let anyone"},
		{cluster.Gateway, "[nbd]", "[iscsi]\nlisten = ':3260'\nallow = []\n[nbd]", "node.toml:9: iscsi.allow: the list is empty"},
		{cluster.Gateway, "[nbd]", "[iscsi]\nallow = ['10.0.0.0/8']\n[nbd]", "iscsi.listen: missing"},
		{cluster.Gateway, "[nbd]", "[iscsi]\nlisten = ':3260'\nchap_key = 'node.toml'\n[nbd]", "is not a CHAP key"},
		{cluster.Gateway, "[nbd]", "[nbd]\ntls = true", "node.toml:8: nbd.tls: the credential names no host"},
		{cluster.Gateway, "[nbd]", "[nbd]\ntls = 'yes'", "node.toml:8: expected true or false"},
	} {
		_, err := load(t, c.role, strings.Replace(files[c.role], c.old, c.new, 1))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s -> %s gave %v, want %s", c.old, c.new, err, c.want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(serverFile)
	f.Add(gatewayFile)
	path := filepath.Join(f.TempDir(), "node.toml")
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := decode(path, new(NodeFile)); err != nil && !strings.HasPrefix(err.Error(), path) {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}
