package server

import (
	"sync"
	"sync/atomic"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// access keeps data from a client that was shut out after its gateway let its read in. That gateway may be behind
// the log, or the read may have waited out a cut. The server does not know the client, so it sends the gateway
// what it has missed. No manager takes part, and the gateway's other clients lose only a round trip.
type access struct {
	lists   sync.Map // from cluster.VolumeID to *accessLists
	revoked atomic.Pointer[revocations]
}

type accessLists struct {
	changed          cluster.Epoch
	readers, writers []string
}

type revocations struct {
	cluster.Revocations
	extent uint64
}

func (a *access) learn(d *cluster.Delta) {
	for _, v := range d.Described {
		a.lists.Store(v.ID, &accessLists{v.Dates.Listed, v.Readers, v.Writers})
	}
	for _, id := range d.DeletedVolumes {
		a.lists.Delete(id)
	}
	if d.Revoked != nil {
		a.revoked.Store(&revocations{*d.Revoked, d.Revoked.Extent()})
	}
}

// missedBy returns what a read's gateway did not know, if anything. It is
// asked once the data has been read, so no write that came after the news gets out.
func (a *access) missedBy(io *wire.IO) (news wire.Access, missed bool) {
	if io.Op.Writes() || io.Judged.Epoch == 0 {
		return news, false
	}
	news.Judged = io.Judged
	found, _ := a.lists.Load(io.Unit.Volume())
	if l, _ := found.(*accessLists); l != nil && l.changed > io.Judged.Epoch {
		news.Judged.Epoch, news.Readers, news.Writers = l.changed, l.readers, l.writers
	}
	if r := a.revoked.Load(); r != nil && r.extent > io.Judged.Revoked {
		news.Judged.Revoked, news.Revoked = r.extent, r.Revocations
	}
	return news, news.Judged != io.Judged
}
