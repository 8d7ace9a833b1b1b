package gateway

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// A clone's parent may be a clone too. A gateway remembers which blocks such a snapshot leaves to its own parent,
// and reads those straight from the ancestor that has them. See journal/design/deep-clones.md.
//
// That gives the same bytes, however old the memory is:
//
//   - Only snapshots are passed over, and only as parents. The export itself is always asked, so its writes,
//     its rollbacks, its deletion and its access lists count as before.
//   - A snapshot never changes, and its ID is never used again. A flattening fills blocks only with what they already read as.
//   - A copy that has lost blocks maps none as inherited.
//
// But after a flattening the ancestor may be gone, away or rotten, though the snapshot has the blocks. The memory is then
// dropped, and the snapshot is asked after all. It is also dropped with each new record of the volume.

const (
	// mapEvery is how many reads pass through snapshots for each Map. One costs as much as ten reads at most,
	// so a gateway whose memory is of no use loses little.
	mapEvery = 64
	// maxRuns is 4 MiB of them, after which all are forgotten. Each snapshot's unit counts as runsPerUnit more.
	maxRuns, runsPerUnit = 512 << 10, 16
)

// ancestry is what a gateway knows of clones. The dispatcher's lock guards it.
type ancestry struct {
	clones map[cluster.VolumeID]*clone // nil in an attach
	runs   int
	// untilMap counts down the reads that pass through a snapshot.
	untilMap int
}

type clone struct {
	parent    cluster.Parent
	inherited func(unit int) (end int64)
	// leaves has some of the blocks that each snapshot leaves to the parent.
	leaves  map[snapshotUnit]blockRuns
	mapping bool
}

type snapshotUnit struct {
	snapshot cluster.SnapshotID
	unit     int
}

// follow takes a volume's new record.
func (a *ancestry) follow(v cluster.Volume) {
	a.remove(v.ID)
	if v.Parent != (cluster.Parent{}) {
		a.clones[v.ID] = &clone{parent: v.Parent, inherited: v.InheritedBy}
	}
}

func (a *ancestry) remove(id cluster.VolumeID) {
	if c := a.clones[id]; c != nil {
		a.forget(c)
		delete(a.clones, id)
	}
}

func (a *ancestry) forget(c *clone) {
	for _, runs := range c.leaves {
		a.runs -= runsPerUnit + len(runs)
	}
	c.leaves = nil
}

// holder returns the first snapshot, from this one up, that is not known to leave a whole range to its parent.
func (a *ancestry) holder(from cluster.Parent, unit int, offset, length int64) cluster.Parent {
	for range cluster.MaxAncestors {
		c := a.clones[from.Volume]
		if c == nil || !c.leaves[snapshotUnit{from.Snapshot, unit}].hold(offset, length) {
			break
		}
		from = c.parent
	}
	return from
}

// doubt forgets what is known of a volume and its ancestors.
func (a *ancestry) doubt(id cluster.VolumeID) {
	for range cluster.MaxAncestors {
		if c := a.clones[id]; c != nil {
			a.forget(c)
			id = c.parent.Volume
		}
	}
}

// learn takes the answer to a Map of a clone's snapshot.
func (a *ancestry) learn(c *clone, of snapshotUnit, offset int64, extents []wire.Extent) {
	if a.runs+runsPerUnit+len(extents) > maxRuns {
		for _, each := range a.clones {
			a.forget(each)
		}
	}
	if c.leaves == nil {
		c.leaves = map[snapshotUnit]blockRuns{}
	}
	before, known := c.leaves[of]
	if !known {
		a.runs += runsPerUnit
	}
	c.leaves[of] = before.with(inheritedRuns(offset, extents))
	a.runs += len(c.leaves[of]) - len(before)
}

