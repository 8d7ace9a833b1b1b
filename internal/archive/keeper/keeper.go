// Package keeper is a storage server's part in archives: it stores shards, serves them, scrubs them and says what it has.
//
// A shard is a unit of the store that has no replica. It is complete once the versions of its chunks add up to the digest
// in its set's record (see package code), and only then does it answer reads. From then on nothing changes its content,
// so it needs no head, lease or witness.
//
// A keeper deletes a shard in two cases: the log has destroyed its archive, or the leader has just found all of its set
// elsewhere. Any other is kept, and reported as surplus.
package keeper

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/storage/resync"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// Host is what a keeper shares with the rest of its server.
type Host interface {
	Member() *member.Member
	// Spawn runs work that ends with the keeper's context.
	Spawn(func())
	// Read reads whole blocks of one chunk, and never blocks. Unless there is an error, done takes over the data.
	Read(id cluster.UnitID, offset int64, size int, done func(buf.Buf, store.CorruptError, error))
	// ReadDisk reads a chunk from the disk itself.
	ReadDisk(id cluster.UnitID, chunk int64) (buf.Buf, store.CorruptError, error)
	// DiskHung reports whether the disk has work, and finishes none. DiskAnswers reads a block from the disk itself, and reports whether that ended in time.
	DiskHung() bool
	DiskAnswers(id cluster.UnitID, offset int64) bool
	// Arrive takes note of a client's read, and Timed returns what goes with its answer.
	Arrive(call *link.Request, q *wire.ShardRead)
	Timed(call *link.Request) wire.Timed
	// Missed returns the changes of access to a volume that a read's gateway did not know of.
	Missed(cluster.VolumeID, wire.Judged) (_ wire.Access, missed bool)
}

// Keeper has one server's shards.
type Keeper struct {
	ctx   context.Context
	host  Host
	store *store.Store
	pacer *resync.Pacer
	log   *slog.Logger

	// mu guards the rest, and every shard. Nothing waits while holding it.
	mu       sync.Mutex
	self     cluster.NodeID
	asOf     cluster.Epoch
	archives map[cluster.VolumeID]cluster.ArchiveOrigin
	sets     map[cluster.SetID]*cluster.ShardSet // those that place a shard here
	shards   map[cluster.UnitID]*shard           // those that are stored or placed here
}

// shard is one's state. Once it is dropped, any that follows under its ID has another.
type shard struct {
	id cluster.UnitID
	// sum is the digest of what the store has, and rows counts its chunks. Both leave out the writes under way.
	sum  cluster.Digest
	rows int
	// salvaged counts the rows with lost blocks. See salvage.go.
	salvaged  int
	remainder cluster.Digest
	// writing has the rows that are being written.
	writing map[int]bool
	// complete is set once its digest is the record's, at a moment when nothing is being written.
	complete bool
	// bad has the rows that have failed a read. The scrub finds them again after a restart.
	bad map[int]bool
	// key is that of its label, or zero. labelling is set while one is being written.
	key       cluster.Nonce
	labelling bool
	dropped   bool
}

func (s *shard) markBad(row int) {
	if s.bad == nil {
		s.bad = map[int]bool{}
	}
	s.bad[row] = true
}

func (s *shard) markWriting(row int) {
	if s.writing == nil {
		s.writing = map[int]bool{}
	}
	s.writing[row] = true
}

// New finds the shards in a store. The keeper serves none until it has their records.
func New(ctx context.Context, host Host, st *store.Store, pacer *resync.Pacer, log *slog.Logger) *Keeper {
	k := &Keeper{ctx: ctx, host: host, store: st, pacer: pacer, log: log, archives: map[cluster.VolumeID]cluster.ArchiveOrigin{},
		sets: map[cluster.SetID]*cluster.ShardSet{}, shards: map[cluster.UnitID]*shard{}}
	for _, id := range st.Units() {
		if !id.IsShard() {
			continue
		}
		s := &shard{id: id, key: cluster.Nonce(k.version(id, labelRow)), remainder: cluster.Digest(k.version(id, remainderRow))}
		k.eachRow(id, func(row int, hash uint64) {
			if s.count(row, hash, 1); hash == code.Salvaged { // until a mend shows otherwise
				s.markBad(row)
			}
		})
		k.shards[id] = s
	}
	return k
}

// Serve answers calls, and starts the scrub.
func (k *Keeper) Serve(l *link.Node) {
	l.SizeReplies(wire.KindShardRead, replySize)
	l.Handle(wire.KindShardRead, k.handleRead)
	l.Handle(wire.KindShardWrite, k.handleWrite)
	link.Answer(l, wire.KindShardRows, k.answerRows)
	link.Answer(l, wire.KindShardStates, k.answerStates)
	link.Answer(l, wire.KindShardScrub, k.answerScrub)
	link.Answer(l, wire.KindShardSeal, k.answerSeal)
	link.Answer(l, wire.KindShardDrop, k.answerDrop)
	k.host.Spawn(k.scrub)
}

func (k *Keeper) version(id cluster.UnitID, row int) uint64 {
	version, _, _ := k.store.Chunk(id, int64(row)) // the index outlives a failed disk
	return uint64(version)
}

