package store

// A read whose checksums are not in RAM asks the disk twice. They are a thousandth of the data, so a server's
// memory decides how much of its disk is covered. journal/design/checksum-cache.md has the reasons.
const (
	defaultSumCache = 64 << 20
	cacheShards     = 16
	// blockLines are allocated at a time, so that the garbage collector has few objects to mark.
	// So many adjacent slots share a shard, which includes all of a page of the file.
	blockLines = 64
	// lineCost includes a line's slot, and its entry in a map that has just doubled.
	lineCost = sumsSize + 32
)

// sumLine is one slot's checksums.
type sumLine [sumsSize]byte

// lineCache evicts by the clock algorithm. A new line counts as unused, so
// those that a stream has wanted once go before those of busy blocks.
type lineCache struct {
	mostBlocks int
	// lines and entries have the same places, in blocks of blockLines.
	lines   []*[blockLines]sumLine
	entries []*[blockLines]lineEntry
	places  map[slot]int32
	// taken counts the places that have ever had a line. hand is the next to be looked at once all have.
	taken, hand int32
}

type lineEntry struct {
	slot slot // noSlot if its line was forgotten
	used bool // since the hand last passed
}

// mostLooked bounds the search for an unused line, which holds up a request.
const mostLooked = 1024

func (c *lineCache) line(place int32) *sumLine { return &c.lines[place/blockLines][place%blockLines] }

func (c *lineCache) entry(place int32) *lineEntry {
	return &c.entries[place/blockLines][place%blockLines]
}

// peek returns a slot's line, or nil. It is valid until the next add.
func (c *lineCache) peek(s slot) *sumLine {
	place, found := c.places[s]
	if !found {
		return nil
	}
	return c.line(place)
}

// use is peek for a read.
func (c *lineCache) use(s slot) *sumLine {
	place, found := c.places[s]
	if !found {
		return nil
	}
	c.entry(place).used = true
	return c.line(place)
}

func (c *lineCache) forget(s slot) {
	if place, found := c.places[s]; found {
		*c.entry(place) = lineEntry{slot: noSlot}
		delete(c.places, s)
	}
}

// full reports whether add would evict a line.
func (c *lineCache) full() bool { return int(c.taken) == c.mostBlocks*blockLines }

// add copies a line, and replaces any that the slot has.
func (c *lineCache) add(s slot, line *sumLine) {
	place, found := c.places[s]
	if !found {
		place = c.freePlace()
		c.places[s], *c.entry(place) = place, lineEntry{slot: s}
	}
	*c.line(place) = *line
}

func (c *lineCache) freePlace() int32 {
	if c.full() {
		return c.evict()
	}
	if c.places == nil {
		c.places = map[slot]int32{}
	}
	if c.taken%blockLines == 0 {
		c.lines, c.entries = append(c.lines, new([blockLines]sumLine)), append(c.entries, new([blockLines]lineEntry))
	}
	c.taken++
	return c.taken - 1
}

func (c *lineCache) evict() int32 {
	for looked := 1; ; looked++ {
		place, e := c.hand, c.entry(c.hand)
		c.hand = (c.hand + 1) % c.taken
		if !e.used || looked == mostLooked {
			delete(c.places, e.slot)
			return place
		}
		e.used = false
	}
}
