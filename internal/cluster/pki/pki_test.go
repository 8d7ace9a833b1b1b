package pki

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
)

var (
	s1 = cluster.Identity{Name: "s1", Role: cluster.Server}
	g1 = cluster.Identity{Name: "g1", Role: cluster.Gateway}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// shake returns the serial that the client saw, or why either end refused.
func shake(client, server *Credentials, want cluster.Identity) (string, error) {
	a, b := net.Pipe()
	c, s := tls.Client(a, client.ClientTLS(want)), tls.Server(b, server.ServerTLS())
	served := make(chan error)
	_ = a.SetDeadline(time.Now().Add(time.Minute)) // a pipe has no buffer, so an alert can meet a write
	go func() { served <- errors.Join(s.Handshake(), b.Close()) }()
	err := c.Handshake()
	_, _ = io.Copy(io.Discard, a)
	if err = errors.Join(err, a.Close(), <-served); err != nil {
		return "", err
	}
	return Serial(c.ConnectionState().PeerCertificates[0]), nil
}

func TestHandshakeProvesIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, foreign := must(NewCA()), must(NewCA())
		server, gateway, brief := must(ca.Issue(s1)), must(ca.Issue(g1)), must(ca.IssueFor(time.Hour, g1))
		workstation := cluster.Identity{Name: "w1", Role: cluster.Client}
		time.Sleep(2 * time.Hour)
		for name, c := range map[string]struct {
			client, server *Credentials
			want           cluster.Identity
			ok             bool
		}{
			"by name":            {gateway, server, s1, true},
			"by role":            {gateway, server, cluster.Identity{Role: cluster.Server}, true},
			"other name":         {gateway, server, cluster.Identity{Name: "s2", Role: cluster.Server}, false},
			"other role":         {gateway, server, cluster.Identity{Name: "s1", Role: cluster.Manager}, false},
			"foreign server":     {gateway, must(foreign.Issue(s1)), s1, false},
			"foreign client":     {must(newForeignClient(foreign, ca)), server, s1, false},
			"expired client":     {brief, server, s1, false},
			"expired server":     {server, brief, g1, false},
			"workstation serves": {gateway, must(ca.Issue(workstation)), workstation, false},
		} {
			if _, err := shake(c.client, c.server, c.want); (err == nil) != c.ok {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// newForeignClient trusts the cluster but is not of it, so that only the server can refuse.
func newForeignClient(issuer, trusted *CA) (*Credentials, error) {
	c, err := issuer.Issue(g1)
	if err == nil {
		c.roots.AddCert(trusted.Certificate())
	}
	return c, err
}

func TestRenewal(t *testing.T) {
	ca, path := must(NewCA()), filepath.Join(t.TempDir(), "s1.pem")
	save := func(c *Credentials) *Credentials {
		if err := c.Save(path); err != nil {
			t.Fatal(err)
		}
		return c
	}
	save(must(ca.Issue(s1)))
	running := must(Load(path))
	if must(running.Reload(path)) {
		t.Error("an unchanged file counted as renewed")
	}
	renewed := save(must(ca.Issue(s1)))
	if !must(running.Reload(path)) {
		t.Error("the renewal was missed")
	}
	for name, spoil := range map[string]func(){
		"another node":    func() { save(must(ca.Issue(g1))) },
		"another cluster": func() { save(must(must(NewCA()).Issue(s1))) },
		"half copied":     func() { save(must(ca.Issue(s1))); _ = os.Truncate(path, 900) },
		"open to a group": func() { save(must(ca.Issue(s1))); _ = os.Chmod(path, 0o640) },
		"open to all":     func() { save(must(ca.Issue(s1))); _ = os.Chmod(path, 0o644) },
	} {
		spoil()
		if _, err := running.Reload(path); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if got := must(shake(must(ca.Issue(g1)), running, s1)); got != Serial(renewed.Certificate()) {
		t.Errorf("the node shows serial %s", got)
	}
}

func TestKeyFilesArePrivate(t *testing.T) {
	ca, dir := must(NewCA()), filepath.Join(t.TempDir(), "keys")
	c := must(ca.Issue(g1))
	if err := errors.Join(ca.Save(filepath.Join(dir, "ca.pem")), c.Save(filepath.Join(dir, "g1.pem")), c.SaveForNBD(dir)); err != nil {
		t.Fatal(err)
	}
	for _, path := range append(must(filepath.Glob(dir+"/*")), dir) {
		if mode := must(os.Stat(path)).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
}