// notePassed takes a read of a parent that has left all its blocks to its own. Now and then it maps that snapshot from there on.
func (d *dispatcher) notePassed(read *piece) {
	d.mu.Lock()
	a, id := &d.ancestry, read.io.Unit.Volume()
	c := a.clones[id]
	a.untilMap--
	if c == nil || c.mapping || a.untilMap > 0 {
		d.mu.Unlock()
		return
	}
	a.untilMap, c.mapping = mapEvery, true
	d.mu.Unlock()

	of, from := snapshotUnit{read.io.Snapshot, read.io.Unit.Index()}, read.io.Offset-read.io.Offset%cluster.ChunkSize
	io := wire.IO{Op: wire.Map, Unit: read.io.Unit, Offset: from, Length: c.inherited(of.unit) - from, Snapshot: of.snapshot}
	p := newPiece(io, terms{}.lasting(time.Now(), read.timeout()))
	p.withoutParent, p.source = true, read.source
	p.done = func(code wire.Code, header []byte, _ buf.Buf) {
		extents := reply{code: code, header: header}.extents()
		d.mu.Lock()
		defer d.mu.Unlock()
		c.mapping = false
		if a.clones[id] == c && len(extents) > 0 {
			a.learn(c, of, from, extents)
		}
	}
	d.submit(p)
}

// passesOverInVain reports whether a read has gone to an ancestor of which no current copy answers.
// While one does, a hedge or a failover will be quicker than the way round by the parent.
func (d *dispatcher) passesOverInVain(p *piece) bool {
	if !p.passesOver {
		return false
	}
	routes := d.rounds.routes
	unit := routes.units[p.io.Unit]
	if unit == nil {
		return false
	}
	var space [cluster.MaxCopies]*link.Peer
	copies := routes.appendPeers(space[:0], unit.currentCopies())
	answers := func(server *link.Peer) bool { return !silentWhenAsked(server) }
	return len(copies) > 0 && suspect(copies[0]) && !slices.ContainsFunc(copies[1:], answers)
}

// blockRun is the numbers of some blocks in a unit: the first, and the one after the last.
type blockRun struct{ from, to uint32 }

// blockRuns are in order, and no two touch.
type blockRuns []blockRun

// inheritedRuns takes extents that are whole blocks.
func inheritedRuns(offset int64, extents []wire.Extent) (runs blockRuns) {
	for _, e := range extents {
		if e.Inherited {
			run := blockRun{uint32(offset / cluster.BlockSize), uint32((offset + e.Length) / cluster.BlockSize)}
			runs = runs.add(run)
		}
		offset += e.Length
	}
	return runs
}

// add takes a run that begins no earlier than the last.
func (rs blockRuns) add(r blockRun) blockRuns {
	if last := len(rs) - 1; last >= 0 && rs[last].to >= r.from {
		rs[last].to = max(rs[last].to, r.to)
		return rs
	}
	return append(rs, r)
}

// reaching returns the index of the first run that ends at a block or later.
func (rs blockRuns) reaching(block uint32) int {
	return sort.Search(len(rs), func(i int) bool { return rs[i].to >= block })
}

// hold reports whether the runs have all of some bytes.
func (rs blockRuns) hold(offset, length int64) bool {
	i := rs.reaching(uint32((offset + length + cluster.BlockSize - 1) / cluster.BlockSize))
	return i < len(rs) && int64(rs[i].from) <= offset/cluster.BlockSize
}

// with returns the union, in rs's memory.
func (rs blockRuns) with(more blockRuns) blockRuns {
	if len(more) == 0 {
		return rs
	}
	first, end := rs.reaching(more[0].from), min(rs.reaching(more[len(more)-1].to)+1, len(rs))
	both := slices.Concat(rs[first:end], more)
	slices.SortFunc(both, func(a, b blockRun) int { return cmp.Compare(a.from, b.from) })
	joined := both[:0]
	for _, run := range both {
		joined = joined.add(run)
	}
	return slices.Replace(rs, first, end, joined...)
}
