package replica_test

import (
	"maps"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// Only the first few blocks of the test unit's first two chunks are used. They are numbered through.
const chunks, perChunk, blocks = 2, 3, chunks * perChunk

func offsetOf(block int) int64 {
	return int64(block/perChunk)*cluster.ChunkSize + int64(block%perChunk)*cluster.BlockSize
}

func blockAt(offset int64) int { return int(offset/cluster.ChunkSize)*perChunk + store.BlockIn(offset) }

// value is the first bytes of a block. The rest are zeros.
type value uint16

func (v value) data() []byte {
	data := make([]byte, cluster.BlockSize)
	data[0], data[1] = byte(v), byte(v>>8)
	return data
}

func valueIn(data []byte) value { return value(data[0]) | value(data[1])<<8 }

// content is what a disk holds durably.
type content struct {
	head, reached   cluster.Head
	writers         writers.Table
	terms           cluster.Terms
	pendingReplicas cluster.PendingReplicas
	layers          cluster.LayerTable
	versions        [chunks]store.Version
	values          map[int]value // holes are absent
	bad             [blocks]bool
	changes         store.ChangeLog
	// lastVersion is that of the write at head, or zero.
	lastVersion store.Version
}

func (c content) clone() content {
	c.writers, c.values = c.writers.Clone(), maps.Clone(c.values)
	c.changes.Chunks = maps.Clone(c.changes.Chunks)
	return c
}

// disk is a replica.Store whose ops become durable when the test says so.
type disk struct {
	content
	syncTime, overtaken time.Duration
	pending             []store.Op
	usage               store.Usage
	// unmerged has the upper layers show every chunk, and not none.
	unmerged bool
}

func (d *disk) Reserve(op store.Op) (store.Reservation, wire.Code) {
	if d.usage.Spent && len(op.Data.B) > 0 {
		return store.Reservation{}, wire.NoSpace
	}
	return store.Reservation{}, wire.OK
}

func (d *disk) SyncTime() time.Duration { return d.syncTime }

func (d *disk) Release(store.Reservation) {}

func (d *disk) Submit(op store.Op) wire.Code {
	if _, code := d.Reserve(op); code != wire.OK {
		return code
	}
	op.Data.Retain()
	d.pending = append(d.pending, op)
	return wire.OK
}

// sync makes the oldest op durable.
func (d *disk) sync() store.Op {
	op := d.pending[0]
	d.pending = d.pending[1:]
	if d.values == nil {
		d.values = map[int]value{}
	}
	submitted := op
	_, op.Offset = cluster.SplitOffset(op.Offset) // it shows the newest blocks, in whichever layer
	chunk := int(op.Offset / cluster.ChunkSize)
	if op.Log == store.BeginLog {
		d.changes = store.ChangeLog{Chunks: map[int64]store.Change{}}
	} else if op.Log == store.EndLog {
		d.changes = store.ChangeLog{}
	} else if size := max(op.Length, int64(len(op.Data.B))); (op.Kind == store.Write || op.Kind == store.Zero) && size > 0 && size < cluster.ChunkSize {
		d.changes.Note(int64(chunk), d.versions[chunk], store.Span(store.BlockIn(op.Offset), int(size/cluster.BlockSize)))
	}
	switch op.Kind {
	case store.Write, store.Repair:
		if len(op.Data.B) > 0 {
			d.values[blockAt(op.Offset)], d.bad[blockAt(op.Offset)] = valueIn(op.Data.B), false
			if op.Kind == store.Write {
				d.versions[chunk] = op.Version
			}
		}
	case store.Zero:
		for b := range blocks {
			if op.Offset <= offsetOf(b) && offsetOf(b) < op.Offset+op.Length {
				delete(d.values, b)
				d.bad[b] = false
			}
		}
		if op.Length >= cluster.ChunkSize {
			clear(d.versions[chunk:min(chunk+int(op.Length/cluster.ChunkSize), chunks)])
		} else if d.versions[chunk] != 0 {
			d.versions[chunk] = op.Version
		}
	case store.SetChunk:
		d.versions[chunk] = op.Version
		for i, data := 0, op.Data.B; i < perChunk; i++ {
			b := chunk*perChunk + i
			if op.Patch && !op.Changed.Has(i) {
				continue
			}
			delete(d.values, b)
			if d.bad[b] = op.Bad.Has(i); op.Blocks.Has(i) {
				d.values[b], data = valueIn(data), data[cluster.BlockSize:]
			}
		}
	}
	if op.Kind == store.Write || op.Kind == store.Zero || op.Kind == store.SetState {
		if op.Head != d.head {
			d.lastVersion = op.Version
		}
		d.head, d.reached = op.Head, cluster.MaxHead(d.reached, op.Head)
		if d.writers.Record(op.Writer); op.Writers != nil {
			d.writers = *op.Writers
		}
		if op.PendingReplicas != nil {
			d.pendingReplicas = *op.PendingReplicas
		}
		if op.Terms != nil {
			d.terms = *op.Terms
		}
		if op.Layers != nil {
			d.layers = *op.Layers
		}
	}
	return submitted
}

func (d *disk) Usage() store.Usage                                     { return d.usage }
func (d *disk) State(cluster.UnitID) (cluster.Head, writers.Table)     { return d.head, d.writers.Clone() }
func (d *disk) LastVersions(cluster.UnitID) []store.Version            { return []store.Version{d.lastVersion} }
func (d *disk) Terms(cluster.UnitID) cluster.Terms                     { return d.terms }
func (d *disk) PendingReplicas(cluster.UnitID) cluster.PendingReplicas { return d.pendingReplicas }
func (d *disk) Layers(cluster.UnitID) cluster.LayerTable               { return d.layers }
func (d *disk) Reached(cluster.UnitID) cluster.Head                    { return d.reached }
func (d *disk) Shortfall(cluster.UnitID) store.Shortfall               { return store.Shortfall{} }
func (d *disk) Overtaken(cluster.UnitID) time.Duration                 { return d.overtaken }
func (d *disk) LogsChanges(cluster.UnitID) bool                        { return d.changes.Chunks != nil }

// LayerBytes lists only the lowest layer.
func (d *disk) LayerBytes(cluster.UnitID) map[cluster.LayerNumber]int64 {
	if d.versions == [chunks]store.Version{} {
		return nil
	}
	return map[cluster.LayerNumber]int64{0: int64(len(d.values)) * cluster.BlockSize}
}

func (d *disk) Backed(id cluster.UnitID, chunk int64) store.Mask {
	_, stored, _ := d.Chunk(id, chunk)
	return stored
}

// Growth says that a trim takes space if it hides something.
func (d *disk) Growth(op store.Op) int64 {
	if op.Leaves == store.Zeroed {
		return cluster.BlockSize
	}
	return 0
}

// Unwritten claims nothing, since no test here reads from a stale copy.
func (d *disk) Unwritten(cluster.UnitID, int64, store.Version) store.Mask {
	return store.Mask{}
}

func (d *disk) Changes(_ cluster.UnitID, chunk int64) []store.Change {
	return d.changes.Of(chunk, d.versions[chunk])
}

func (d *disk) Chunk(_ cluster.UnitID, chunk int64) (version store.Version, stored store.Mask, _ error) {
	if chunk >= chunks && d.unmerged {
		return 1, stored, nil
	}
	if chunk >= chunks {
		return 0, stored, nil
	}
	for i := range perChunk {
		if _, ok := d.values[int(chunk)*perChunk+i]; ok {
			stored.Set(i)
		}
	}
	return d.versions[chunk], stored, nil
}

func (d *disk) Missing(cluster.UnitID, int64) store.Missing { return store.Missing{} }
func (d *disk) Zeroed(cluster.UnitID, int64) store.Mask     { return store.Mask{} }
