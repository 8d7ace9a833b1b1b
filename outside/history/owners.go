package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// tenure is what the record shows of a writer that sent a write, or asked to own the volume.
type tenure struct {
	*Writer
	// claimed is when it first did either, and owned when an answer first showed that a write of its had landed, or Never.
	claimed, owned time.Duration
	// last is the last to start of its writes that landed, if any did.
	last *Op
}

func (h *History) owners(units []*unit) map[*Writer]*tenure {
	owners := map[*Writer]*tenure{}
	for _, w := range h.Claimants {
		owners[w] = &tenure{Writer: w, claimed: w.Opened, owned: Never}
	}
	for _, o := range h.Ops {
		if !o.Write || o.By.ReadOnly {
			continue
		}
		if owners[o.By] == nil {
			owners[o.By] = &tenure{Writer: o.By, claimed: Never, owned: Never}
		}
		owners[o.By].claimed = min(owners[o.By].claimed, o.Start)
	}
	for _, u := range units {
		for w, t := range owners {
			for _, e := range u.writes[w] {
				t.owned = min(t.owned, time.Duration(e.to/momentsInATick))
				if t.last == nil || e.Start > t.last.Start {
					t.last = e.Op
				}
			}
		}
	}
	return owners
}

func inOrder(owners map[*Writer]*tenure) []*tenure {
	return slices.SortedFunc(maps.Values(owners), func(a, b *tenure) int { return cmp.Compare(a.Opened, b.Opened) })
}

// checkRefusals finds acknowledged writes of read-only exports and of barred identities.
func (h *History) checkRefusals() (faults []string) {
	blamed := map[*Writer]bool{}
	for _, o := range h.Ops {
		barred := slices.ContainsFunc(h.Bars, func(b Bar) bool {
			return b.Identity == o.By.Identity && b.Start < o.By.Opened && o.End < b.End
		})
		if o.Write && o.OK && !blamed[o.By] && (o.By.ReadOnly || barred) {
			blamed[o.By] = true
			faults = append(faults, fmt.Sprintf("%v was acknowledged, though it was barred or had a read-only export", o))
		}
	}
	return faults
}

// checkOwners judges the order of owners. It adds the barriers of their fences: a unit that has served an owner takes no earlier one's write.
func (h *History) checkOwners(owners map[*Writer]*tenure, units []*unit) (faults []string) {
	all := inOrder(owners)
	order := slices.DeleteFunc(slices.Clone(all), func(t *tenure) bool { return t.owned == Never })
	for i := 1; i < len(order); i++ {
		old, next := order[i-1], order[i]
		if next.Opened < old.claimed {
			faults = append(faults, fmt.Sprintf("%s and %s both wrote, though each had connected before the other's first write", old.Name, next.Name))
		} else if !h.requireFreed(old, next.Writer, all, units) {
			faults = append(faults, fmt.Sprintf("%s took the volume from %s at %.3f s, with no goodbye and no release", next.Name, old.Name, next.owned.Seconds()))
		}
	}
	var successors []*Writer
	for _, old := range slices.Backward(order) {
		for _, u := range units {
			u.require(old.Name+" wrote past a later owner's fence", u.writes[old.Writer], u.effectsOf(successors)...)
		}
		successors = append(successors, old.Writer)
	}
	return faults
}

// requireFreed reports whether anything may have let the next writer have an owner's volume.
// If only a release can have, it adds that release's barriers.
func (h *History) requireFreed(old *tenure, next *Writer, all []*tenure, units []*unit) bool {
	left := func(t *tenure) bool {
		return t.Identity == old.Identity && t.Opened >= old.Opened && t.Goodbye < next.Opened
	}
	if old.Identity == next.Identity || slices.ContainsFunc(all, left) {
		return true
	}
	end, released := h.lastRelease(old, next)
	if released {
		requireReleased(old, end, units)
	}
	return released
}

// lastRelease returns the last end of the releases that may have come between an owner's claim and the next writer's handshake.
func (h *History) lastRelease(old *tenure, next *Writer) (end time.Duration, found bool) {
	claimed := old.claimed
	if slices.Contains(h.Claimants, old.Writer) {
		claimed = old.Asked
	}
	for _, r := range h.Releases {
		if r.End > claimed && r.Start < next.Opened {
			end, found = max(end, r.End), true
		}
	}
	return end, found
}

// releasedBy returns the end of the first release that was certainly a writer's own, or Never.
func (h *History) releasedBy(t *tenure) time.Duration {
	owned := t.owned // a first write may still have been waiting when a release found no owner
	if !h.Shared && slices.Contains(h.Claimants, t.Writer) {
		owned = min(owned, t.Opened)
	}
	end := Never
	for _, r := range h.Releases {
		if owned < r.Start {
			end = min(end, r.End)
		}
	}
	return end
}

// requireReleased adds the barriers of a release: once it has returned, no unit takes a write of its writer.
func requireReleased(t *tenure, end time.Duration, units []*unit) {
	if end == Never {
		return
	}
	for _, u := range units {
		u.require(fmt.Sprintf("%s had been released by %.3f s", t.Name, end.Seconds()), u.writes[t.Writer], deadline(end))
	}
}

// requireGivenUp adds the barriers of unacknowledged writes: each comes before its client's later writes to the block.
func (u *unit) requireGivenUp() {
	for _, effects := range u.blocks {
		for _, w := range effects {
			if w.OK {
				continue
			}
			later := slices.DeleteFunc(slices.Clone(effects), func(e *effect) bool {
				return !e.Write || e.By.Client != w.By.Client || e.Start <= w.End
			})
			slices.SortFunc(later, byFrom)
			u.require(fmt.Sprintf("%v landed on its client's later write", w), []*effect{w}, later)
		}
	}
}
