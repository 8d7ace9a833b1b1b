package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// These caches have no writer of their own. Nothing can be asked about their life, so each is listed as lost from the start.

const (
	// MaxViewerSessions bounds the sessions of one viewer that are told apart. Past that, no logout clears it.
	MaxViewerSessions = 8
	// maxViewers keeps those who may only read from filling a client table.
	maxViewers = MaxClientRecords / 2
)

// list takes a registration that asks only to be remembered.
func (t Change) list(v Volume, q *wire.Register) (refusal wire.Refusal) {
	switch q.Lists {
	case wire.ListSnapshotReader:
		return t.listSnapshotReader(v, q)
	case wire.ListProcesses:
		return t.listProcesses(v, q)
	}
	t.EditClientTable(v.Name, func(r ClientTable) ClientTable {
		if q.Lists == wire.ListViewer {
			r, refusal = t.listViewer(r, v, q)
		} else {
			r, refusal = t.listTag(r, v, q)
		}
		return r
	})
	t.hashOldSharedWriters(v)
	return refusal
}

// listViewer remembers an initiator that is given a write-protected disk. Unlike an NBD client, it asks again whether
// it may write whenever it has reconnected. The log does not see the owner's further writes, so it is outdated at once.
// On a shared volume it is outdated only as a shared writer is.
func (t Change) listViewer(r ClientTable, v Volume, q *wire.Register) (ClientTable, wire.Refusal) {
	if v.Ownership.OwnerName() == q.Writer.Identity { // which must be able to return
		return r, 0
	}
	own := ClientRecord{Writer: q.Writer, Boot: q.Boot, Volume: v.ID, kind: viewer, state: lost}
	own.Outdated = !v.Shared
	sibling := func(e ClientRecord) bool { return e.kind == viewer && e.Identity == own.Identity && e.Volume == v.ID }
	switch {
	case slices.ContainsFunc(r, func(e ClientRecord) bool { return sibling(e) && (e.Token == 0 || e.Token == own.Token) }):
		return r, 0
	case r.count(sibling) >= MaxViewerSessions:
		r, own.Token = r.Forget(sibling), 0
	case len(r) >= MaxClientRecords, r.count(func(e ClientRecord) bool { return e.kind == viewer }) >= maxViewers:
		return r, wire.Crowded
	}
	return append(r, own), 0
}

// listTag vets and remembers the tag of a process on an attach's socket. Its cache may go on in another process, as a
// saved guest's does. The process owns the volume, and names its tags when it claims that, so that they stay current.
func (t Change) listTag(r ClientTable, v Volume, q *wire.Register) (ClientTable, wire.Refusal) {
	own := tagRecord(v, q.Writer, q.Boot)
	own.Generation = t.nextGeneration()
	// Only a process that connected before the upgrade was finished can be outdated already. It has its export, whatever the answer.
	if slices.ContainsFunc(r, func(e ClientRecord) bool {
		return e.kind == socketProcess && e.Token == q.Writer.Token && v.Outdates(e)
	}) {
		own.Outdated = true
		return append(r.Forget(func(e ClientRecord) bool { return e.ended() && e.alike(own) }), own), wire.Interrupted
	}
	if o := &v.Ownership; !v.Shared && len(o.Writers) > 0 && o.Writers[0].Token != q.Writer.Token { // its writes would go unnoticed
		return r, wire.Owned
	}
	refusal := t.vetTag(r, v, q)
	switch {
	case refusal != 0, slices.ContainsFunc(r, func(e ClientRecord) bool { return e.ended() && e.alike(own) }):
		return r, refusal
	case len(r) >= MaxClientRecords:
		return r, wire.Crowded
	}
	return append(r.Forget(own.outlives), own), 0
}

func tagRecord(v Volume, w cluster.Writer, mount cluster.Nonce) ClientRecord {
	own := ClientRecord{Writer: w, Boot: mount, Volume: v.ID, kind: socketTag}
	own.Token, own.SharedWriter = 0, v.Shared
	own.state = own.cleanEnd()
	return own
}

// listOwnersTags lists those tags of a new owner that a restore or an operator has made the log forget. They are current, since it has just written.
func (r ClientTable) listOwnersTags(v Volume, tags []string) ClientTable {
	for _, identity := range tags { // no entry before level 7 has any
		if !slices.ContainsFunc(r, func(e ClientRecord) bool { return e.Identity == identity }) && len(r) < MaxClientRecords {
			r = append(r, tagRecord(v, cluster.Writer{Identity: identity}, 0))
		}
	}
	return r
}

// mayBeConnected reports whether a cache that is listed as lost from the start may still have its connection.
// The log does not know which process of a socket has a tag. So any counts. Nor does it know when the last of a viewer's many sessions ends.
// A process that lives can lose its client record, so the gateways' word for its host counts too.
func (t Change) mayBeConnected(v Volume, c *Release) func(ClientRecord) bool {
	hosts := map[string]bool{}
	for _, e := range t.clients.ClientTables[v.Name] {
		if e.kind == socketProcess && !t.lost(e) {
			hosts[e.Identity] = true
		}
	}
	return func(e ClientRecord) bool {
		viewing := e.kind == viewer && (e.Token == 0 || e.state != dropped && (e.Attach || t.cluster.Runs(e.Writer)))
		host := cluster.Principal(e.Identity)
		return v.OpenedBy(e) && (viewing || e.kind == socketTag && (hosts[host] || c.sees(host)))
	}
}

// hasTagsOf reports whether a host's socket has listed tags besides some. Its processes' client records are all that shows those to be connected.
func (r ClientTable) hasTagsOf(host string, besides []string) bool {
	return slices.ContainsFunc(r, func(e ClientRecord) bool {
		return e.kind == socketTag && cluster.Principal(e.Identity) == host && !slices.Contains(besides, e.Identity)
	})
}

// vetTag refuses the tag of a process that may have its cache from before another's write.
func (t Change) vetTag(r ClientTable, v Volume, q *wire.Register) wire.Refusal {
	host, u := cluster.Principal(q.Writer.Identity), t.unlistedFor(v)
	if v.Ownership.ownedBy(cluster.Writer{Identity: host, Token: q.Writer.Token}) { // it has made the latest write
		return 0
	}
	// A restore knows only which host wrote last, and not under which of its tags.
	if u.refuses(q) && !slices.Contains(u.Cleared, host) {
		return wire.Unlisted
	}
	return t.vetListed(r, v, q).Refusal
}
