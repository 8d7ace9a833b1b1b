package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend/nbd"
	"causeway/internal/gateway"
)

func (p *process) runGateway(ctx context.Context) error {
	l, err := p.listen("nbd.listen", p.settings.NBD.Listen)
	if err != nil {
		return err
	}
	if err := p.settings.CheckNBDAddress(l.Addr().String()); err != nil { // only now is an inherited socket's address known
		return p.settings.Blame("nbd.listen", err)
	}
	backend := newJoining(ctx)
	s := &nbd.Server{Backend: backend, Procs: &p.procs, Log: p.log}
	if p.settings.NBD.TLS {
		s.TLS = workstationsOnly(p.settings.Credentials.ServerTLS())
	}
	if allowed := p.settings.Allowed; len(allowed) > 0 {
		s.Admit = func(ip netip.Addr) bool {
			return slices.ContainsFunc(allowed, func(n netip.Prefix) bool { return n.Contains(ip.Unmap().WithZone("")) })
		}
	}
	served := make(chan error, 1)
	go func() { served <- s.Serve(ctx, l) }() // a client is not left to hang while there is no leader
	g, err := gateway.Start(ctx, gateway.Config{Link: p.link, Self: p.settings.Self, Managers: p.managers, Log: p.log})
	if err != nil {
		return err
	}
	defer g.Close()
	backend.serve(g)
	p.joined(g)
	return <-served
}

// workstationsOnly keeps a node's or an operator's credential from opening volumes.
func workstationsOnly(config *tls.Config) *tls.Config {
	config.MinVersion = tls.VersionTLS12 // the NBD specification demands it
	config.VerifyConnection = func(state tls.ConnectionState) error {
		id, err := pki.IdentityOf(state.PeerCertificates[0])
		if err == nil && id.Role != cluster.Client {
			return fmt.Errorf("%s %s is not a workstation: NBD needs a credential from `causeway credential issue client NAME`", id.Role, id.Name)
		}
		return err
	}
	return config
}
