package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// ErrNotOpen is the same for a volume that is missing and for one that the client may not read, so that names cannot be probed.
var ErrNotOpen = fmt.Errorf("%w, or access denied", frontend.ErrUnknownExport)

// caller is a client of the gateway's own.
type caller struct {
	cluster.Caller
	tag string // which access lists do not go by
}

func callerOf(c frontend.ClientInfo) cluster.Caller {
	credential := c.Credential
	if c.Certificate != nil {
		credential, _ = pki.CredentialOf(c.Certificate) // one that names nobody still has a serial number
	}
	return cluster.NewCaller(credential, c.Addr)
}

// identity is what the log knows an owner by.
func (c caller) identity() string {
	switch name := c.Credential.Name; {
	case c.tag != "":
		return cluster.Tagged(name, c.tag)
	case name != "":
		return name
	}
	return c.Addr.String()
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
	name, err := ExportFor(export, client)
	if err != nil {
		return nil, err
	}
	who := caller{callerOf(client), name.Tag}
	if err := g.turnsAway(who, client.Session); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, OpenWait)
	defer cancel()
	defer g.callers.add(who.identity(), name.Volume)()
	v, readOnly, err := g.lookUp(ctx, name.Volume, name.Snapshot, who.Caller)
	switch {
	case errors.Is(err, wire.NotFound), errors.Is(err, errUnlisted):
		return nil, ErrNotOpen
	case errors.Is(err, wire.Denied):
		return nil, frontend.ErrDenied
	case err != nil:
		return nil, Unsettled(name.Volume)
	}
	readOnly = readOnly || client.Viewer
	var w *Writer
	if !readOnly {
		if w, err = g.openWriter(ctx, v.Volume, who, client.Session, name); err != nil {
			return nil, err
		}
	}
	e := &guarded{export: g.pipeline.newExport(name, *v, w, client.Session, false), g: g, who: who, read: true, write: !readOnly}
	e.traffic.Open(time.Now(), wire.Use{Volume: v.Name, Client: who.identity()}, &e.meter, e)
	e.reader, e.identity = &e.who.Caller, who.identity()
	opened := v.Name
	if name.Snapshot != "" {
		opened = cluster.SnapshotExport(v.Name, name.Snapshot)
	}
	e.access = accessOf(g.pipeline.log, who.Caller, who.identity(), opened, v.ID, w != nil)
	if client.Certificate != nil {
		e.expiry = time.AfterFunc(time.Until(client.Certificate.NotAfter), func() {
			g.pipeline.log.Warn("hung up on a client whose credential has expired", "client", who.identity(), "volume", v.Name)
			client.Session.HangUp()
		})
	}
	g.connections.change(func() { g.connections.open[e], g.connections.connected[e] = struct{}{}, struct{}{} })
	if err := g.turnsAway(who, client.Session); err != nil { // again, now that it is listed: a drain or a removal either sees the client or stops it
		e.Withdraw()
		return nil, err
	}
	g.member.Report() // or a cut within the second would strand this client unseen
	return g.pipeline.listReader(ctx, e, v, name, who.identity(), direct{g.member, g})
}

// turnsAway says why the gateway takes no new client, if so.
func (g *Gateway) turnsAway(who caller, s frontend.Session) error {
	if g.retired.Load() {
		return errRetired
	}
	if err := g.redirect(s); err != nil {
		return err
	}
	if g.self().Draining {
		return errors.New("this gateway is being drained: connect to another")
	}
	return nil
}

// guarded applies changes of access, revocations and its certificate's expiry to a connection that is already open.
type guarded struct {
	*export
	g      *Gateway
	who    caller
	expiry *time.Timer // nil without a certificate
	access access

	read, write bool
}

// Close implements frontend.Export.
func (e *guarded) Close(orderly bool) {
	e.access.close(time.Now())
	e.unlist()
	e.session.AfterEnd(e.unguard)
	e.export.Close(orderly)
}

// Withdraw implements frontend.Export.
func (e *guarded) Withdraw() {
	e.unlist()
	e.unguard()
	e.export.Withdraw()
}

// unguard is called once the client can be sent no more of the volume's data.
func (e *guarded) unguard() {
	if e.expiry != nil {
		e.expiry.Stop()
	}
	e.g.connections.change(func() { delete(e.g.connections.connected, e) })
}

func (e *guarded) unlist() {
	e.g.connections.change(func() { delete(e.g.connections.open, e) })
	e.g.member.Report() // or its last report might show this client as stranded
}

// Submit implements frontend.Export.
func (e *guarded) Submit(req *frontend.Request) {
	if now := e.g.judged(); now != e.judged {
		if v := e.g.volume(e.volume.ID); v != nil {
			e.read, e.write = e.g.may(e.who.Caller, v)
		}
		e.judged = now
	}
	if !e.read || !e.write && req.Op.Writes() {
		if e.writer != nil {
			e.writer.turnedAway.Store(true)
		}
		e.count(req, wire.Denied, 0)
		req.Done(frontend.Denied)
		return
	}
	e.access.note(req)
	e.export.Submit(req)
}
