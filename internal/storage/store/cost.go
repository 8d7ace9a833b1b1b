package store

// An op with no data still takes space: for entries of the index, and for the checksums of a slot. It also takes the committer's time.
// This file says how much of each. journal/design/room-for-the-index.md has the reasons.

const (
	entrySize = 16
	maskSize  = ChunkBlocks / 8
	// maskedSize is what each blank chunk takes in the index file before format 5.
	maskedSize = entrySize + 2*maskSize
	// runCharge is what a run above layer 0 adds to Usage.Used.
	runCharge = indexCopies * entrySize
	// hollowCharge is the same for a chunk that would be blank if it had no slot.
	hollowCharge = indexCopies * maskedSize
)

// tally counts what a region, or the whole index, has.
type tally struct {
	// blanks counts the chunks in runs, and others the rest, of which some are hollow.
	blocks, masks, runs, blanks, others, hollow int64
}

func (r *region) tally() tally {
	others := r.chunks - r.blanks
	return tally{r.blocks, int64(len(r.sparse) + len(r.zeroed) + len(r.bad)), int64(len(r.entries)) - others, r.blanks, others, r.hollow}
}

// charge returns what region n adds to Usage.Used. The units' sizes do not bound
// the entries above layer 0, so those count too: a run or a hollow chunk as what it takes, and any other as a block.
func (t tally) charge(n int64) int64 {
	if LayerOf(n*RegionChunks) == 0 {
		return t.blocks * blockSize
	}
	return (t.blocks+t.others-t.hollow)*blockSize + t.hollow*hollowCharge + t.runs*runCharge
}

// saved returns the bytes that the chunks take in an index file.
func (t tally) saved(runs bool) int64 {
	size := t.others*entrySize + t.masks*maskSize
	if runs {
		return size + t.runs*entrySize
	}
	return size + t.blanks*maskedSize
}

// recount follows a change to region n.
func (x *index) recount(n int64, was, now tally) {
	x.charged.Add(now.charge(n) - was.charge(n))
	x.tally.blocks += now.blocks - was.blocks
	x.tally.masks += now.masks - was.masks
	x.tally.runs += now.runs - was.runs
	x.tally.blanks += now.blanks - was.blanks
	x.tally.others += now.others - was.others
	x.tally.hollow += now.hollow - was.hollow
}

// cost is about what a record with no data needs. It goes by the index as it is, without the ops that are still queued.
type cost struct {
	// takes and frees are bytes of space. charge is the part of takes that counts in Usage.Used.
	takes, frees, charge int64
	// spreads is set if it adds a chunk, or changes a layer above layer 0.
	spreads bool
	// effort counts the visits that the committer pays to chunks.
	effort int64
}

// add counts new entries in region n.
func (c *cost) add(n int64, entries tally, runs bool) {
	c.charge += entries.charge(n)
	c.takes += max(entries.charge(n), indexCopies*entries.saved(runs))
}

// Growth returns how much more space an op with no data would take than it frees, which may be less than none.
// It leaves out the cutting of runs in layer 0, which the unit's size bounds. So a flattened clone is trimmed like any volume.
func (s *Store) Growth(op Op) int64 {
	r := record{Op: op}
	r.Version = 1           // it gets its own once it is ordered
	if r.prepare() != nil { // Submit says why
		return 0
	}
	c := s.costOf(&r)
	if !c.spreads {
		return -c.frees
	}
	return c.takes - c.frees
}

func (s *Store) costOf(r *record) (c cost) {
	if r.Length == 0 && r.Kind != Drop {
		return c
	}
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	u := s.index.units[r.Unit]
	if u == nil {
		u = &unit{}
	}
	switch {
	case r.Kind == Drop:
		for _, region := range u.regions {
			c.effort += int64(len(region.entries))
		}
	case r.Kind == Relink: // it only moves an entry, and is how a full disk gets its space back
	case r.removes() || r.zeroesChunks():
		for part := range regionParts(r.chunk(), r.chunk()+r.Length/chunkSize) {
			c.addTrim(u, part, r.zeroesChunks(), s.hasRuns())
		}
	default:
		c.addChange(u.get(r.chunk()), r, s.hasRuns())
	}
	return c
}

// addChange counts a record that changes one chunk, which is now old.
func (c *cost) addChange(old chunk, r *record, runs bool) {
	n := r.chunk() / RegionChunks
	c.spreads = old.version == 0 || LayerOf(r.chunk()) != 0
	switch {
	case old.blank(): // its run is cut in three
		c.add(n, tally{runs: 2}, runs)
	case old.version != 0:
	case r.slotless && r.Zeroed == fullMask:
		c.add(n, tally{runs: 1, blanks: 1}, runs)
	case r.creates() || !r.Zeroed.Empty():
		c.add(n, tally{others: 1, masks: 2, hollow: int64(bit(r.Zeroed == fullMask))}, runs)
	}
	if r.creates() && !old.hasSlot() {
		c.takes += sumsSize
	}
}

// addTrim counts the removal of a part's chunks, and if it hides what is below, the blank ones that take their place.
func (c *cost) addTrim(u *unit, part regionPart, hides, runs bool) {
	r := u.regions[part.n]
	var removed, added tally
	for e := range r.within(part.from, part.to) {
		if r.isRun(e) {
			removed.runs++
			removed.blanks += int64(e.end() - e.index)
		} else {
			removed.others++
			old := r.expand(e)
			removed.hollow += int64(bit(old.hollow()))
			removed.blocks += int64(old.backed().Count())
		}
	}
	if hides {
		hidden := u.toHide(part)
		for i := part.from; i < part.to; i++ {
			added.blanks += int64(bit(hidden[i]))
			added.runs += int64(bit(hidden[i] && (i == 0 || !hidden[i-1])))
		}
		added.runs += int64(bit(r.runsAcross(part.from)) + bit(r.runsAcross(part.to))) // what is left of those
		c.add(part.n, tally{runs: max(added.runs-removed.runs, 0), blanks: max(added.blanks-removed.blanks, 0)}, runs)
	}
	gone := removed.blanks + removed.others
	c.spreads = c.spreads || added.blanks > gone || LayerOf(part.n*RegionChunks) != 0
	c.effort += added.blanks
	if gone > 0 { // each may look for its heirs in every layer below
		var room [fewLayers]layerRegion
		c.effort += gone * int64(1+len(u.below(room[:0], part.n)))
	}
	c.frees += tally{blocks: removed.blocks, others: removed.others, hollow: removed.hollow}.charge(part.n)
}
