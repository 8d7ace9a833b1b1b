package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/stream"
	"causeway/internal/gateway"
	"causeway/internal/node/host"
)

func (p *process) runGateway(ctx context.Context) error {
	backend, budget := newJoining(ctx), core.NewBudget(p.log)
	frontEnds, err := p.gatewayFrontEnds(backend, budget)
	if err != nil {
		return err
	}
	p.health.registry.MustRegister(backoffCollector(budget.Sockets))
	served := make(chan error, 1)
	go func() { served <- host.ServeAll(ctx, frontEnds) }() // a client is not left to hang while there is no leader
	g, err := gateway.Start(ctx, gateway.Config{Link: p.link, Self: p.settings.Self, Managers: p.managers, Log: p.log})
	if err != nil {
		return err
	}
	defer g.Close()
	backend.serve(g)
	p.joined(g)
	return <-served
}

func (p *process) gatewayFrontEnds(backend frontend.Backend, budget *core.Budget) ([]host.FrontEnd, error) {
	l, err := p.listenForClients("nbd.listen", p.settings.NBD.Listen, p.settings.CheckNBDAddress)
	if err != nil {
		return nil, err
	}
	s := &nbd.Server{Backend: backend, Admit: within(p.settings.Allowed), Procs: &p.procs, Budget: budget, Log: p.log}
	if p.settings.NBD.TLS {
		s.TLS = workstationsOnly(p.settings.Credentials.ServerTLS())
	}
	frontEnds := []host.FrontEnd{{Serve: s.Serve, Listener: l}}
	if p.settings.ISCSI.Listen == "" {
		return frontEnds, nil
	}
	target := &iscsi.Server{
		Backend: backend, CHAP: p.settings.CHAPKey, Admit: within(p.settings.ISCSIAllowed), Procs: &p.procs, Budget: budget, Log: p.log,
	}
	l, err = p.listenForClients("iscsi.listen", p.settings.ISCSI.Listen, p.settings.CheckISCSIAddress)
	return append(frontEnds, host.FrontEnd{Serve: target.Serve, Listener: l}), err
}

func (p *process) listenForClients(key, address string, check func(address string) error) (net.Listener, error) {
	l, err := p.listen(key, address)
	if err != nil {
		return nil, err
	}
	if err := check(l.Addr().String()); err != nil { // only now is an inherited socket's address known
		return nil, p.settings.Blame(key, err)
	}
	return l, stream.CapSegments(l)
}

// within admits the addresses in some networks. With none it admits all.
func within(networks []netip.Prefix) func(netip.Addr) bool {
	return func(ip netip.Addr) bool {
		return len(networks) == 0 || slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Contains(ip.Unmap().WithZone("")) })
	}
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
