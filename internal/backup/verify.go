package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"causeway/internal/backup/place"
)

// Verify reads every object that some finished backups need, each once, and records what it finds in the place.
// It returns the backups with their faults: as Damaged if any of those is damage, and otherwise as Unreadable.
// One that is deleted meanwhile may be left out.
func (a *Archive) Verify(ctx context.Context, backups []Backup) ([]Backup, error) {
	for _, b := range backups {
		if err := a.Keys.CheckOpen(b); err != nil && len(a.Keys) > 0 && b.State != Unfinished {
			return nil, err
		}
	}
	return a.verify(ctx, backups, readingPacks)
}

// VerifyListing is Verify, but only looks whether each pack is listed with its size. So it needs no recall.
func (a *Archive) VerifyListing(ctx context.Context, backups []Backup) ([]Backup, error) {
	return a.verify(ctx, backups, listingOnly)
}

func (a *Archive) verify(ctx context.Context, backups []Backup, d depth) ([]Backup, error) {
	v, err := a.newVerification(ctx, d)
	if err != nil {
		return nil, err
	}
	if backups, err = v.run(ctx, backups); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(backups, func(b Backup) bool {
		deleted := b.State.faulty() && a.isDeleted(ctx, b.ID)
		if deleted {
			a.Notef("Backup %s has been deleted.", b.Ref())
		}
		return deleted
	}), nil
}

// depth is how far a verification looks.
type depth int

const (
	recordedOnly depth = iota // at the listings of the segments that have findings, and it records nothing
	listingOnly
	readingPacks
)

// verification is one check of some backups.
type verification struct {
	*Archive
	found      map[int64]findings
	depth      depth
	unrecorded sync.Once
}

func (a *Archive) newVerification(ctx context.Context, d depth) (*verification, error) {
	found, err := a.readFindings(ctx)
	return &verification{Archive: a, found: found, depth: d}, err
}

func (v *verification) run(ctx context.Context, backups []Backup) ([]Backup, error) {
	backups = slices.Clone(backups)
	users := map[int64]map[string][]int{} // of each index of each segment
	for i, b := range backups {
		if b.State == Unfinished {
			continue
		}
		backups[i].Faults = slices.Clone(b.Faults)
		for segment, name := range b.record.Indexes {
			if v.depth == recordedOnly && v.found[segment] == nil {
				continue
			}
			if users[segment] == nil {
				users[segment] = map[string][]int{}
			}
			users[segment][name] = append(users[segment][name], i)
		}
	}
	var mu sync.Mutex
	used := slices.Sorted(maps.Keys(users))
	err := each(ctx, len(used), segmentsAtOnce, func(ctx context.Context, at int) error {
		segment := used[at]
		faults, err := v.checkSegment(ctx, segment, slices.Collect(maps.Keys(users[segment])))
		mu.Lock()
		defer mu.Unlock()
		for name, found := range faults {
			for _, i := range users[segment][name] {
				backups[i].addFaults(found)
			}
		}
		return err
	})
	for _, b := range backups {
		slices.Sort(b.Faults)
	}
	return backups, err
}

func (b *Backup) addFaults(faults []error) {
	for _, fault := range faults {
		b.Faults = append(b.Faults, fault.Error())
		if isDamage(fault) {
			b.State = Damaged
		} else if b.State != Damaged {
			b.State, b.doubt = Unreadable, cmp.Or(b.doubt, fault)
		}
	}
}

// checkSegment returns the faults that each index has or leads to.
func (v *verification) checkSegment(ctx context.Context, segment int64, indexes []string) (map[string][]error, error) {
	faults := map[string][]error{}
	users := map[string][]string{} // of each pack
	var packs []pack
	for _, name := range indexes {
		x, err := v.readIndex(ctx, segment, name)
		if v.note(ctx, segment, name, err); err != nil {
			faults[name] = []error{err}
		}
		for _, p := range x {
			if users[p.Name] == nil {
				packs = append(packs, pack{Name: p.Name, Size: p.Size, Plain: p.Plain})
			}
			users[p.Name] = append(users[p.Name], name)
		}
	}
	results, err := v.checkPacks(ctx, segment, packs)
	for i, fault := range results {
		if fault == nil {
			continue
		}
		for _, name := range users[packs[i].Name] {
			faults[name] = append(faults[name], fault)
		}
	}
	return faults, err
}

// checkPacks returns what is wrong with each of some packs, if anything. A finding stands unless this check refutes it.
func (v *verification) checkPacks(ctx context.Context, segment int64, packs []pack) ([]error, error) {
	check := v.verifyListed
	if v.depth == readingPacks {
		check = v.verifyPacks
	}
	results, err := check(ctx, segment, packs)
	for i, fault := range results {
		name := packs[i].Name
		if err == nil { // or else some were not checked
			v.note(ctx, segment, name, fault)
		}
		recorded := v.found[segment].against(name)
		if recorded != nil && (fault == nil || isDamage(recorded) && !isDamage(fault)) {
			results[i] = v.bad(v.objectKey(segment, name), recorded)
		}
	}
	return results, err
}

// note records the outcome of an object's check. A place that refuses that can still be checked.
func (v *verification) note(ctx context.Context, segment int64, name string, fault error) {
	if v.depth == recordedOnly || ctx.Err() != nil {
		return
	}
	if err := v.record(ctx, segment, name, v.found[segment], fault, v.depth == readingPacks); err != nil {
		v.unrecorded.Do(func() {
			v.Notef("What this check finds is not recorded (%v), so only `causeway backup create --full` replaces a damaged pack.", err)
		})
	}
}

func (a *Archive) verifyListed(ctx context.Context, segment int64, packs []pack) ([]error, error) {
	present, err := list(ctx, a.place, a.segmentDir(segment))
	if err != nil {
		return nil, err
	}
	results := make([]error, len(packs))
	for i, p := range packs {
		results[i] = a.checkListed(segment, p, present)
	}
	return results, nil
}

var errUnexamined = errors.New("the place did not give its size")

func (a *Archive) checkListed(segment int64, p pack, present map[string]int64) error {
	if present[p.Name] == place.UnknownSize {
		return a.bad(a.objectKey(segment, p.Name), errUnexamined)
	}
	if present[p.Name] != p.Size {
		return fmt.Errorf("%s %w", a.place.Name(a.objectKey(segment, p.Name)), errNotPresent)
	}
	return nil
}

func (a *Archive) verifyPacks(ctx context.Context, segment int64, packs []pack) ([]error, error) {
	results := make([]error, len(packs))
	err := each(ctx, len(packs), packsAtOnce, func(ctx context.Context, i int) error {
		return a.withMemory(packs[i], func(memory []byte) error {
			if len(a.Keys) == 0 {
				_, results[i] = a.readPack(ctx, segment, packs[i], memory)
			} else {
				results[i] = a.withData(ctx, segment, packs[i], memory, func([]byte) error { return nil })
			}
			if flawOf(packs[i].Name, results[i]) != flawUnserved { // or an outage would pass for a verification
				a.Done.Add(packs[i].Size)
			}
			return nil
		})
	})
	return results, err
}
