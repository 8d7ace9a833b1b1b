package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// checkCaches finds connections that wrote from a cache which another's write had outdated before they were opened.
func (h *History) checkCaches(owners map[*Writer]*tenure) (faults []string) {
	type content struct { // a write that spans two units may land in only one
		block int64
		value Value
	}
	read := map[content]bool{}
	for _, o := range h.Ops {
		if !o.Write {
			read[content{o.Block, o.Value}] = true
		}
	}
	landed := map[*Writer][]*Op{} // the latest first
	for _, o := range h.Ops {
		if o.Write && (o.OK || read[content{o.Block, o.Value}]) {
			landed[o.By] = append(landed[o.By], o)
		}
	}
	for _, writes := range landed {
		slices.SortStableFunc(writes, func(a, b *Op) int { return cmp.Compare(b.Start, a.Start) })
	}
	for w, writes := range landed {
		if w.Mount == nil || owners[w] == nil {
			continue
		}
		for other, theirs := range landed {
			if other == w.Mount || other.Mount == w.Mount || other.Opened >= w.Opened || theirs[0].Start <= w.Mount.Opened {
				continue
			}
			at := slices.IndexFunc(theirs, func(o *Op) bool {
				return o.Start > w.Mount.Opened && (!h.beingReleased(owners[other], w.Mount, o) || h.passedOver(w.Mount, o) || h.overtaken(o) || h.claimedBetween(other, w))
			})
			if at >= 0 {
				faults = append(faults, fmt.Sprintf("%v came from a cache of %.3f s, which lacks %v", writes[0], w.Mount.Opened.Seconds(), theirs[at]))
				break
			}
		}
	}
	slices.Sort(faults)
	return faults
}

// beingReleased reports whether a write is an earlier owner's, and one release was under way from before a mount until that write.
// The next writer may open the volume then, while units that have not answered it still take the old owner's writes.
// A release that failed excuses nothing, since it has no end.
func (h *History) beingReleased(old *tenure, mount *Writer, write *Op) bool {
	if old == nil || old.claimed >= mount.Opened {
		return false
	}
	owned := old.owned // a first write may still have been waiting when a release found no owner
	if slices.Contains(h.Claimants, old.Writer) {
		owned = old.claimed
	}
	during := func(r Span) bool { return r.Start < mount.Opened && write.Start < r.End && r.End != Never }
	outlasted := func(r Span) bool {
		return owned < r.Start && r.End < write.Start || during(r) && h.landedAfter(write, r.End)
	}
	return slices.ContainsFunc(h.Releases, during) && !slices.ContainsFunc(h.Releases, outlasted)
}

// claimedBetween reports whether a third writer claimed the volume after an old owner, and had not left when a later connection's mount began.
func (h *History) claimedBetween(old, later *Writer) bool {
	return slices.ContainsFunc(h.Claimants, func(c *Writer) bool {
		left := func(d *Writer) bool {
			return d.Identity == c.Identity && d.Opened >= c.Opened && d.Goodbye < later.Mount.Opened
		}
		return c != later.Mount && c.Mount != later.Mount && c.Asked > old.Opened && c.Opened < later.Opened && !slices.ContainsFunc(h.Claimants, left)
	})
}

// landedAfter reports whether a block had other data after some time, and a write's later still.
func (h *History) landedAfter(write *Op, at time.Duration) bool {
	return slices.ContainsFunc(h.Ops, func(o *Op) bool {
		return o.OK && o.Block == write.Block && o.Value != write.Value && o.Start > at && h.readAfter(write, o.End)
	})
}

// readAfter reports whether a read that began after some time returned a write's data.
func (h *History) readAfter(write *Op, at time.Duration) bool {
	return slices.ContainsFunc(h.Ops, func(r *Op) bool { return !r.Write && r.Block == write.Block && r.Value == write.Value && r.Start > at })
}

// overtaken reports whether a write that its client had given up landed on top of this one.
func (h *History) overtaken(write *Op) bool {
	return write.OK && slices.ContainsFunc(h.Ops, func(o *Op) bool {
		return o.Write && !o.OK && o.By.Client == write.By.Client && o.Block == write.Block && o.End < write.Start && h.readAfter(o, write.End)
	})
}

// passedOver reports whether a write landed in a unit that had already served a mount, or on top of what the mount read or wrote.
func (h *History) passedOver(mount *Writer, write *Op) bool {
	return slices.ContainsFunc(h.Ops, func(o *Op) bool {
		if o.By != mount && o.By.Mount != mount || o.Block/h.UnitBlocks != write.Block/h.UnitBlocks {
			return false
		}
		shown, served := h.firstShown(o), o.End
		if o.Write {
			served = shown
		}
		return served < write.Start ||
			o.Block == write.Block && o.Value != write.Value && (shown < write.Start || h.readAfter(write, served))
	})
}

// firstShown returns when an answer first showed that a request's block had its value, or Never.
func (h *History) firstShown(o *Op) time.Duration {
	if o.Value == Zeros {
		return 0
	}
	first := Never
	for _, other := range h.Ops {
		if other.OK && other.Block == o.Block && other.Value == o.Value {
			first = min(first, other.End)
		}
	}
	return first
}
