package replica

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// Why an accepted copy has every write of its deputy's log, though it could not take that log.
//
// Only a prefix of the log can take it as history (relief.go). A copy that is half refilled, has forked, or is below the log's start cannot.
// So once the primary is gone, such a copy salvages the log: it gives up its head, as for a refill, and writes the clients' logged
// changes over its top layer, in order. Each block is then as it was when the copy was whole, or newer, so the copy is mixed
// (mixed.go). It gives no relief, keeps its own snapshots, and gains none. No loss is accepted until it has finished (admin/relief.go).
//
// A live log's end is final only once the deputy has shut the primary out, as for a relief. A primary that lives then asks for a new epoch.
// The copy may be on the right disk after all others were reverted. It is still weighed by the head that it had (returned.go).
//
// A salvage may stop at any change. After a restart or a session it begins again from the log's start. A refill replaces its chunks, since
// no primary has their versions. Those chunks prove no block for a repair (repair.go), since a write may belong in a layer that the copy lacks.
//
// A refill that began after the log was closed has brought chunks that are newer than all of the log. The store's ChangeLog lists
// those, and the salvage leaves them alone where a read shows them. Without that list it is only their later writes that are lost, and none of the log's.
//
// journal/design/salvaging-a-log.md has the choices.

// salvagedVersion marks the version of a chunk that a salvage has written. Host.NewVersion gives none above it.
const salvagedVersion store.Version = 1 << 63

// salvage is how far the copy has come with that, since its last session.
type salvage struct {
	// isApart is set once a copy with a head has found that the log may have acknowledged writes which do not follow it.
	// isAtEnd is set once it has had the log's last change, while the primary may yet add more.
	isApart, isAtEnd, isOver bool
	// named is that of the log's deputy.
	named cluster.Epoch
	// after is the head of the last change that has been dealt with, and is zero at first.
	after cluster.Head
	// written has the columns that it has written. They get every later change.
	written roaring.Bitmap
}

// goOn has the copy look at the log again, from where it was. Beginning anew would put older writes over the newer for a while.
func (s *salvage) goOn(deputy *cluster.Deputy) {
	if deputy == nil || deputy.Named != s.named {
		*s = salvage{}
	}
	s.isApart, s.isAtEnd, s.isOver = false, false, false
}

// mustSalvage reports whether the copy may yet gain writes in this way.
func (t *relief) mustSalvage() bool {
	l := t.local
	if t.salvage.isOver || l.head == (cluster.Head{}) {
		return !t.salvage.isOver && Mixed(t.Store, t.rec.ID, l.head)
	}
	return t.salvage.isApart && t.state == apartFromLog
}

// takeToSalvage runs at each step of such a copy, while the primary is gone. A refill's last chunks first reach the ChangeLog.
func (t *relief) takeToSalvage() {
	switch t.receiver.close(); {
	case t.salvage.isAtEnd && !t.Host.HearsLeader(): // as in takeToRelieve
		t.wantTick()
	case t.salvage.after != cluster.Head{} || t.stored():
		t.ask(toSalvage)
	}
}

// salvagePage takes the log's next changes.
func (t *relief) salvagePage(page wire.LogPage, changes []byte, shut bool) (code wire.Code) {
	t.givenBy, t.restarted = page.Joined, page.Joined != t.rec.Deputy.Joined
	s := &t.salvage
	s.named = t.rec.Deputy.Named
	switch hasNews := page.End.Head.Epoch >= s.named; {
	case len(changes) > 0 && hasNews:
	case s.after != cluster.Head{} && s.after.Seq < page.End.Head.Seq: // the next entry is damaged
		s.after.Seq++
	case !shut && !t.restarted && !t.isPrimary():
		s.isAtEnd = true
		return wire.OK
	default:
		t.state, t.awaitsEntry, s.isOver = apartFromLog, false, true
		return wire.OK
	}
	for rest := changes; len(rest) > 0 && code == wire.OK; {
		var c wire.LoggedChange
		if rest, code = c.Cut(rest); code != wire.OK {
			return wire.Corrupt
		}
		if t.lacksWrite(&c) {
			code = t.salvageWrite(&c)
		}
		if code == wire.OK {
			s.after = c.Head
		}
	}
	return code
}

// lacksWrite reports whether a logged change is a client's, came after the copy was last whole, and has not been rolled back.
func (t *relief) lacksWrite(c *wire.LoggedChange) bool {
	whole := t.local.wholeUpTo()
	isLater := c.Head.Compare(whole) > 0 || c.Term > t.local.terms.Reached(whole)
	changesData := c.Op == wire.ApplyWrite && len(c.Data) > 0 || c.Op == wire.ApplyZero
	return isLater && changesData && c.Writer.Generation != 0 && c.Head.Epoch >= t.rec.Rollback.Epoch
}

