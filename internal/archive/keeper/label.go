package keeper

import (
	"encoding/binary"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// label writes a complete shard's label. If there is no room, the scrub tries again. k.mu is held.
func (k *Keeper) label(s *shard, set *cluster.ShardSet) {
	archive, known := k.archives[s.id.Volume()]
	if !known || s.labelling {
		return
	}
	text := wire.Marshal(wire.ShardLabel{Archive: archive, Digests: set.Digests, Data: set.Data, Stored: set.Stored})
	block := make([]byte, cluster.BlockSize)
	binary.LittleEndian.PutUint32(block, uint32(len(text)))
	copy(block[4:], text)
	op := store.Op{Kind: store.SetChunk, Unit: s.id, Offset: labelRow * cluster.ChunkSize, Version: store.Version(archive.Key),
		Data: buf.Buf{B: block}, Blocks: store.Span(0, 1)}
	op.Done = func(err error) {
		k.host.Spawn(func() {
			k.mu.Lock()
			defer k.mu.Unlock()
			if err == nil {
				s.key, s.labelling = archive.Key, false
			}
		})
	}
	s.labelling = k.store.Submit(op) == nil
}

// readLabel returns nil if a shard has none that can be read.
func (k *Keeper) readLabel(id cluster.UnitID) *wire.ShardLabel {
	block := make([]byte, cluster.BlockSize)
	if k.store.Verify(id, labelRow*cluster.ChunkSize, block) != nil {
		return nil
	}
	var label wire.ShardLabel
	length := int(binary.LittleEndian.Uint32(block))
	if length > len(block)-4 || wire.Unmarshal(block[4:][:length], &label) != nil {
		return nil
	}
	return &label
}

// scrubLabel writes a shard's label again if it is missing or rotten.
func (k *Keeper) scrubLabel(s *shard) {
	if k.readLabel(s.id) != nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if set := k.placed(s.id); set != nil && set.Checked && s.complete {
		k.label(s, set)
	}
}

// Holdings lists the shards with their labels, for managers that have lost their log.
func (k *Keeper) Holdings() (all []wire.ShardHolding) {
	k.mu.Lock()
	for _, s := range k.shards {
		all = append(all, wire.ShardHolding{Ref: wire.ShardRef{Unit: s.id, Digest: s.digest()}})
	}
	k.mu.Unlock()
	for i := range all {
		all[i].Label = k.readLabel(all[i].Ref.Unit)
	}
	return all
}
