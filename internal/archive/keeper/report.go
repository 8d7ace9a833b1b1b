package keeper

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Report returns nil if the server has no shard, and no record of one.
func (k *Keeper) Report() *wire.ShardReport {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.shards) == 0 {
		return nil
	}
	r := &wire.ShardReport{AsOf: k.asOf}
	list := func(to *[]cluster.UnitID, id cluster.UnitID) {
		if len(*to) == wire.MaxReportedShards {
			r.Truncated = true
		} else {
			*to = append(*to, id)
		}
	}
	for id, s := range k.shards {
		r.Bytes += k.store.Stored(id)
		set := k.placed(id)
		_, i := id.Shard()
		switch {
		case set == nil && len(r.Surplus) < wire.MaxReportedShards:
			r.Surplus = append(r.Surplus, wire.ShardRef{Unit: id, Digest: s.digest()})
		case set == nil || !set.Encoded() || set.Servers[i] != k.self:
		case !s.complete:
			list(&r.Lacking, id)
		case len(s.bad) > 0:
			list(&r.Damaged, id)
		}
	}
	return r
}

// Bytes returns what its shards take in the store.
func (k *Keeper) Bytes() (bytes int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for id := range k.shards {
		bytes += k.store.Stored(id)
	}
	return bytes
}

// Any reports whether the server has a shard, or a record of one.
func (k *Keeper) Any() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.shards) > 0
}

// Keeps reports whether a shard of an archive is placed here. The server's catalog then describes its volume.
func (k *Keeper) Keeps(a cluster.Archive) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for id := range k.sets {
		if id.Archive() == a.ID {
			return true
		}
	}
	return false
}

// Lacks reports whether a shard that is placed here is not complete.
func (k *Keeper) Lacks() bool {
	r := k.Report()
	return r != nil && len(r.Lacking) > 0
}

// diskAnswers tries the disk with the label of one of some shards. Nothing else shows that the disk under an idle archive has hung.
func (k *Keeper) diskAnswers(refs []wire.ShardRef) bool {
	k.mu.Lock()
	at := slices.IndexFunc(refs, func(ref wire.ShardRef) bool { s := k.serving(ref); return s != nil && s.key != 0 })
	k.mu.Unlock()
	return !k.host.DiskHung() && (at < 0 || k.host.DiskAnswers(refs[at].Unit, labelRow*cluster.ChunkSize))
}

// answerStates gives the word on which guards let servers go, and surplus shards are deleted. So memory alone is not enough for it.
func (k *Keeper) answerStates(_ context.Context, _ cluster.Identity, refs []wire.ShardRef) ([]wire.ShardState, wire.Code) {
	if k.store.Usage().Failed || k.ctx.Err() != nil || !k.diskAnswers(refs) {
		return nil, wire.Busy
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	states := make([]wire.ShardState, len(refs))
	for i, ref := range refs {
		switch s := k.serving(ref); {
		case s == nil || k.placed(ref.Unit) == nil:
		case len(s.bad) > 0:
			states[i] = wire.ShardDamaged
		case s.key == 0:
			states[i] = wire.ShardWhole
			k.settle(s) // its label may have found no room
		default:
			states[i] = wire.ShardLabelled
		}
	}
	return states, wire.OK
}