// salvageWrite writes a change to each run of its columns that a refill has not brought.
func (t *relief) salvageWrite(c *wire.LoggedChange) wire.Code {
	if code := t.beginSalvage(); code != wire.OK {
		return code
	}
	from, end := c.Offset, c.Offset+max(c.Length, int64(len(c.Data)))
	for at := from; at < end; {
		chunk := at / cluster.ChunkSize
		next := min((chunk+1)*cluster.ChunkSize, end)
		isRefilled := t.showsRefilled(chunk, blocksOf(at, next))
		if !isRefilled {
			t.salvage.written.Add(store.InLayer(0, uint32(chunk)))
			at = next
		}
		if isRunsEnd := isRefilled || next == end; isRunsEnd && from < at {
			if code := t.writeOnTop(c, from, at); code != wire.OK {
				return code
			}
		}
		if isRefilled {
			from, at = next, next
		}
	}
	return wire.OK
}

// beginSalvage has the copy give up its head. It also makes up for a rollback, or accepting the copy would discard the writes since.
func (t *relief) beginSalvage() (code wire.Code) {
	l := t.local
	if l.head == (cluster.Head{}) && !l.owesRollback() {
		return wire.OK
	}
	ops := []store.Op{l.forgettingHead(store.EndLog)}
	if l.owesRollback() {
		ops = append(ops, l.conformingOps()...)
	}
	t.trust.trusted = false
	for i := 0; i < len(ops) && code == wire.OK; i++ {
		code = l.submit(&ops[i], then{})
	}
	return code
}

// showsRefilled reports whether a read of some logged blocks would find only what a refill has brought, in their layer or above.
// A higher layer may be one that the primary has merged away, and the primary may have been unable to read a block.
func (t *relief) showsRefilled(logged int64, blocks store.Mask) bool {
	id, layer := t.rec.ID, store.LayerOf(uint32(logged))
	if !t.local.logsChanges || t.salvage.written.Contains(store.InLayer(0, uint32(logged))) || !t.isRefilled(logged) {
		return false
	}
	layers := t.local.layers.Layers.WithBottom()
	at := slices.IndexFunc(layers, func(l cluster.Layer) bool { return l.Number == layer })
	if at < 0 {
		return false
	}
	for _, l := range slices.Backward(layers[at:]) {
		chunk := store.InLayer(l.Number, logged)
		_, stored, _ := t.Store.Chunk(id, chunk) // as in isSalvaged
		shown := blocks.And(stored.Or(t.Store.Zeroed(id, chunk)))
		if !shown.Empty() && !t.isRefilled(chunk) || !shown.And(t.Store.Missing(id, chunk).Blocks).Empty() {
			return false
		}
		blocks = blocks.Without(shown)
	}
	return blocks.Empty() || layer == 0 // any other layer's number may have been reused, and the write be in a lower one
}

// isRefilled reports whether a refill has brought a chunk since the log was closed.
func (t *relief) isRefilled(chunk int64) bool {
	version, _, _ := t.Store.Chunk(t.rec.ID, chunk) // as in isSalvaged
	changes := t.Store.Changes(t.rec.ID, chunk)
	return len(changes) > 0 && changes[0].Base != version && version != allBadVersion && !t.local.isSalvaged(chunk)
}

// isSalvaged reports whether a salvage was the last to write a chunk, here or on the copy that this one got it from.
func (l *local) isSalvaged(chunk int64) bool {
	version, _, _ := l.Store.Chunk(l.rec.ID, chunk) // the index outlives a failed disk
	return version > salvagedVersion
}

// writeOnTop writes a range of a change. The logged layer may have another meaning here, and the top one is in no snapshot.
func (t *relief) writeOnTop(c *wire.LoggedChange, from, to int64) wire.Code {
	_, inUnit := cluster.SplitOffset(from)
	op := store.Op{Kind: store.Write, Offset: inUnit, Version: t.Host.NewVersion() | salvagedVersion}
	if c.Op == wire.ApplyZero {
		op.Kind, op.Length = store.Zero, to-from
	} else {
		op.Data = t.copyOf(c.Data)
	}
	t.local.placeIn(t.local.layers.Layers.Top(), &op)
	return t.local.submit(&op, then{})
}

// forgettingHead returns the op with which a copy becomes a mixture. From then on it loses every comparison.
func (l *local) forgettingHead(changes store.LogOp) store.Op {
	return store.Op{Kind: store.SetState, Writers: &writers.Table{}, Terms: new(l.terms), PendingReplicas: &cluster.PendingReplicas{}, Log: changes}
}

// logOfRefill says what becomes of the ChangeLog as a session of a refill begins. A later session goes on with the first one's.
func (l *local) logOfRefill() store.LogOp {
	switch {
	case !l.rec.hasClosedLog(l.Self):
		return store.EndLog
	case l.head == cluster.Head{} && l.logsChanges:
		return 0
	}
	return store.BeginLog
}
