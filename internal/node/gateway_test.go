package node

import (
	"crypto/tls"
	"net"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

func TestNBDTakesTLS12FromWorkstationsOnly(t *testing.T) {
	ca, err := pki.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(name string, role cluster.Role) *pki.Credentials {
		c, err := ca.Issue(cluster.Identity{Name: name, Role: role})
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	gateway := issue("g1", cluster.Gateway)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	for role, admitted := range map[cluster.Role]bool{cluster.Client: true, cluster.Server: false} {
		config := issue("x", role).ClientTLS(gateway.Identity())
		config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		go func() {
			if far, err := tls.Dial("tcp", l.Addr().String(), config); err == nil {
				_ = far.Close()
			}
		}()
		near, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		err = tls.Server(near, workstationsOnly(gateway.ServerTLS())).Handshake()
		if _ = near.Close(); (err == nil) != admitted {
			t.Errorf("a %s's handshake gave %v", role, err)
		}
	}
}
