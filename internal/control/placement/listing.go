package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// These caches have no writer of their own. Nothing can be asked about their life, so each is listed as lost from the start.

const (
	// maxViewerSessions bounds the sessions of one viewer that are told apart. Past that, no logout clears it.
	maxViewerSessions = 8
	// maxViewers keeps those who may only read from filling a client table.
	maxViewers = maxClientRecords / 2
)

// list takes a registration that asks only to be remembered.
func (t *txn) list(v *volume, q *wire.Register) (refusal wire.Refusal) {
	if q.Lists == wire.ListSnapshotReader {
		return t.listSnapshotReader(v, q)
	}
	t.editClientTable(v.Name, func(r clientTable) clientTable {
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
func (t *txn) listViewer(r clientTable, v *volume, q *wire.Register) (clientTable, wire.Refusal) {
	if v.Ownership.ownerName() == q.Writer.Identity { // which must be able to return
		return r, 0
	}
	own := clientRecord{Writer: q.Writer, Boot: q.Boot, Volume: v.ID, Viewer: true, Lost: true, Outdated: !v.Shared}
	sibling := func(e clientRecord) bool { return e.Viewer && e.Identity == own.Identity && e.Volume == v.ID }
	switch {
	case slices.ContainsFunc(r, func(e clientRecord) bool { return sibling(e) && (e.Token == 0 || e.Token == own.Token) }):
		return r, 0
	case r.count(sibling) >= maxViewerSessions:
		r, own.Token = r.forget(sibling), 0
	case len(r) >= maxClientRecords, r.count(func(e clientRecord) bool { return e.Viewer }) >= maxViewers:
		return r, wire.Crowded
	}
	return append(r, own), 0
}

// listTag vets and remembers the tag of a process on an attach's socket. Its cache may go on in another process, as a
// saved guest's does. The process owns the volume, and names its tags when it claims that, so that they stay current.
func (t *txn) listTag(r clientTable, v *volume, q *wire.Register) (clientTable, wire.Refusal) {
	t.p.Generation++
	own := tagRecord(v, q.Writer, q.Boot)
	own.Generation = t.p.Generation
	// Only a process that connected before the upgrade was finished can be outdated already. It has its export, whatever the answer.
	if slices.ContainsFunc(r, func(e clientRecord) bool { return e.Process && e.Token == q.Writer.Token && v.outdates(e) }) {
		own.Outdated = true
		return append(r.forget(func(e clientRecord) bool { return e.Lost && e.alike(own) }), own), wire.Interrupted
	}
	if o := &v.Ownership; !v.Shared && len(o.Writers) > 0 && o.Writers[0].Token != q.Writer.Token { // its writes would go unnoticed
		return r, wire.Owned
	}
	refusal := t.vetTag(r, v, q)
	switch {
	case refusal != 0, slices.ContainsFunc(r, func(e clientRecord) bool { return e.Lost && e.alike(own) }):
		return r, refusal
	case len(r) >= maxClientRecords:
		return r, wire.Crowded
	}
	return append(r.forget(own.outlives), own), 0
}

func tagRecord(v *volume, w cluster.Writer, mount cluster.Nonce) clientRecord {
	own := clientRecord{Writer: w, Boot: mount, Volume: v.ID, SharedWriter: v.Shared, Lost: true, OnSocket: true}
	own.Token = 0
	own.part()
	return own
}

// listOwnersTags lists those tags of a new owner that a restore or an operator has made the log forget. They are current, since it has just written.
func (r clientTable) listOwnersTags(v *volume, tags []string) clientTable {
	for _, identity := range tags { // no entry before level 7 has any
		if !slices.ContainsFunc(r, func(e clientRecord) bool { return e.Identity == identity }) && len(r) < maxClientRecords {
			r = append(r, tagRecord(v, cluster.Writer{Identity: identity}, 0))
		}
	}
	return r
}

// mayBeConnected reports whether a cache that is listed as lost from the start may still have its connection.
// The log does not know which process of a socket has a tag. So any counts. Nor does it know when the last of a viewer's many sessions ends.
// A process that lives can lose its client record, so the gateways' word for its host counts too.
func (t *txn) mayBeConnected(v *volume, c *Release) func(clientRecord) bool {
	hosts := map[string]bool{}
	for _, e := range t.p.ClientTables[v.Name] {
		if e.Process && !t.lost(e) {
			hosts[e.Identity] = true
		}
	}
	return func(e clientRecord) bool {
		viewing := e.Viewer && (e.Token == 0 || !e.Dropped && (e.Attach || t.runs(e.Writer)))
		host := cluster.Principal(e.Identity)
		return v.openedBy(e) && (viewing || e.OnSocket && (hosts[host] || c.sees(host)))
	}
}

// hasTagsOf reports whether a host's socket has listed tags besides some. Its processes' client records are all that shows those to be connected.
func (r clientTable) hasTagsOf(host string, besides []string) bool {
	return slices.ContainsFunc(r, func(e clientRecord) bool {
		return e.OnSocket && cluster.Principal(e.Identity) == host && !slices.Contains(besides, e.Identity)
	})
}

// vetTag refuses the tag of a process that may have its cache from before another's write.
func (t *txn) vetTag(r clientTable, v *volume, q *wire.Register) wire.Refusal {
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
