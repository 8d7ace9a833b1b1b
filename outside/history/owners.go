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
	// claimed is when it first did either, and owned when a write was first acknowledged, or Never.
	claimed, owned time.Duration
}

func (h *History) owners() map[*Writer]*tenure {
	owners := map[*Writer]*tenure{}
	for _, w := range h.Claimants {
		owners[w] = &tenure{w, w.Opened, Never}
	}
	for _, o := range h.Ops {
		if !o.Write || o.By.ReadOnly {
			continue
		}
		if owners[o.By] == nil {
			owners[o.By] = &tenure{o.By, Never, Never}
		}
		t := owners[o.By]
		if t.claimed = min(t.claimed, o.Start); o.OK {
			t.owned = min(t.owned, o.End)
		}
	}
	return owners
}

// succeeds reports whether the record proves that earlier was fenced before later got its export.
func succeeds(later, earlier *Writer, owners map[*Writer]*tenure) bool {
	e, l := owners[earlier], owners[later]
	return e != nil && e.owned != Never && l != nil && l.owned != Never && later.Opened > earlier.Opened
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

func (h *History) checkOwners(owners map[*Writer]*tenure) (faults []string) {
	all := slices.SortedFunc(maps.Values(owners), func(a, b *tenure) int { return cmp.Compare(a.Opened, b.Opened) })
	order := slices.DeleteFunc(slices.Clone(all), func(t *tenure) bool { return t.owned == Never })
	for i := 1; i < len(order); i++ {
		switch old, next := order[i-1], order[i]; {
		case next.Opened < old.claimed:
			faults = append(faults, fmt.Sprintf("%s and %s both wrote, though each had connected before the other's first write", old.Name, next.Name))
		case old.Identity != next.Identity && !h.freed(old, next.Opened, all):
			faults = append(faults, fmt.Sprintf("%s took the volume from %s at %.3f s, with no goodbye and no release", next.Name, old.Name, next.owned.Seconds()))
		}
	}
	return append(faults, h.checkFences(order, owners)...)
}

// freed reports whether anything may have freed the volume between an owner's claim and a time.
func (h *History) freed(old *tenure, before time.Duration, all []*tenure) bool {
	return slices.ContainsFunc(h.Releases, func(r Span) bool { return r.End > old.claimed && r.Start < before }) ||
		slices.ContainsFunc(all, func(t *tenure) bool {
			return t.Identity == old.Identity && t.Opened >= old.Opened && t.Goodbye < before
		})
}

// checkFences finds writes that a unit took from an owner after it had answered a later one.
func (h *History) checkFences(order []*tenure, owners map[*Writer]*tenure) (faults []string) {
	type visit struct {
		by   *Writer
		unit int64
	}
	firstAnswer, lastWrite := map[visit]*Op{}, map[visit]*Op{}
	for _, o := range h.Ops {
		v := visit{o.By, o.Block / h.UnitBlocks}
		if o.OK && (firstAnswer[v] == nil || o.End < firstAnswer[v].End) {
			firstAnswer[v] = o
		}
		if o.OK && o.Write && (lastWrite[v] == nil || o.Start > lastWrite[v].Start) {
			lastWrite[v] = o
		}
	}
	for v, write := range lastWrite {
		for _, later := range order {
			if answer := firstAnswer[visit{later.Writer, v.unit}]; answer != nil && answer.End < write.Start && succeeds(later.Writer, v.by, owners) {
				faults = append(faults, fmt.Sprintf("unit %d acknowledged %v after %v", v.unit, write, answer))
				break
			}
		}
	}
	slices.Sort(faults)
	return faults
}

// checkReleases finds writes that any unit took from a writer after a release of it had returned.
func (h *History) checkReleases(owners map[*Writer]*tenure) (faults []string) {
	blamed := map[*Writer]bool{}
	for _, o := range h.Ops {
		t := owners[o.By]
		if !o.Write || !o.OK || t == nil || blamed[o.By] {
			continue
		}
		if slices.ContainsFunc(h.Releases, func(r Span) bool { return t.owned < r.Start && r.End < o.Start }) {
			blamed[o.By] = true
			faults = append(faults, fmt.Sprintf("%v was acknowledged after its writer had been released", o))
		}
	}
	return faults
}
