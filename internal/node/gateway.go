package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/stream"
	"causeway/internal/gateway"
	"causeway/internal/node/host"
)

func (p *process) runGateway(ctx context.Context) error {
	buf.Skew()
	backend, budget := newJoining(ctx), core.NewBudget(p.log)
	frontEnds, err := p.gatewayFrontEnds(backend, budget)
	if err != nil {
		return err
	}
	p.health.registry.MustRegister(backoffCollector(budget.Sockets))
	served := make(chan error, 1)
	go func() { served <- host.ServeAll(ctx, frontEnds) }() // a client is not left to hang while there is no leader
	portal := gateway.Portal{Address: p.settings.ISCSIPortal, Holds: heldBy(frontEnds[len(frontEnds)-1].Listener)}
	g, err := gateway.Start(ctx, gateway.Config{Link: p.link, Self: p.settings.Self, Managers: p.managers, Portal: portal, Procs: &p.procs, Log: p.log})
	if err != nil {
		return err
	}
	defer g.Close()
	backend.serve(g)
	p.joined(g)
	return <-served
}

func (p *process) gatewayFrontEnds(backend *joining, budget *core.Budget) ([]host.FrontEnd, error) {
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
		Advertise: backend.advertised,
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

// heldBy returns a test of whether connections to an address reach a listener now. A floating address comes and goes.
func heldBy(l net.Listener) func(netip.AddrPort) bool {
	return func(portal netip.AddrPort) bool {
		own, _ := netip.ParseAddrPort(l.Addr().String())
		if !own.Addr().IsUnspecified() || own.Port() != portal.Port() {
			return own == portal
		}
		local, _ := net.InterfaceAddrs() // at worst an initiator is sent back here, and tries again
		return slices.ContainsFunc(local, func(a net.Addr) bool {
			network, err := netip.ParsePrefix(a.String())
			return err == nil && network.Addr() == portal.Addr()
		})
	}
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
