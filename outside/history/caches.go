package history

import (
	"fmt"
	"slices"
	"time"
)

// checkCaches judges the connections that wrote from an earlier connection's cache. That cache must lack nothing: in each unit,
// every earlier owner's writes come before all of the cache's requests. It adds those barriers, and returns the faults that need none.
func (h *History) checkCaches(owners map[*Writer]*tenure, units []*unit) (faults []string) {
	all, resumed := inOrder(owners), h.resumptions()
	for _, w := range all {
		if w.Mount == nil || w.last == nil {
			continue
		}
		cache := []*Writer{w.Mount}
		for writer := range resumed {
			if writer.Mount == w.Mount && writer.Opened <= w.Opened {
				cache = append(cache, writer)
			}
		}
		for _, old := range all {
			if old.Opened >= w.Opened || old.Writer == w.Mount || old.Mount == w.Mount {
				continue
			}
			broken := fmt.Sprintf("%v came from a cache of %.3f s", w.last, w.Mount.Opened.Seconds())
			claimedFirst := old.Opened < w.Mount.Asked && slices.Contains(h.Claimants, old.Writer)
			if (claimedFirst || old.last != nil) && !h.requireFreed(old, w.Mount, all, units) {
				faults = append(faults, fmt.Sprintf("%s, though nothing had freed the volume of %s by then", broken, old.Name))
				break
			}
			if old.last == nil {
				continue
			}
			until, excused := h.releaseAround(old, w.Mount)
			if old.last.Start > w.Mount.Opened && (!excused || h.claimedBetween(old.Writer, w.Writer)) {
				faults = append(faults, fmt.Sprintf("%s, which lacks %v", broken, old.last))
				break
			}
			for _, u := range units {
				u.require(broken, u.writes[old.Writer], u.effectsOf(cache)...)
				if old.last.Start > w.Mount.Opened {
					u.require(broken, u.writes[old.Writer], deadline(until))
				}
			}
		}
	}
	return faults
}

// resumptions returns the connections that trusted an earlier one's cache.
func (h *History) resumptions() map[*Writer]bool {
	found := map[*Writer]bool{}
	for _, o := range h.Ops {
		if o.By.Mount != nil {
			found[o.By] = true
		}
	}
	return found
}

// releaseAround returns the end of the last release that may have been an old owner's, and was begun before a mount.
// The next writer may open the volume meanwhile, while units that have not answered it still take the old owner's writes.
// A release that failed excuses nothing, since it has no end.
func (h *History) releaseAround(old *tenure, mount *Writer) (end time.Duration, found bool) {
	for _, r := range h.Releases {
		if old.claimed < mount.Opened && r.Start < mount.Opened && r.End != Never {
			end, found = max(end, r.End), true
		}
	}
	return min(end, h.releasedBy(old)), found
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
