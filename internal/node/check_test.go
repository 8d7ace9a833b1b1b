package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/transport/link"
)

// checked is a server's machine, with an authority for its neighbours.
type checked struct {
	*testing.T
	ca *pki.CA
}

func newChecked(t *testing.T) checked {
	t.Parallel()
	ca, err := pki.NewCA()
	c := checked{t, ca}
	c.must(err)
	return c
}

func (c checked) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c checked) port() net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.Cleanup(func() { _ = l.Close() })
	return l
}

// node takes links, and answers nothing.
func (c checked) node(name string, role cluster.Role) (_ *link.Node, address string) {
	creds, err := c.ca.Issue(cluster.Identity{Name: name, Role: role})
	c.must(err)
	n, l := link.New(link.Config{Self: creds.Identity(), Network: link.TCP{}, Security: link.TLS(creds), Log: slog.New(slog.DiscardHandler)}), c.port()
	c.Cleanup(n.Close)
	n.Serve(l)
	return n, l.Addr().String()
}

// settings are those of s1.
func (c checked) settings(address, manager string) *config.Node {
	creds, err := c.ca.Issue(cluster.Identity{Name: "s1", Role: cluster.Server})
	c.must(err)
	dir := c.TempDir()
	c.must(creds.Save(filepath.Join(dir, "s1.pem")))
	path := filepath.Join(dir, "server.toml")
	c.must(os.WriteFile(path, fmt.Appendf(nil, "credential = 's1.pem'\naddress = %q\nrack = 'r1'\ndir = 'data'\nmanagers = [{name = 'm1', address = %q}]\n", address, manager), 0o600))
	settings, err := config.LoadNode(path, cluster.Server)
	c.must(err)
	return settings
}

// eventually allows for a machine on which a handshake can outlast checkWait.
func (c checked) eventually(what string, check func(context.Context, *config.Node) error, settings *config.Node, holds func(error) bool) {
	c.Helper()
	var err error
	for range 10 {
		err = check(c.Context(), settings)
		if holds(err) {
			return
		}
	}
	c.Errorf("%s gives %v", what, err)
}

func says(text string) func(error) bool {
	return func(err error) bool { return err != nil && strings.Contains(err.Error(), text) }
}

func TestTheCheckRefusesARevokedCredential(t *testing.T) {
	c := newChecked(t)
	manager, address := c.node("m1", cluster.Manager)
	settings := c.settings(c.port().Addr().String(), address)
	if err := CheckRack(t.Context(), settings); !errors.Is(err, ErrNoManager) {
		t.Errorf("a manager that only gives no answer gives %v", err)
	}
	own, err := pki.CredentialOf(settings.Credentials.Certificate())
	c.must(err)
	manager.Revoke(cluster.Revocations{Serials: []string{own.Serial}})
	c.eventually("a revoked credential", CheckRack, settings, says("once it is revoked"))
}

func TestTheCheckRefusesAPortThatAnotherHas(t *testing.T) {
	c := newChecked(t)
	_, neighbour := c.node("s2", cluster.Server)
	stranger := c.port().Addr().String()
	onlyHealth := c.settings(neighbour, stranger)
	onlyHealth.Listen, onlyHealth.Health.Listen = []string{"127.0.0.1:0"}, stranger
	c.eventually("another server's port", CheckPorts, c.settings(neighbour, stranger), says("already in use"))
	c.eventually("another program's port", CheckPorts, c.settings(stranger, neighbour), says("already in use"))
	c.eventually("a port for health", CheckPorts, onlyHealth, says("already in use"))
}

func TestTheCheckPassesThePortsOfItsOwnRunningServer(t *testing.T) {
	c := newChecked(t)
	passes := func(err error) bool { return err == nil }
	_, own := c.node("s1", cluster.Server)
	silent := c.port().Addr().String()
	answering := c.settings(own, silent)
	answering.Health.Listen = silent
	c.eventually("one that answers", CheckPorts, answering, passes)

	paused := c.settings(silent, own)
	lock, err := disk.OS(paused.Dir).Lock()
	c.must(err)
	defer func() { _ = lock.Close() }()
	c.eventually("one that only has its folder", CheckPorts, paused, passes)
}
