package server

import (
	"sync"
	"sync/atomic"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// access stops a client that was shut out after its gateway let its request in. That gateway may be behind
// the log, or the request may have waited out a cut. The server does not know the client, so it sends the gateway
// what it has missed. No manager takes part, and the gateway's other clients lose only a round trip.
type access struct {
	lists   sync.Map // from cluster.VolumeID to *accessLists
	revoked atomic.Pointer[revocations]
}

type accessLists struct {
	changed          cluster.Epoch
	readers, writers []string
	deleted          bool
}

type revocations struct {
	cluster.Revocations
	extent uint64
}

func (a *access) learn(d *cluster.Delta) {
	for _, v := range d.Described {
		a.lists.Store(v.ID, &accessLists{max(v.Dates.Listed, v.Trashed), v.Readers, v.Writers, v.InTrash})
	}
	for _, id := range d.DeletedVolumes {
		a.lists.Delete(id)
	}
	if d.Revoked != nil {
		a.revoked.Store(&revocations{*d.Revoked, d.Revoked.Extent()})
	}
}

// ChangedSince implements replica.Access. So it is asked at the moment that a write is ordered.
func (a *access) ChangedSince(io *wire.IO) bool {
	_, missed := a.missedBy(io)
	return missed
}

// missedBy returns what a request's gateway did not know, if anything. Of a read it is
// asked once the data has been read, so no write that came after the news gets out.
func (a *access) missedBy(io *wire.IO) (news wire.Access, missed bool) {
	if io.Judged.Epoch == 0 {
		return news, false
	}
	news.Judged = io.Judged
	found, _ := a.lists.Load(io.Unit.Volume())
	if l, _ := found.(*accessLists); l != nil && l.changed > io.Judged.Epoch {
		news.Judged.Epoch, news.Readers, news.Writers, news.Deleted = l.changed, l.readers, l.writers, l.deleted
	}
	if r := a.revoked.Load(); r != nil && r.extent > io.Judged.Revoked {
		news.Judged.Revoked, news.Revoked = r.extent, r.Revocations
	}
	return news, news.Judged != io.Judged
}