// eachRow visits the stored rows, in order.
func (k *Keeper) eachRow(id cluster.UnitID, visit func(row int, hash uint64)) {
	for region := range cluster.SetRows / store.RegionChunks {
		for i, version := range k.store.Versions(id, int64(region)) {
			if version != 0 {
				visit(region*store.RegionChunks+i, uint64(version))
			}
		}
	}
}

// Apply takes a delta from the managers. It reports whether that changed what the keeper reports.
func (k *Keeper) Apply(self cluster.NodeID, d *cluster.Delta) (news bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.self, k.asOf = self, d.Epoch
	if d.Full {
		clear(k.sets)
		clear(k.archives)
	}
	for _, v := range d.Described {
		for _, a := range v.Archives {
			k.archives[a.ID] = a.ArchiveOrigin
		}
	}
	for _, set := range d.Sets {
		k.adopt(set)
	}
	if d.Full || len(d.DeletedVolumes) > 0 {
		k.dropDestroyed(func(id cluster.VolumeID) bool {
			return slices.Contains(d.DeletedVolumes, id) || d.Destroyed != nil && d.Destroyed.Has(id)
		})
	}
	return len(d.Sets) > 0
}

func (k *Keeper) adopt(set *cluster.ShardSet) {
	delete(k.sets, set.ID)
	for i := range set.Servers {
		id := set.ID.Shard(i)
		if !set.Places(cluster.ShardAt{Shard: i, Server: k.self}) {
			continue
		}
		if k.shards[id] == nil {
			k.shards[id] = &shard{id: id}
		}
		k.sets[set.ID] = set
		k.settle(k.shards[id])
	}
}

// placed returns the record that places a shard here, or nil.
func (k *Keeper) placed(id cluster.UnitID) *cluster.ShardSet {
	setID, i := id.Shard()
	if set := k.sets[setID]; set != nil && set.Places(cluster.ShardAt{Shard: i, Server: k.self}) {
		return set
	}
	return nil
}

// foreign reports whether a shard has the label of another history's archive with the same ID.
func (s *shard) foreign(key cluster.Nonce) bool { return s.key != 0 && s.key != key }

// settle follows a change in a shard or its record. It reports whether the shard has just become complete.
func (k *Keeper) settle(s *shard) (completed bool) {
	set := k.placed(s.id)
	if set == nil || !set.Encoded() || s.dropped {
		return false
	}
	_, i := s.id.Shard()
	was, matches := s.complete, s.digest() == set.Digests[i] && !s.foreign(k.archives[s.id.Volume()].Key)
	s.complete = matches && (was || len(s.writing) == 0)
	if s.complete && set.Checked && s.key == 0 {
		k.label(s, set)
	}
	return s.complete && !was
}

// serving returns a complete shard with that digest, or nil. It may have moved away, unknown to the gateway that asks.
func (k *Keeper) serving(ref wire.ShardRef) *shard {
	if s := k.shards[ref.Unit]; s != nil && s.complete && s.digest() == ref.Digest {
		return s
	}
	return nil
}

func (k *Keeper) dropDestroyed(destroyed func(cluster.VolumeID) bool) {
	maps.DeleteFunc(k.archives, func(id cluster.VolumeID, _ cluster.ArchiveOrigin) bool { return destroyed(id) })
	maps.DeleteFunc(k.sets, func(id cluster.SetID, _ *cluster.ShardSet) bool { return destroyed(id.Archive()) })
	for id, s := range k.shards {
		if destroyed(id.Volume()) {
			k.drop(s)
		}
	}
}

// drop marks the shard before the store hears, so a read that finds it unmarked afterwards has not read zeros in its place.
func (k *Keeper) drop(s *shard) {
	s.dropped, s.complete = true, false
	if err := k.store.Submit(store.Op{Kind: store.Drop, Unit: s.id, Done: func(err error) {
		if err == nil {
			k.host.Spawn(func() { k.forget(s) })
		}
	}}); err != nil {
		k.log.Warn("cannot delete a shard until the next start", "shard", s.id, "error", err)
	}
}

// forget follows a drop. Until then the index may still have the shard's rows, so no other takes its ID.
func (k *Keeper) forget(s *shard) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.shards[s.id] != s {
		return
	}
	delete(k.shards, s.id)
	if set := k.placed(s.id); set != nil {
		k.adopt(set)
	}
}

// answerDrop needs no check of the leader's term. Any leader that asks has just found every shard of the set on a server whose
// own record places it there. Such a server refuses this call, so two leaders cannot each delete the shard that the other counts on.
func (k *Keeper) answerDrop(_ context.Context, _ cluster.Identity, drops []wire.ShardDrop) (struct{}, wire.Code) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, d := range drops {
		if s := k.shards[d.Unit]; s != nil && k.placed(d.Unit) == nil && !s.foreign(d.Key) && k.ctx.Err() == nil {
			k.drop(s)
		}
	}
	return struct{}{}, wire.OK
}

// admit refuses a gateway that the log has fenced, or does not know.
func (k *Keeper) admit(from cluster.Identity) wire.Code {
	switch gateway := k.host.Member().Caller(from.Name); {
	case gateway == nil:
		return wire.Busy
	case gateway.Fenced != 0 || gateway.Removed:
		return wire.Fenced
	}
	return wire.OK
}

func (k *Keeper) payment(p wire.Purpose) resync.Payment {
	if p == wire.ForRescue {
		return k.pacer.Repair
	}
	return k.pacer.Tend
}
