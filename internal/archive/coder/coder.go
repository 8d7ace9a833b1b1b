// Package coder is a gateway's part in archives. It reads them for clients, decoding round a shard that is late, bad or gone.
// And it takes the leader's steps in encoding, rebuilding and checking a set, since a gateway has links to every server.
//
// No right answer rests on its records being fresh: each read names the digest of its shard, which never changes.
package coder

import (
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/gateway/hedge"
	"causeway/internal/transport/link"
)

// Coder is one gateway's.
type Coder struct {
	link   *link.Node
	counts counters
	maps   rowMaps
	// in and out pace the steps' reads and writes.
	in, out window

	mu   sync.Mutex
	view *member.View
	// readable has the archives that clients may read.
	readable map[cluster.VolumeID]cluster.ArchiveOrigin
	sets     map[cluster.SetID]*cluster.ShardSet
	policy   hedge.Policy
	// racing has, by server, the late reads that are being decoded too.
	racing  map[cluster.NodeID][]*fetch
	parties map[partyKey]*party
	// decodedAt is when a client's read last was.
	decodedAt time.Time
}

// New returns a coder that knows of no archive.
func New(l *link.Node) *Coder {
	return &Coder{link: l, view: &member.View{}, readable: map[cluster.VolumeID]cluster.ArchiveOrigin{},
		sets: map[cluster.SetID]*cluster.ShardSet{}, racing: map[cluster.NodeID][]*fetch{}, parties: map[partyKey]*party{}}
}

// Apply takes a delta from the managers.
func (c *Coder) Apply(view *member.View, d *cluster.Delta) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.view = view
	if d.Full {
		clear(c.sets)
		clear(c.readable)
	}
	for _, set := range d.Sets {
		c.sets[set.ID] = set
	}
	for _, v := range d.Volumes {
		for _, a := range v.Archives {
			if delete(c.readable, a.ID); a.Readable() {
				c.readable[a.ID] = a.ArchiveOrigin
			}
		}
	}
	if len(d.DeletedVolumes) == 0 {
		return
	}
	deleted := map[cluster.VolumeID]bool{} // an archive that is destroyed is among them
	for _, id := range d.DeletedVolumes {
		deleted[id] = true
	}
	maps.DeleteFunc(c.readable, func(_ cluster.VolumeID, a cluster.ArchiveOrigin) bool { return deleted[a.ID] || deleted[a.Volume] })
	maps.DeleteFunc(c.sets, func(id cluster.SetID, _ *cluster.ShardSet) bool { return deleted[id.Archive()] })
}

// locate returns the set with a byte of an archive. The code is NoRoute for one whose record is lacking.
func (c *Coder) locate(volume, archive cluster.VolumeID, offset int64) (_ *cluster.ShardSet, shard int, inShard int64, _ wire.Code) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, found := c.readable[archive]
	if !found || a.Volume != volume {
		return nil, 0, 0, wire.NotFound
	}
	index, shard, inShard := a.Code.Locate(offset)
	if offset < 0 || index >= a.Sets() {
		return nil, 0, 0, wire.Invalid
	}
	set := c.sets[cluster.SetOf(archive, index)]
	if set == nil || !set.Checked {
		return nil, 0, 0, wire.NoRoute
	}
	return set, shard, inShard, wire.OK
}

// server is a shard's, as far as this gateway knows. Both fields are nil if it does not.
type server struct {
	*cluster.Node
	peer *link.Peer
}

func (c *Coder) server(view *member.View, id cluster.NodeID, lane link.Lane) server {
	n := view.Node(id)
	if n == nil || n.Removed {
		return server{}
	}
	return server{n, c.link.Peer(n.Name, lane)}
}

// gone reports whether the log expects no answer from the server.
func (s server) gone() bool { return s.Node == nil || s.Down || s.Failed }

// silent reports whether it owes an answer, and nothing explains that.
func (s server) silent() bool { return s.Node == nil || s.peer.Owes() && s.peer.Evidence().Suspect() }

func (c *Coder) currentView() *member.View {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view
}

// reply is a server's answer to a wire.ShardRead. Its data must be released.
type reply struct {
	shard int
	code  wire.Code
	timed wire.Timed
	bad   wire.Blocks
	data  buf.Buf
	// access is the header of a wire.Rejudge.
	access []byte
}

func (r reply) sound() bool { return r.code == wire.OK && r.bad == wire.Blocks{} }

func parseReply(shard int, length int64, code wire.Code, header []byte, body buf.Buf) reply {
	r := reply{shard: shard, code: code}
	switch {
	case code == wire.Rejudge:
		r.access = slices.Clone(header)
	case code != wire.OK:
	case int64(len(body.B)) != length:
		r.code = wire.Invalid
	default:
		if r.timed, r.bad, r.code = wire.ParseShardReply(header); r.code == wire.OK {
			r.data = body.Retain()
		}
	}
	return r
}
