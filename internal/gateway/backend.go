package gateway

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/member"
	"causeway/internal/frontend"
)

// caller is who wants a volume: a certificate's name, an address, or both.
type caller struct {
	name string
	addr netip.Addr
	cert *cluster.Credential
	tag  string // which access lists do not go by
}

func callerOf(c frontend.ClientInfo) caller {
	who := caller{addr: c.Addr.Unmap()}
	if c.Certificate != nil {
		cert, _ := pki.CredentialOf(c.Certificate) // one that names nobody still has a serial number
		who.name, who.cert = cert.Name, &cert
	}
	return who
}

// identity is what the log knows an owner by.
func (c caller) identity() string {
	switch {
	case c.tag != "":
		return cluster.Tagged(c.name, c.tag)
	case c.name != "":
		return c.name
	}
	return c.addr.WithZone("").String()
}

func (c caller) in(list []string) bool {
	return slices.ContainsFunc(list, func(entry string) bool {
		if network, err := netip.ParsePrefix(entry); err == nil {
			return network.Contains(c.addr)
		}
		return entry == c.name
	})
}

func (c caller) revokedIn(view *member.View) bool {
	return c.cert != nil && view.Revoked.Covers(*c.cert)
}

// may returns what the caller may do with the volume.
func (g *Gateway) may(c caller, v *cluster.Volume) (read, write bool) {
	if c.revokedIn(g.member.View()) {
		return false, false
	}
	write = len(v.Readers)+len(v.Writers) == 0 || c.in(v.Writers)
	return write || c.in(v.Readers), write
}

func (g *Gateway) lookUp(name exportName, client frontend.ClientInfo) (v *cluster.Volume, who caller, readOnly bool, err error) {
	who = callerOf(client)
	who.tag = name.tag
	if v = g.volumeNamed(name.volume); v == nil {
		return nil, who, false, frontend.ErrUnknownExport
	}
	read, write := g.may(who, v)
	if !read {
		return nil, who, false, frontend.ErrDenied
	}
	return v, who, !write, nil
}

// List implements frontend.Backend.
func (g *Gateway) List(client frontend.ClientInfo) (names []string) {
	who := callerOf(client)
	g.mu.RLock()
	defer g.mu.RUnlock()
	for name, v := range g.named {
		if read, _ := g.may(who, v); read {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Open implements frontend.Backend.
func (g *Gateway) Open(ctx context.Context, export string, client frontend.ClientInfo) (frontend.Export, error) {
	name, err := splitExport(export)
	if err != nil {
		return nil, err
	}
	v, who, readOnly, err := g.lookUp(name, client)
	if err != nil {
		return nil, err
	}
	if self := g.self(); self.Draining || self.Removed {
		return nil, errors.New("this gateway is being drained: connect to another")
	}
	var w *writer
	if !readOnly {
		if w, err = g.openWriter(ctx, *v, who, client.Session, name.own); err != nil {
			return nil, err
		}
	}
	e := &guarded{export: g.pipeline.newExport(*v, w, client.Session, false), g: g, who: who}
	g.connections.change(func() { g.connections.open[e] = struct{}{} })
	g.member.Report() // or a cut within the second would strand this client unseen
	return e, nil
}

// guarded applies changes of access, and revocations, to a connection that is already open.
type guarded struct {
	*export
	g   *Gateway
	who caller

	checkedIn   cluster.Epoch
	read, write bool
}

// Close implements frontend.Export.
func (e *guarded) Close(orderly bool) {
	e.unlist()
	e.export.Close(orderly)
}

// Withdraw implements frontend.Export.
func (e *guarded) Withdraw() {
	e.unlist()
	e.export.Withdraw()
}

func (e *guarded) unlist() {
	e.g.connections.change(func() { delete(e.g.connections.open, e) })
	e.g.member.Report() // or its last report might show this client as stranded
}

// Submit implements frontend.Export.
func (e *guarded) Submit(req *frontend.Request) {
	if epoch := cluster.Epoch(e.g.applied.Load()); epoch != e.checkedIn {
		if v := e.g.volume(e.volume.ID); v != nil {
			e.read, e.write = e.g.may(e.who, v)
		}
		e.checkedIn = epoch
	}
	if !e.read || !e.write && req.Op.Writes() {
		req.Done(frontend.Denied)
		return
	}
	e.export.Submit(req)
}
